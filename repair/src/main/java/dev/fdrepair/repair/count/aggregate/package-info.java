/**
 * Counts the exact values of the groups that a pass needs.
 *
 * <h2>States of a group</h2>
 *
 * <ul>
 *   <li><em>Not loaded.</em> The group is uniform, and no rewrite or lookup has touched it. No
 *       worker has its values in memory.
 *   <li><em>Loaded.</em> The owner of its key, as its <em>resolver</em>, keeps the key and the
 *       variants: each distinct tuple with an aggregate and the addresses of its rows. A rewrite
 *       reaches it as a change to two variants.
 *   <li><em>Split.</em> The key has too many variants for one resolver. Every worker keeps its own,
 *       and each value is counted by the worker that its hash selects.
 * </ul>
 *
 * <p>Aggregates only add up, so changes and snapshot rows may reach a resolver in any order.
 *
 * <h2>Calls</h2>
 *
 * <p>A call runs rounds until no message needs a follow-up. {@code MessageType} specifies the
 * messages. A worker has one {@code GroupingCounter} for each determinant and size index, which
 * passes them to its parts. {@code AdHocCounters} serves any other grouping, by a {@code
 * ProjectedCounter}, a {@code RoutedCounter} or a broadcast.
 *
 * <p>A sender whose channel is full continues in the next round. A search examines a group once no
 * worker has further rewrites and the group has its snapshot rows.
 */
package dev.fdrepair.repair.count.aggregate;
