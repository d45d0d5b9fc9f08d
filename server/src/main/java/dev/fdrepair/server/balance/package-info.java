/**
 * Divides a pass among its workers by their current speeds, because every round waits for the
 * slowest worker.
 *
 * <p>Each shard has one <em>primary</em> worker, which stages its patch and reads all rows that it
 * has not given away. The workers on its other replicas can be its <em>secondaries</em>.
 *
 * <ol>
 *   <li>Each worker estimates its speed, and all share their {@code WorkerReport}s.
 *   <li>Each computes the same {@code WorkPlan}. A very slow worker leaves the job here.
 *   <li>A secondary merges recent writes into the segments of its share, and requests their rows.
 *   <li>The primary responds with those of the rows that it has too, and omits them itself.
 * </ol>
 *
 * <p>The plan affects only the time. Steps 3 and 4 alone ensure that each row is read once.
 *
 * <p>A retained index fixes the rows and keys of its logical workers, so its jobs move whole parts
 * instead. The nodes share a {@code PartSurvey}, and each computes the same {@code PartPlacement}.
 */
package dev.fdrepair.server.balance;
