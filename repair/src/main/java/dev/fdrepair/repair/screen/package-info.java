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
 * <h2>Steps</h2>
 *
 * <p>One {@code RowScan} hashes the rows under all projections of a wave. {@code DominantTuples}
 * counts the usual tuples of projections with few keys, {@code RecordBuffer} collects all others,
 * and {@code EntryBuilder} sorts them into entries. {@code ScreenRounds} then runs the rounds
 * between each {@code EntryHolder} and {@code EntryOwner}.
 *
 * <h2>Rounds</h2>
 *
 * <p>A <em>bucket</em> is a range of an owner's prefixes, and a <em>section</em> is one holder's
 * entries in one bucket. The <em>size</em> of an entry is its row count when electing
 * representatives, and otherwise 1. Its <em>role</em> is the sum of the sizes in its variant if it
 * is the leader, and otherwise 0.
 *
 * <ol>
 *   <li>Holder to owner: the entry count and the milliseconds that the aggregation took, as
 *       varints; then a bit stream with each section. A section has the gamma code of its entry
 *       count plus 1; for each entry the Rice code of the gap to the previous prefix above the
 *       short fingerprint; for each entry the gamma code of its row count; and then any weights and
 *       recencies.
 *   <li>Owner to holder: each section's roles, in unary. When electing representatives, they are
 *       the gamma codes of the roles plus 1, followed by any weights and recencies of the leaders'
 *       variants.
 *   <li>Holder to owner: a 64-bit checksum of each section that is not empty, to which an entry
 *       adds its mixed fingerprint times its size less its role. A bucket's checksums add up to 0
 *       if equal short fingerprints meant equal fingerprints.
 *   <li>Owner to every worker: the buckets whose sum is not 0, as a bitmap. If no owner has one,
 *       the screen ends here.
 *   <li>Holder to owner: the sections of those buckets again, each followed by its whole
 *       fingerprints.
 *   <li>Only when electing representatives, owner to holder: the corrected roles in those buckets.
 * </ol>
 *
 * <p>Two different tuples are therefore counted as one variant only if they have the same prefix
 * and the same 64-bit fingerprint, or their checksum terms cancel. The seed is drawn for the pass,
 * but the fingerprints of an election have the seed of the table's stored row hashes.
 *
 * <h2>Representatives</h2>
 *
 * <p>A denormalized table repeats long runs of columns. For a <em>family</em> of projections whose
 * columns all depend on one key, the same rounds first find the rows that are equal in all those
 * columns. Each leader's row then <em>represents</em> these duplicates, with their tally, when the
 * family's projections are screened.
 */
package dev.fdrepair.repair.screen;
