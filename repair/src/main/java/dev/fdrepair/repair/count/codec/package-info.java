/** The encodings of tuples, aggregates, groupings, row addresses and bit streams. */
package dev.fdrepair.repair.count.codec;
