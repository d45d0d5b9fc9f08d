/**
 * The exact full scan. It shares no detection code with the pass, and no hash ever decides that two
 * keys or two values are equal.
 *
 * <p>A <em>scope</em> is a set of rules with the same determinant and conditions. Each batch sends
 * one record per group to the key's hash owner, which compares it with the key's first record.
 *
 * <p>Grouping a batch hardly reduces the records of a nearly unique key. If such a scope, the
 * <em>root</em>, determines the keys of others, its tuples include their columns. The owners then
 * hold each distinct tuple about once, and the <em>derived</em> scopes read those tuples, and only
 * those rows of the batches that no tuple represents.
 *
 * <p>The RPC handshake's protocol version covers the message format. Numbers are varints.
 *
 * <pre>
 * message = hasMore endPartition [byteCount* record*]     one byteCount per partition
 * record  = keyLength tupleLength (2 * rowCount + isMixed) [matchingRowCount differingDependents]
 *           tuple
 * tuple   = scopeIndex cell*                              key, dependents, other columns
 * </pre>
 *
 * {@link dev.fdrepair.repair.verify.CellCodec} specifies a cell.
 */
package dev.fdrepair.repair.verify;
