package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.CellCount;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one file of a load does to one column.
 *
 * @param file empty for a source without files
 * @param cellCount the cells that the file writes, in stored and in inserted rows
 * @param changedCount those of them that replace another value
 */
public record ColumnChange(String file, String column, long cellCount, long changedCount) {
  public double getShare() {
    return (double) changedCount / cellCount;
  }

  /** Returns the changes of all shards by file and column. */
  static List<ColumnChange> sumChanges(
      Collection<FinishShardResponse> shards, LoadPlan plan, InputLayout layout) {
    Map<CellCount, ColumnChange> sums =
        new TreeMap<>(
            Comparator.comparingInt(CellCount::getFile).thenComparingInt(CellCount::getColumn));
    for (FinishShardResponse shard : shards) {
      for (CellCount count : shard.getCellCountsList()) {
        sums.merge(
            count,
            new ColumnChange(
                layout.getFileName(count.getFile()),
                plan.getSchema().getColumnNames(count.getColumn()),
                count.getWrittenCount(),
                count.getChangedCount()),
            (first, second) ->
                new ColumnChange(
                    first.file,
                    first.column,
                    first.cellCount + second.cellCount,
                    first.changedCount + second.changedCount));
      }
    }
    return sums.values().stream().filter(change -> change.changedCount > 0).toList();
  }

  /** Throws INVALID_INPUT if one of {@code changes} exceeds the maximum share of {@code plan}. */
  static void checkShares(List<ColumnChange> changes, LoadPlan plan) {
    double maxShare = plan.getSettings().getMaxChangeShare();
    String exemptColumn =
        plan.hasIfNewerColumn() ? plan.getSchema().getColumnNames(plan.getIfNewerColumn()) : null;
    List<String> lines =
        changes.stream()
            .filter(change -> change.getShare() > maxShare && !change.column.equals(exemptColumn))
            .limit(BadRowCollector.LISTED_ROW_COUNT)
            .map(change ->
                "%s: %d of its %d cells in the column \"%s\" change a stored value, which is more than --max-change-share %s"
                    .formatted(
                        change.file.isEmpty() ? "the input" : change.file,
                        change.changedCount,
                        change.cellCount,
                        change.column,
                        maxShare))
            .toList();
    if (plan.getSettings().hasMaxChangeShare() && !lines.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, String.join("; ", lines));
    }
  }
}
