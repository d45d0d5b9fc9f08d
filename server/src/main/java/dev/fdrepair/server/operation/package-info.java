/**
 * Two-phase commit of the operations that change a table on all shards: create, load, repair,
 * apply, undo and drop.
 *
 * <ol>
 *   <li>A controller record opens the operation and takes the table's lock.
 *   <li>Every shard appends a marker to its log.
 *   <li>A controller record starts an attempt, which stages the change on every shard.
 *   <li>Every shard prepares that attempt.
 *   <li>One controller record decides. It is rejected if a later attempt has started.
 *   <li>Every shard applies the decision, and a last record releases the lock.
 * </ol>
 *
 * <p>The controller's leader drives these steps. All of them are idempotent, so a new leader
 * resumes from the catalog alone. It reaches the shards through about √n delegates, and {@code
 * operation.proto} specifies their requests.
 */
package dev.fdrepair.server.operation;
