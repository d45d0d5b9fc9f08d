/**
 * The exact full scan. It shares no detection code with the pass, and no hash ever decides that two
 * keys or two values are equal.
 *
 * <p>A <em>scope</em> is a set of rules with the same determinant and conditions. A record
 * describes some rows of one group, and goes to the key's hash owner, which compares it with the
 * key's first record. Records arise in one of three ways:
 *
 * <ul>
 *   <li>A scope whose keys repeat within a worker is <em>combined</em>: the worker merges the
 *       records of its batches.
 *   <li>Other scopes are <em>colocated</em> if one of them determines the columns of the rest. Each
 *       row is shipped once, to a partition that usually receives all rows of its groups. Only a
 *       group that has a violation, or whose key may occur in another partition, gets a record.
 *   <li>Otherwise, or if those rows exceed the budget, each batch sends one record per group.
 * </ul>
 *
 * <p>The RPC handshake's protocol version covers the message format. Numbers are varints.
 *
 * <pre>
 * message = hasMore endPartition [byteCount* record*]     one byteCount per partition
 * record  = 0 keyLength (2 * rowCount + isMixed) [differingDependents] tupleLength tuple
 *         | rowLength cell*                               a row of colocated scopes
 * tuple   = scopeIndex cell* cell*                        the key and the dependents
 * </pre>
 *
 * {@link dev.fdrepair.repair.verify.CellCodec} specifies a cell. Zero bits pad each sequence of
 * cells to whole bytes.
 */
package dev.fdrepair.repair.verify;
