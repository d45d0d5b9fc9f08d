/**
 * Bulk load: an upsert of many rows that commits on all shards or on none.
 *
 * <h2>Protocol</h2>
 *
 * <ol>
 *   <li>The client opens each shard on that shard's leader, under a lease that it keeps renewing.
 *   <li>The client, or each node for its own part, partitions the rows into blocks and appends them
 *       to the shards. A shard acknowledges a block of a large load when it starts to encode it,
 *       and a sender bounds its unacknowledged bytes.
 *   <li>The client finishes each shard, which checks its row count and writes its last segment.
 *   <li>It locks the table in the controller. Any number of loads can run the earlier steps at the
 *       same time. A load takes the lock first if it creates the table, or a node lacks the memory.
 *       A small load instead joins one that holds the lock and has not requested its commit. It is
 *       then counted on top of that one, and commits with it or repeats all steps.
 *   <li>Each shard counts the load's effect, and stages its segments in its Raft log.
 *   <li>If some shards failed, for example because their leader changed, the next attempt repeats
 *       their steps, and keeps the lock.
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
