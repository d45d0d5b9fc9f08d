/** The encodings of tuples, tallies, groupings, row addresses and bit streams. */
package dev.fdrepair.repair.count.codec;
