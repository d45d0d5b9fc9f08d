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
import java.util.stream.IntStream;

/**
 * Refuses a staged load with an empty placeholder if it moves a row to a new key without all of its
 * values. An empty cell of an insert usually is no value, so only an insert that equals a deleted
 * row in all other cells counts as a changed key, and only if chance does not explain that.
 */
final class KeyChangeCheck {
  /** The hashes of {@link HashedRow}. */
  static final int NULL_HASH = 0;

  static final int KEPT_HASH = 1;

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
    List<HashedRow> inserts =
        shards.stream().flatMap(shard -> shard.getIncompleteInsertsList().stream()).toList();
    if (inserts.isEmpty() || check.deletedRows.isEmpty()) {
      return;
    }
    var evidence = new KeyChangeEvidence(check.deletedRows, inserts);
    Set<List<Integer>> checkedCells = new HashSet<>();
    for (HashedRow inserted : inserts) {
      // The first test spares the search in columns of few values.
      if (!checkedCells.add(inserted.getCellHashesList())
          || !evidence.isSignificant(inserted, Integer.MAX_VALUE)) {
        continue;
      }
      List<HashedRow> equalRows =
          check.listCandidates(inserted).stream()
              .filter(deleted -> hasSuppliedCells(deleted, inserted))
              .toList();
      for (HashedRow deleted : equalRows) {
        if (losesValue(inserted, deleted) && evidence.isSignificant(inserted, equalRows.size())) {
          throw new FdRepairException(
              ErrorCode.INVALID_INPUT,
              ("%s: this new row has an --unchanged-value placeholder but no stored value to keep, and its other cells equal those of"
                      + " the row that %s deletes, so its key can have changed; copy the cells of the former key into this line,"
                      + " or if it is another row, write NULL as the marker of --null-value, or load the deletions separately")
                  .formatted(
                      input.describeRow(inserted.getSourceTag()),
                      input.describeRow(deleted.getSourceTag())));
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

  private static boolean hasSuppliedCells(HashedRow deleted, HashedRow inserted) {
    return IntStream.range(0, inserted.getCellHashesCount())
        .allMatch(cell ->
            inserted.getCellHashes(cell) == KEPT_HASH
                || inserted.getCellHashes(cell) == deleted.getCellHashes(cell));
  }

  private static boolean losesValue(HashedRow inserted, HashedRow deleted) {
    return IntStream.range(0, inserted.getCellHashesCount())
        .anyMatch(cell ->
            inserted.getCellHashes(cell) == KEPT_HASH && deleted.getCellHashes(cell) != NULL_HASH);
  }
}
