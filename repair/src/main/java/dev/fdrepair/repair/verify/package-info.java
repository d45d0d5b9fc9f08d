/**
 * The exact full scan. It shares no detection code with the pass, and no hash ever decides that two
 * keys or two values are equal.
 *
 * <p>A message is a sequence of chunks: a partition index and a byte string of records. A record
 * describes the rows of one batch in one group: the key values as a byte string, the first row's
 * dependent values as a byte string, a bit set of the dependents in which the rows differ, and the
 * row count.
 */
package dev.fdrepair.repair.verify;
