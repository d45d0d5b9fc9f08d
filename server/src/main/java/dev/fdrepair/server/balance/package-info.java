/**
 * Divides a pass among its workers by their current speeds, because every round waits for the
 * slowest worker.
 *
 * <p>Each shard has one <em>primary</em> worker, which stages its patch and reads all rows that it
 * has not given away. The workers on its other replicas can be its <em>secondaries</em>.
 *
 * <ol>
 *   <li>Each worker measures its speed, and all share their {@code WorkerReport}s.
 *   <li>Each computes the same {@code WorkPlan}. A very slow worker leaves the job here.
 *   <li>A secondary merges recent writes into enough segments for its share, and offers those.
 *   <li>The primary responds with row ranges of the segments that both have, and omits them itself.
 * </ol>
 *
 * <p>The plan affects only the time. Steps 3 and 4 alone ensure that each row is read once.
 */
package dev.fdrepair.server.balance;
