package dev.fdrepair.storage.base;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the table rows that have the keys of one segment of a load or a patch. It probes one key
 * index with all keys and then compares the candidates column by column, which keeps each structure
 * in the cache while it is used. Confined to one thread.
 */
public final class KeyJoin {
  private final Segment source;
  private final int[] unmatchedRows;
  private final long[] keyHashes;
  private int unmatchedCount;

  /** Receives a source row. */
  @FunctionalInterface
  public interface RowVisitor {
    void visitRow(int row, long keyHash);
  }

  public KeyJoin(Segment source, BitSet sourceRows) {
    this.source = source;
    unmatchedRows = sourceRows.stream().toArray();
    unmatchedCount = unmatchedRows.length;
    keyHashes = source.hashKeys(unmatchedRows);
  }

  /** Returns the source rows that have a live row in {@code target}. Later calls ignore them. */
  public RowPairs removeMatches(TableSegment target) {
    RowPairs matches = findMatches(target);
    removeRows(matches.listSourceRows());
    return matches;
  }

  /**
   * Like {@link #removeMatches}, but verifies no block of {@code target}, because a stored key that
   * equals the source's is intact. Damage can hide a match, so only {@link #removeMatches} proves
   * that a row has none.
   */
  public RowPairs removeUnverifiedMatches(TableSegment target) {
    RowPairs matches =
        ReadScope.tryReadUnverified(() -> findMatches(target)).orElse(RowPairs.EMPTY);
    BitSet matchedRows = matches.listSourceRows();
    if (matchedRows.cardinality() < matches.getCount()) {
      return RowPairs.EMPTY;
    }
    removeRows(matchedRows);
    return matches;
  }

  private RowPairs findMatches(TableSegment target) {
    RowPairs candidates = findCandidates(target);
    if (candidates.getCount() == 0) {
      return candidates;
    }
    var falseCandidates = new BitSet();
    List<ColumnVector> sourceKeys = source.getKeyColumns();
    List<ColumnVector> targetKeys = target.segment().getKeyColumns();
    for (int i = 0; i < sourceKeys.size(); i++) {
      falseCandidates.or(candidates.findDifferingPairs(sourceKeys.get(i), targetKeys.get(i)));
    }
    return candidates.withoutPairs(falseCandidates);
  }

  /** Returns a new set. */
  public BitSet getUnmatchedRows() {
    var rows = new BitSet();
    Arrays.stream(unmatchedRows, 0, unmatchedCount).forEach(rows::set);
    return rows;
  }

  /** Passes on each of {@link #getUnmatchedRows} with the hash of its key. */
  public void forEachUnmatchedRow(RowVisitor action) {
    for (int i = 0; i < unmatchedCount; i++) {
      action.visitRow(unmatchedRows[i], keyHashes[i]);
    }
  }

  private RowPairs findCandidates(TableSegment target) {
    var pairs = new LongArrayList();
    target
        .segment()
        .visitCandidateRows(
            keyHashes,
            unmatchedCount,
            (index, targetRow) -> {
              if (!target.deletedRows().get(targetRow)) {
                pairs.add(RowPairs.packPair(unmatchedRows[index], targetRow));
              }
            });
    long[] sortedPairs = pairs.toLongArray();
    Arrays.sort(sortedPairs);
    return new RowPairs(sortedPairs);
  }

  private void removeRows(BitSet rows) {
    if (rows.isEmpty()) {
      return;
    }
    int keptCount = 0;
    for (int i = 0; i < unmatchedCount; i++) {
      if (!rows.get(unmatchedRows[i])) {
        unmatchedRows[keptCount] = unmatchedRows[i];
        keyHashes[keptCount++] = keyHashes[i];
      }
    }
    unmatchedCount = keptCount;
  }
}
