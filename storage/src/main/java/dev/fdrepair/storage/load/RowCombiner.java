package dev.fdrepair.storage.load;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Combines the rows of a load that have one key, with the effect of applying them in order. That
 * differs from applying only the {@link DuplicateResolver}'s winner if the winner keeps a cell that
 * a loser writes, or follows a deletion. The heap holds 8 bytes for each such loser.
 */
final class RowCombiner {
  private final List<TaggedSegment> segments;
  private final LoadOptions options;
  private final Schema schema;
  private final BitSet columns = new BitSet();

  /** One row of the input. */
  record InputRow(TaggedSegment segment, int row) {
    @Nullable Value getValue(int column) {
      return segment.rows().getValue(row, column);
    }

    long getSourceTag() {
      return segment.getSourceTag(row);
    }

    int getFile() {
      return segment.actions().getFile(row);
    }

    boolean isDeleting() {
      return segment.actions().getDeletingRows().get(row);
    }

    boolean isKept(int column) {
      return segment.actions().getKeptRows(column).get(row);
    }
  }

  /**
   * A row that replaces {@code winner}.
   *
   * @param sources for each column of the load, the row that writes it, or null
   * @param isReplacing see {@link RowActions#isReplacing}
   */
  record CombinedRow(InputRow winner, List<@Nullable InputRow> sources, boolean isReplacing) {}

  RowCombiner(List<TaggedSegment> segments, LoadOptions options, Schema schema) {
    this.segments = segments;
    this.options = options;
    this.schema = schema;
    options.columns().forEach(columns::set);
  }

  /**
   * Passes each combined row to {@code output}, and marks its winner as deleted.
   *
   * @param storedRowReader returns the if-newer cell of a key's stored row, or null without a row
   */
  void combineRows(
      Function<List<Value>, @Nullable List<@Nullable Value>> storedRowReader,
      Consumer<CombinedRow> output) {
    if (options.duplicatePolicy() != DuplicatePolicy.DISJOINT
        && segments.stream().allMatch(segment -> segment.actions().isPlainUpsert())) {
      return;
    }
    LongArrayList losers = new LongArrayList();
    LongArrayList winners = new LongArrayList();
    for (int index = 0; index < segments.size(); index++) {
      BitSet losingRows = segments.get(index).rows().deletedRows();
      for (int row = losingRows.nextSetBit(0); row >= 0; row = losingRows.nextSetBit(row + 1)) {
        long loser = packRow(index, row);
        long winner = findWinner(getKey(unpackRow(loser)));
        if (canAffect(unpackRow(loser), unpackRow(winner))) {
          losers.add(loser);
          winners.add(winner);
        }
      }
    }
    LongArrays.quickSort(winners.elements(), losers.elements(), 0, winners.size());
    List<InputRow> group = new ArrayList<>();
    for (int index = 0; index < winners.size(); index++) {
      group.add(unpackRow(losers.getLong(index)));
      if (index + 1 == winners.size() || winners.getLong(index + 1) != winners.getLong(index)) {
        InputRow winner = unpackRow(winners.getLong(index));
        output.accept(combineGroup(winner, sortLosers(winner, group, storedRowReader)));
        winner.segment().rows().deletedRows().set(winner.row());
        group.clear();
      }
    }
  }

  private boolean canAffect(InputRow loser, InputRow winner) {
    return options.duplicatePolicy() == DuplicatePolicy.DISJOINT
        || (!winner.isDeleting()
            && (loser.isDeleting()
                || !winner
                    .segment()
                    .actions()
                    .removeKeptColumns(winner.row(), columns)
                    .equals(columns)));
  }

  /** Returns the losers that are newer than the stored row, the one that applies last first. */
  private List<InputRow> sortLosers(
      InputRow winner,
      List<InputRow> losers,
      Function<List<Value>, @Nullable List<@Nullable Value>> storedRowReader) {
    Comparator<InputRow> tagOrder = Comparator.comparingLong(InputRow::getSourceTag);
    Comparator<InputRow> order =
        options.duplicatePolicy() == DuplicatePolicy.FIRST ? tagOrder : tagOrder.reversed();
    if (options.ifNewerColumn().isEmpty()) {
      return losers.stream().sorted(order).toList();
    }
    int column = options.ifNewerColumn().getAsInt();
    List<Value> key = getKey(winner).values();
    List<@Nullable Value> stored = storedRowReader.apply(key);
    Comparator<InputRow> newestFirst =
        (first, second) ->
            DuplicateResolver.compareTimestamps(
                key, second.getValue(column), first.getValue(column));
    var condition = new IfNewerCondition(column, true);
    return losers.stream()
        .filter(loser ->
            stored == null
                || condition.supersedes(
                    loser.getValue(column), loser.isDeleting(), stored.getFirst()))
        .sorted(newestFirst.thenComparing(order))
        .toList();
  }

  private CombinedRow combineGroup(InputRow winner, List<InputRow> losers) {
    List<@Nullable InputRow> sources = new ArrayList<>();
    options.columns().forEach(column -> sources.add(winner.isKept(column) ? null : winner));
    for (InputRow loser : losers) {
      if (options.duplicatePolicy() == DuplicatePolicy.DISJOINT) {
        checkDisjoint(loser, winner, sources);
      }
      if (loser.isDeleting()) {
        return new CombinedRow(winner, sources, true);
      }
      for (int cell = 0; cell < sources.size(); cell++) {
        if (sources.get(cell) == null && !loser.isKept(options.columns().get(cell))) {
          sources.set(cell, loser);
        }
      }
    }
    return new CombinedRow(winner, sources, false);
  }

  private void checkDisjoint(InputRow loser, InputRow winner, List<@Nullable InputRow> sources) {
    InputRow conflict =
        loser.isDeleting() || winner.isDeleting() || loser.getFile() == winner.getFile()
            ? winner
            : null;
    for (int cell = 0; cell < sources.size() && conflict == null; cell++) {
      int column = options.columns().get(cell);
      if (!schema.isKeyColumn(column) && !loser.isKept(column)) {
        conflict = sources.get(cell);
      }
    }
    if (conflict != null) {
      throw new DuplicateKeyException(
          getKey(winner).values(), loser.getSourceTag(), conflict.getSourceTag());
    }
  }

  private long findWinner(PrimaryKey key) {
    for (int index = 0; index < segments.size(); index++) {
      TableSegment segment = segments.get(index).rows();
      int row = segment.segment().findRow(key);
      if (row != Segment.NO_ROW && !segment.deletedRows().get(row)) {
        return packRow(index, row);
      }
    }
    throw new IllegalStateException("a losing row of the load has no winner");
  }

  private static PrimaryKey getKey(InputRow row) {
    return row.segment().rows().segment().getKey(row.row());
  }

  private static long packRow(int segmentIndex, int row) {
    return ((long) segmentIndex << Integer.SIZE) | row;
  }

  private InputRow unpackRow(long packedRow) {
    return new InputRow(segments.get((int) (packedRow >>> Integer.SIZE)), (int) packedRow);
  }
}
