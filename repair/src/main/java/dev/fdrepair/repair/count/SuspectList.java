package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.VariantDirectory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The suspects of one owner's directory, each with an estimate of its traffic over the whole pass,
 * in a few primitive arrays. Immutable after its construction.
 *
 * <p>The resolver needs each variant once, from any of its holders. The holders of the minority
 * variants will repair them. Their updates, and all other requests, take no hop from the resolver,
 * one hop to the owner, and otherwise two hops.
 */
final class SuspectList {
  /** The assumed size of a key with its values. Only the ratios between estimates matter. */
  private static final long TUPLE_BYTES = 64;

  /** A repaired row sends its old and its new tuple. */
  private static final long UPDATE_BYTES = 2 * TUPLE_BYTES;

  /** The lookups and updates that other rows address to a group grow with its size. */
  private static final long REQUEST_BYTES_PER_ROW = 1;

  private final VariantDirectory directory;
  private final int owner;
  private final int workerCount;

  // One element per suspect.
  private final IntArrayList firstVariants = new IntArrayList();
  private final IntArrayList endVariants = new IntArrayList();
  private final LongArrayList totalBytes = new LongArrayList();

  // Suspect i has the candidate resolvers [candidateBounds[i], candidateBounds[i + 1]).
  private final IntArrayList candidateBounds = IntArrayList.of(0);
  private final IntArrayList candidateWorkers = new IntArrayList();
  private final LongArrayList candidateLocalBytes = new LongArrayList();
  private final int[] latestCandidatesByWorker;

  SuspectList(VariantDirectory directory, int owner, int workerCount) {
    this.directory = directory;
    this.owner = owner;
    this.workerCount = workerCount;
    latestCandidatesByWorker = new int[workerCount];
    Arrays.fill(latestCandidatesByWorker, -1);
    int variantCount = directory.getVariantCount();
    int first = 0;
    for (int end = 1; end <= variantCount; end++) {
      if (end == variantCount || directory.getPrefix(end) != directory.getPrefix(first)) {
        if (end - first > 1) {
          addSuspect(first, end);
        }
        first = end;
      }
    }
  }

  int getFirstVariant(int suspect) {
    return firstVariants.getInt(suspect);
  }

  /** Returns the variant that follows the last one of {@code suspect}. */
  int getEndVariant(int suspect) {
    return endVariants.getInt(suspect);
  }

  /** Returns the assignment problem whose groups are these suspects, in order. */
  ResolverAssignment createAssignment() {
    return new ResolverAssignment(owner, workerCount, firstVariants.size(), this::getTraffic);
  }

  private ResolverAssignment.Group getTraffic(int suspect) {
    int start = candidateBounds.getInt(suspect);
    int end = candidateBounds.getInt(suspect + 1);
    return new ResolverAssignment.Group(
        totalBytes.getLong(suspect),
        Arrays.copyOfRange(candidateWorkers.elements(), start, end),
        Arrays.copyOfRange(candidateLocalBytes.elements(), start, end));
  }

  private void addSuspect(int firstVariant, int endVariant) {
    int majority = findMajorityVariant(firstVariant, endVariant);
    long requestBytes = REQUEST_BYTES_PER_ROW * directory.getRowCount(majority);
    firstVariants.add(firstVariant);
    endVariants.add(endVariant);
    totalBytes.add(TUPLE_BYTES * (endVariant - firstVariant) + 2 * requestBytes);
    addLocalBytes(owner, requestBytes);
    for (int variant = firstVariant; variant < endVariant; variant++) {
      long updateBytes = variant == majority ? 0 : UPDATE_BYTES;
      directory.visitEntries(variant, (holder, _) -> addEntry(holder, updateBytes));
    }
    candidateBounds.add(candidateWorkers.size());
  }

  private int findMajorityVariant(int firstVariant, int endVariant) {
    int majority = firstVariant;
    for (int variant = firstVariant + 1; variant < endVariant; variant++) {
      if (directory.getRowCount(variant) > directory.getRowCount(majority)) {
        majority = variant;
      }
    }
    return majority;
  }

  private void addEntry(int holder, long updateBytes) {
    totalBytes.add(totalBytes.popLong() + 2 * updateBytes);
    addLocalBytes(holder, TUPLE_BYTES + 2 * updateBytes);
    if (holder != owner) {
      addLocalBytes(owner, updateBytes);
    }
  }

  private void addLocalBytes(int worker, long byteCount) {
    int candidate = latestCandidatesByWorker[worker];
    if (candidate < candidateBounds.topInt()) {
      latestCandidatesByWorker[worker] = candidateWorkers.size();
      candidateWorkers.add(worker);
      candidateLocalBytes.add(byteCount);
    } else {
      candidateLocalBytes.elements()[candidate] += byteCount;
    }
  }
}
