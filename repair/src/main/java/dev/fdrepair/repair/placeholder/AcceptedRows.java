package dev.fdrepair.repair.placeholder;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one group that had its key when the last pass committed.
 *
 * @param rowCount excludes the rows whose dependent was missing or ignored
 * @param minValueHash the least hash of an unchanged dependent; above {@code maxValueHash} if there
 *     is none
 */
record AcceptedRows(long keyHash, long rowCount, long minValueHash, long maxValueHash) {
  /** Adds the elements with equal {@code keyHash}. */
  static final Reduction<List<AcceptedRows>> SUMS =
      new Reduction<>(
          new RecordCodec<AcceptedRows>(
                  (rows, writer) -> {
                    writer.writeFixedLong(rows.keyHash);
                    writer.writeVarint(rows.rowCount);
                    writer.writeFixedLong(rows.minValueHash);
                    writer.writeFixedLong(rows.maxValueHash);
                  },
                  reader ->
                      new AcceptedRows(
                          reader.readFixedLong(),
                          reader.readVarint(),
                          reader.readFixedLong(),
                          reader.readFixedLong()))
              .toListCodec(),
          AcceptedRows::mergeLists);

  /** Takes this worker's {@code rows} of a group of {@code rule}, which has one key column. */
  static AcceptedRows countRows(WorkingTable table, Rule rule, long keyHash, int[] rows) {
    long rowCount = 0;
    long minValueHash = Long.MAX_VALUE;
    long maxValueHash = Long.MIN_VALUE;
    for (int row : rows) {
      RowHistory history = table.getSnapshot().getHistory(row);
      if (history.getCell(rule.determinant().getFirst()).isNew() || table.isExempt(row, rule)) {
        continue;
      }
      Value value = table.getValue(row, rule.dependent());
      CellHistory dependent = history.getCell(rule.dependent());
      if (dependent.isNew()) {
        List<CellChange> changes = dependent.changes();
        if (changes.isEmpty() || isPresent(table, rule, changes.getFirst().oldValue())) {
          rowCount++;
        }
      } else if (value != null && isPresent(table, rule, value)) {
        rowCount++;
        long hash = Hashes.hashStable(value.getBytes(), 0, value.getLength());
        minValueHash = Math.min(minValueHash, hash);
        maxValueHash = Math.max(maxValueHash, hash);
      }
    }
    return new AcceptedRows(keyHash, rowCount, minValueHash, maxValueHash);
  }

  private static boolean isPresent(WorkingTable table, Rule rule, @Nullable Value value) {
    return !NullMarkers.isMissingValue(value) && !table.isIgnored(rule.dependent(), value);
  }

  /** Whether several rows agreed. They may differ if the last pass did not have the rule. */
  boolean isOneEntity() {
    return rowCount > 1 && minValueHash >= maxValueHash;
  }

  private AcceptedRows addRows(AcceptedRows other) {
    return new AcceptedRows(
        keyHash,
        rowCount + other.rowCount,
        Math.min(minValueHash, other.minValueHash),
        Math.max(maxValueHash, other.maxValueHash));
  }

  private static List<AcceptedRows> mergeLists(List<AcceptedRows> left, List<AcceptedRows> right) {
    Map<Long, AcceptedRows> sumsByKeyHash = new TreeMap<>();
    Stream.concat(left.stream(), right.stream())
        .forEach(rows -> sumsByKeyHash.merge(rows.keyHash, rows, AcceptedRows::addRows));
    return List.copyOf(sumsByKeyHash.values());
  }
}
