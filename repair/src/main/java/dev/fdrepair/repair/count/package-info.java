/**
 * The pass's one distributed primitive, {@link dev.fdrepair.repair.count.GroupCounter}: count
 * values by key.
 *
 * <h2>States of a group</h2>
 *
 * <p>The {@linkplain dev.fdrepair.repair.screen screen} runs once, on the snapshot. A group then is
 * in one of three states.
 *
 * <ul>
 *   <li><em>Indexed.</em> The group is uniform, and no rewrite or lookup has named it. Its owner
 *       knows its tally and its holders, but no value.
 *   <li><em>Resolved.</em> One worker, its <em>resolver</em>, keeps its exact key and its variants:
 *       each distinct tuple of dependents with a tally and the addresses of its rows. A rewrite
 *       reaches it as a change to two variants. A suspect is resolved at once. An indexed group is
 *       resolved by one of its holders when the first request names it.
 *   <li><em>Split.</em> The key has too many variants for one resolver. Each value is counted by
 *       the worker that a hash of key, column and value selects. A value's whole count is on one
 *       worker, so the owner gets the exact summary by merging those workers' partial summaries.
 * </ul>
 *
 * <h2>Calls</h2>
 *
 * <p>A call has two phases, each of which runs rounds until no message needs a follow-up. In the
 * first, updates and other requests travel through the owners to the resolvers. In the second, the
 * resolvers answer the lookups, or send summaries along the row addresses. {@code MessageType}
 * specifies the messages.
 *
 * <h2>Roles</h2>
 *
 * <p>A worker has one {@code DeterminantCounter} per determinant, which dispatches to these roles.
 *
 * <ul>
 *   <li>{@code UpdateBuilder} and {@code Requester} create the requests.
 *   <li>{@code KeyOwner} assigns resolvers, and {@code RowHolder} sends them the snapshot's tuples.
 *   <li>{@code Resolver} keeps the groups in a {@code VariantStore}, and {@code SplitCounter} the
 *       values of split groups.
 *   <li>{@code ViolationSearch} selects variants, and {@code RowCollector} finds their rows.
 * </ul>
 *
 * <p>{@code UnindexedLookups} scans for the keys that no determinant's index serves.
 */
package dev.fdrepair.repair.count;
