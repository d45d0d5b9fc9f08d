package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.CountMessage.Update;
import dev.fdrepair.repair.count.CountMessage.VariantDelta;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.RowScanner.TupleRows;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.table.RowCells;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds up local changes into one {@link Update} per key, with one delta per variant. */
final class UpdateBuilder {
  private final GroupingContext context;
  private final Map<Tuple, Map<Tuple, Delta>> deltasByKey = new LinkedHashMap<>();

  private static final class Delta {
    Tally tally;
    final IntArrayList addedRows = new IntArrayList(0);
    @Nullable RowAddress address;

    Delta(Tally tally) {
      this.tally = tally;
    }

    RowAddress addRow(int row, RowLists rowLists) {
      addedRows.add(row);
      if (address == null) {
        address = rowLists.addList(addedRows);
      }
      return address;
    }
  }

  UpdateBuilder(GroupingContext context) {
    this.context = context;
  }

  /** Moves rewritten rows from their previous variants to their current ones, at new addresses. */
  void moveRows(List<RowChange> changes, RowLists rowLists) {
    context.readRows(
        context.getValueColumns(),
        changes,
        RowChange::row,
        (change, snapshotCells) -> {
          int row = change.row();
          RowCells currentCells = context.getWorker().table().applyPatch(row, snapshotCells);
          countRow(row, change.getPreviousRow(currentCells), -1);
          Delta addition = addTally(currentCells, getRowTally(row, 1));
          rowLists.moveRow(row, addition == null ? null : addition.addRow(row, rowLists));
        });
  }

  /**
   * Adds snapshot rows. Unless {@code rowLists} is null, each tuple's rows get an address there.
   */
  void addTuples(List<TupleRows> tuples, @Nullable RowLists rowLists) {
    context.readRows(
        context.getValueColumns(),
        tuples,
        TupleRows::firstRow,
        (tuple, cells) -> {
          Delta addition = addTally(cells, tuple.tally());
          if (addition != null && rowLists != null) {
            tuple.rowVisitor().accept(row -> addition.addRow(row, rowLists));
          }
        });
  }

  /**
   * Adds ({@code sign} 1) or subtracts ({@code sign} -1) one version of a row, without an address.
   */
  void countRow(int row, RowCells cells, int sign) {
    addTally(cells, getRowTally(row, sign));
  }

  List<Update> buildUpdates() {
    List<Update> updates = new ArrayList<>(deltasByKey.size());
    deltasByKey.forEach((key, deltasByValues) -> {
      List<VariantDelta> deltas = new ArrayList<>(deltasByValues.size());
      deltasByValues.forEach(
          (values, delta) -> deltas.add(new VariantDelta(values, delta.tally, delta.address)));
      updates.add(new Update(key, deltas));
    });
    return updates;
  }

  private Tally getRowTally(int row, int sign) {
    long weight = context.getWorker().table().getWeight(row, context.getGrouping().getTrusts());
    return context.getTallyFormat().createTally(sign, sign * weight);
  }

  /** Returns null if the row is in no group. */
  private @Nullable Delta addTally(RowCells cells, Tally tally) {
    List<Value> key = context.findKeyValues(cells);
    if (key == null) {
      return null;
    }
    Delta delta =
        deltasByKey
            .computeIfAbsent(Tuple.ofKey(key), _ -> LinkedHashMap.newLinkedHashMap(2))
            .computeIfAbsent(
                context.readValues(cells),
                _ -> new Delta(context.getTallyFormat().createTally(0, 0)));
    delta.tally = delta.tally.addTally(tally);
    return delta;
  }
}
