package dev.fdrepair.client.load;

import static dev.fdrepair.client.load.KeyChangeCheck.KEPT_HASH;
import static dev.fdrepair.client.load.KeyChangeCheck.NULL_HASH;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.fdrepair.client.load.proto.HashedRow;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides whether an insert that equals a deleted row shows a key change. Unrelated rows are equal
 * too if their columns have few values. The deleted rows among themselves, and the inserts among
 * themselves, show how often that happens.
 */
final class KeyChangeEvidence {
  /** Bounds the equal pairs that independent columns are expected to produce in one load. */
  private static final double MAX_CHANCE_PAIR_COUNT = 0.001;

  /** A row whose key changes repeatedly is deleted in several versions, which are not unrelated. */
  private static final int MAX_VERSION_COUNT = 3;

  private final List<ColumnPairs> columns;
  private final double pairCount;
  private final boolean replacesAllRows;

  /** The pairs of rows that supply a column, and those that agree in a value or in NULL. */
  private record ColumnPairs(long totalCount, long equalValueCount, long equalNullCount) {}

  /** Neither list may be empty. */
  KeyChangeEvidence(List<HashedRow> deletedRows, List<HashedRow> inserts) {
    columns =
        IntStream.range(0, inserts.getFirst().getCellHashesCount())
            .mapToObj(cell -> countColumnPairs(List.of(deletedRows, inserts), cell))
            .toList();
    pairCount = (double) deletedRows.size() * inserts.size();
    List<Integer> suppliedCells =
        IntStream.range(0, columns.size())
            .filter(cell -> inserts.stream().allMatch(row -> row.getCellHashes(cell) != KEPT_HASH))
            .boxed()
            .toList();
    replacesAllRows =
        !suppliedCells.isEmpty()
            && deletedRows.size() == inserts.size()
            && projectRows(deletedRows, suppliedCells).equals(projectRows(inserts, suppliedCells));
  }

  /**
   * Returns whether chance cannot explain the {@code equalRowCount} deleted rows that equal {@code
   * inserted}.
   */
  boolean isSignificant(HashedRow inserted, int equalRowCount) {
    if (replacesAllRows
        || inserted.getCellHashesList().stream().allMatch(hash -> hash == KEPT_HASH)) {
      return true;
    }
    long versionPairCount = countPairs(Math.min(equalRowCount, MAX_VERSION_COUNT));
    double expectedPairCount = pairCount;
    for (int cell = 0; cell < columns.size(); cell++) {
      int hash = inserted.getCellHashes(cell);
      if (hash != KEPT_HASH) {
        ColumnPairs column = columns.get(cell);
        long equalCount = hash == NULL_HASH ? column.equalNullCount() : column.equalValueCount();
        expectedPairCount *=
            (double) Math.max(0, equalCount - versionPairCount)
                / Math.max(1, column.totalCount() - versionPairCount);
      }
    }
    return expectedPairCount <= MAX_CHANCE_PAIR_COUNT;
  }

  private static ColumnPairs countColumnPairs(List<List<HashedRow>> rowLists, int cell) {
    long totalCount = 0;
    long equalValueCount = 0;
    long equalNullCount = 0;
    for (List<HashedRow> rows : rowLists) {
      Multiset<Integer> hashes =
          HashMultiset.create(Lists.transform(rows, row -> row.getCellHashes(cell)));
      hashes.setCount(KEPT_HASH, 0);
      totalCount += countPairs(hashes.size());
      equalNullCount += countPairs(hashes.count(NULL_HASH));
      hashes.setCount(NULL_HASH, 0);
      equalValueCount +=
          hashes.entrySet().stream().mapToLong(entry -> countPairs(entry.getCount())).sum();
    }
    return new ColumnPairs(totalCount, equalValueCount, equalNullCount);
  }

  private static Multiset<List<Integer>> projectRows(List<HashedRow> rows, List<Integer> cells) {
    return HashMultiset.create(
        Lists.transform(rows, row -> Lists.transform(cells, row::getCellHashes)));
  }

  private static long countPairs(long rowCount) {
    return rowCount * (rowCount - 1) / 2;
  }
}
