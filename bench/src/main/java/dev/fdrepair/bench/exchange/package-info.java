/** The cost of exchange rounds between separate processes. */
package dev.fdrepair.bench.exchange;
