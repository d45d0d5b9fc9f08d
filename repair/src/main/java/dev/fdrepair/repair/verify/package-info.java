/**
 * The exact full scan. It shares no detection code with the pass, and no hash ever decides that two
 * keys or two values are equal.
 *
 * <p>A message has the byte length and the record count of each partition, then the records of each
 * partition. A record describes the rows of one batch in one group: the key values as a byte
 * string, the first row's dependent values as a byte string, a bit set of the dependents in which
 * the rows differ, and the row count.
 */
package dev.fdrepair.repair.verify;
