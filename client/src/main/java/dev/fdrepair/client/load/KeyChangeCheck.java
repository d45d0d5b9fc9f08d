package dev.fdrepair.client.load;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.client.load.proto.FeedSettings;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.HashedRow;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses a staged load with an empty placeholder if it moves a row to a new key without all of its
 * values. An empty cell of an insert usually is no value, so only an insert that equals a deleted
 * row in all other cells counts as a changed key.
 */
final class KeyChangeCheck {
  /** The hashes of {@link HashedRow}. */
  private static final int NULL_HASH = 0;

  private static final int KEPT_HASH = 1;

  /** Bounds the client's heap. */
  private static final int MAX_CELL_COUNT = 1 << 22;

  /** Bounds one response. */
  private static final int MAX_SHARD_CELL_COUNT = 1 << 18;

  private final List<HashedRow> deletedRows;
  private final Map<Integer, ListMultimap<Integer, HashedRow>> rowsByHashByCell = new HashMap<>();

  private KeyChangeCheck(List<HashedRow> deletedRows) {
    this.deletedRows = deletedRows;
  }

  /** Returns the cells that each shard may report, or 0 if the load needs no check. */
  static int getCellCountPerShard(FeedSettings settings, int shardCount) {
    return settings.getDeleteConditionsCount() > 0 && settings.getUnchangedValuesList().contains("")
        ? Math.min(MAX_CELL_COUNT / shardCount, MAX_SHARD_CELL_COUNT)
        : 0;
  }

  /** Throws INVALID_INPUT for a changed key that would lose a value. */
  static void checkInserts(Collection<FinishShardResponse> shards, LoadInput input) {
    var check =
        new KeyChangeCheck(
            shards.stream().flatMap(shard -> shard.getDeletedRowsList().stream()).toList());
    Set<List<Integer>> checkedCells = new HashSet<>();
    for (FinishShardResponse shard : shards) {
      for (HashedRow inserted : shard.getIncompleteInsertsList()) {
        if (!checkedCells.add(inserted.getCellHashesList())) {
          continue;
        }
        for (HashedRow deleted : check.listCandidates(inserted)) {
          if (losesValue(inserted, deleted)) {
            throw new FdRepairException(
                ErrorCode.INVALID_INPUT,
                ("%s: this new row has an --unchanged-value placeholder but no stored value to keep, and its other cells equal those of"
                        + " the row that %s deletes, so its key can have changed; copy the cells of the former key into this line,"
                        + " or write NULL instead of the placeholder")
                    .formatted(
                        input.describeRow(inserted.getSourceTag()),
                        input.describeRow(deleted.getSourceTag())));
          }
        }
      }
    }
  }

  /** Returns the deleted rows that share the most selective cell of {@code inserted}. */
  private List<HashedRow> listCandidates(HashedRow inserted) {
    List<HashedRow> candidates = deletedRows;
    for (int cell = 0; cell < inserted.getCellHashesCount() && candidates.size() > 1; cell++) {
      if (inserted.getCellHashes(cell) != KEPT_HASH) {
        List<HashedRow> rows =
            rowsByHashByCell
                .computeIfAbsent(cell, this::indexRows)
                .get(inserted.getCellHashes(cell));
        candidates = rows.size() < candidates.size() ? rows : candidates;
      }
    }
    return candidates;
  }

  private ListMultimap<Integer, HashedRow> indexRows(int cell) {
    ListMultimap<Integer, HashedRow> rowsByHash = ArrayListMultimap.create();
    deletedRows.forEach(row -> rowsByHash.put(row.getCellHashes(cell), row));
    return rowsByHash;
  }

  private static boolean losesValue(HashedRow inserted, HashedRow deleted) {
    boolean losesValue = false;
    for (int cell = 0; cell < inserted.getCellHashesCount(); cell++) {
      if (inserted.getCellHashes(cell) == KEPT_HASH) {
        losesValue |= deleted.getCellHashes(cell) != NULL_HASH;
      } else if (inserted.getCellHashes(cell) != deleted.getCellHashes(cell)) {
        return false;
      }
    }
    return losesValue;
  }
}
