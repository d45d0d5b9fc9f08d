/**
 * Bulk load: an upsert of many rows that commits on all shards or on none.
 *
 * <h2>Protocol</h2>
 *
 * <ol>
 *   <li>The client locks the table in the controller and keeps renewing the lock's lease.
 *   <li>It opens each shard on that shard's leader.
 *   <li>The client, or each node for its own part, partitions the rows into blocks and appends them
 *       to the shards. A shard acknowledges a block after encoding it, and a sender bounds its
 *       unacknowledged bytes.
 *   <li>The client finishes each shard, which checks its row count and stages its segments in its
 *       Raft log.
 *   <li>If some shards failed, for example because their leader changed, the next attempt repeats
 *       steps 2 to 4 for only those shards.
 *   <li>Once every shard has staged, the client runs the {@link NearDuplicateCheck}, and commits in
 *       the controller.
 *   <li>It waits for a few seconds at most, until the leaders have compacted the load.
 * </ol>
 *
 * <h2>Block format</h2>
 *
 * The RPC handshake's protocol version covers this format. Integers are protobuf varints.
 *
 * <pre>
 * block = row*
 * row   = source_tag cell* [action]   (one cell per column of the load)
 * cell  = 0                           (NULL)
 *       | 2^32-1                      (keeps the stored value)
 *       | length+1 byte*
 * action = 0 | 1                      (upsert or delete; only if the load has a delete condition)
 * </pre>
 */
package dev.fdrepair.client.load;
