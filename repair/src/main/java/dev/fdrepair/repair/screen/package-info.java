/**
 * The screen: finds, from hashes alone, which keys of the snapshot have several distinct tuples,
 * and leaves an index from every key to the rows that hold it. No cell value crosses the network
 * here.
 *
 * <h2>Terms</h2>
 *
 * <ul>
 *   <li>A <em>tuple</em> is a row's cells in the key and value columns of a {@link
 *       dev.fdrepair.repair.screen.Projection}.
 *   <li>The <em>key hash</em> has 41 bits. It selects the key's <em>owner</em> among the workers,
 *       and the key's <em>prefix</em> at that owner.
 *   <li>The <em>fingerprint</em> is a 64-bit hash of the whole tuple, independent of the key hash.
 *       The <em>short fingerprint</em> is its leading bits.
 *   <li>An <em>entry</em> is a distinct tuple of one worker, its <em>holder</em>. Its
 *       <em>ordinal</em> is its position among the entries that this holder sends to the same
 *       owner.
 *   <li>A <em>variant</em> is a distinct tuple of the whole table: a set of equal entries. The
 *       owner elects one of them as the <em>leader</em>; the others are <em>followers</em>.
 *   <li>A <em>suspect</em> is a prefix with several variants. Two keys with one prefix have
 *       different fingerprints, so a prefix collision only adds a suspect.
 * </ul>
 *
 * <h2>Rounds</h2>
 *
 * <ol>
 *   <li>Holder to owner: the entry count as a varint, then a bit stream with each entry's prefix
 *       (the Rice-coded gap to its predecessor), short fingerprint and tally.
 *   <li>Owner to holder: the number of bucket bits as a varint, then each entry's role: bit 1 for a
 *       follower; bits 0, 0 for a leader without followers; bits 0, 1 and the followers' tally.
 *   <li>Holder to owner: a 64-bit checksum for each bucket, a range of prefixes, that has one of
 *       its entries. A follower adds its fingerprint times its row count, and a leader subtracts
 *       its own fingerprint times its followers' row count. The sum over all holders is 0 if equal
 *       short fingerprints meant equal fingerprints.
 *   <li>Owner to every worker: the buckets whose sum is not 0, as a bitmap. If no owner has one,
 *       the screen ends here.
 *   <li>Holder to owner: the whole fingerprint of each entry in those buckets.
 *   <li>Only when electing representatives, owner to holder: the corrected roles of those entries.
 * </ol>
 *
 * <p>Two different tuples are therefore counted as one variant only if they have the same prefix
 * and the same 64-bit fingerprint, or their checksum terms cancel, under a seed drawn for the pass.
 *
 * <h2>Representatives</h2>
 *
 * <p>A denormalized table repeats long runs of columns. For a <em>family</em> of projections whose
 * columns all depend on one key, the same rounds first find the rows that are equal in all those
 * columns. Each leader's row then <em>represents</em> these duplicates, with their tally, when the
 * family's projections are screened.
 */
package dev.fdrepair.repair.screen;
