/**
 * The pass's one distributed primitive, {@link dev.fdrepair.repair.count.GroupCounter}: count
 * values by key.
 *
 * <p>The {@linkplain dev.fdrepair.repair.screen screen} runs once, on the snapshot. A group then is
 * in one of three states.
 *
 * <ul>
 *   <li><em>Indexed.</em> The group is uniform and no rewrite has touched it. Its owner knows its
 *       tally and its holders, but no value.
 *   <li><em>Resolved.</em> The group was a suspect, or a rewrite touched it. One worker, its
 *       <em>resolver</em>, keeps its exact key and its variants: each distinct tuple of dependents
 *       with a tally and the addresses of its rows. A rewrite reaches it as a change to two
 *       variants.
 *   <li><em>Split.</em> The key has too many variants for one resolver. Each value is counted by
 *       the worker that a hash of key, column and value selects. A value's whole count is on one
 *       worker, so the owner gets the exact summary by merging those workers' partial summaries.
 * </ul>
 *
 * <p>A call has two phases, each of which runs rounds until no message needs a follow-up. In the
 * first, updates and requests travel through the owners to the resolvers, which fetch the variants
 * that they lack. In the second, the resolvers answer the lookups and send summaries along the row
 * addresses. {@code CountMessage} lists the messages and {@code MessageCodec} their encoding.
 */
package dev.fdrepair.repair.count;
