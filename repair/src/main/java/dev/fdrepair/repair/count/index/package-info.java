/**
 * Finds rows by key. A full pass builds a distributed {@link
 * dev.fdrepair.repair.count.index.KeyIndex} for each determinant, which also shows the keys that
 * have several distinct tuples. No cell value crosses the network for it. Without that index,
 * {@link dev.fdrepair.repair.count.index.KeyFilter} searches the batches of one worker.
 *
 * <h2>Terms</h2>
 *
 * <ul>
 *   <li>A <em>tuple</em> is a row's cells in the key and value columns of a grouping.
 *   <li>The <em>key hash</em> selects, by its low half, a <em>partition</em> that fits in the CPU
 *       cache. Its leading bits are the key's <em>prefix</em>, which selects its <em>owner</em>
 *       among the workers.
 *   <li>The <em>fingerprint</em> is a 64-bit hash of the whole tuple, independent of the key hash.
 *       The <em>short fingerprint</em> is its leading bits.
 *   <li>A <em>source</em> is a scanned row, and a <em>record</em> is a source with its two hashes.
 *   <li>An <em>entry</em> is a distinct tuple of one worker, its <em>holder</em>.
 *   <li>A <em>variant</em> is a distinct tuple of the whole table: a set of equal entries, of which
 *       the owner chooses one as the <em>representative</em>.
 *   <li>A <em>candidate</em> is a variant that shares its prefix with another. Two keys with one
 *       prefix have different fingerprints, so a prefix collision only adds candidates.
 * </ul>
 *
 * <h2>Rounds</h2>
 *
 * <p>Each round has one bit stream for each partition, sender and receiver.
 *
 * <ol>
 *   <li>Holder to owner: the gamma codes of the entry count and of 1 plus the index of the first
 *       entry. For each entry, the Rice code of the gap to the previous prefix above the short
 *       fingerprint. For each measure of the aggregate, a 1 and its value if that is constant, or
 *       else a 0 and its value for each entry.
 *   <li>Owner to holder: for every 32 entries a bitmap of the representatives, and for each of
 *       those a bit that marks a candidate, and the variant's row count. A deduplication adds the
 *       other measures.
 *   <li>Holder to owner: a 64-bit checksum, to which each entry adds its mixed fingerprint times
 *       its row count, less the variant's row count if it is the representative. The checksums of
 *       all holders add up to 0 if equal short fingerprints meant equal fingerprints.
 *   <li>Owner to holder: one bit if the sum is not 0. If no owner sends one, the rounds end here.
 *   <li>Holder to such an owner: the whole fingerprints.
 *   <li>Owner to holder: round 2 again.
 * </ol>
 *
 * <p>Two different tuples are therefore one variant only if they have the same partition, prefix
 * and fingerprint, or their checksum terms cancel.
 *
 * <h2>Deduplication</h2>
 *
 * <p>A denormalized table repeats the columns that an entity's key determines. For such a
 * dependency closure, the same rounds first find the rows that are equal in all of its columns. The
 * determinants within the closure then scan only one representative of each set of duplicates.
 */
package dev.fdrepair.repair.count.index;
