package dev.fdrepair.bench.timeline;

import dev.fdrepair.bench.quality.LabelledTable;
import dev.fdrepair.bench.quality.ObservedRewrite;
import dev.fdrepair.bench.timeline.TimelineScore.Fraction;
import dev.fdrepair.bench.timeline.TrackedTable.CellId;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.timeline.Event;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Records what passes do to edits. An edit is one cell of a rule's column that a person or a batch
 * program set; it is correct if the value was true at that time.
 *
 * <p>A correct edit is overwritten if a pass replaces it while it is still true. A mistaken edit is
 * spread if a pass keeps it, and either copies it wrongly to another row of its group, or gives a
 * false non-NULL value to a cell that it determines in its own row.
 */
final class EditTracker {
  private final TrackedTable table;
  private final BitSet ruleColumns = new BitSet();
  private final List<Edit> edits = new ArrayList<>();
  private final Map<CellId, Edit> latestEdits = new HashMap<>();

  /** The indexes of the correct edits that were overwritten and the mistaken ones that spread. */
  private final BitSet mishandledEdits = new BitSet();

  record Edit(
      int index, CellId cell, String value, boolean isCorrect, Event.Writer writer, String cause) {}

  EditTracker(TrackedTable table) {
    this.table = table;
    for (Rule rule : table.getRules()) {
      rule.determinant().forEach(ruleColumns::set);
      ruleColumns.set(rule.dependent());
    }
  }

  void recordWrite(Event.Write write) {
    Event.RowUpdate update = write.update();
    update
        .valuesByColumn()
        .forEach((column, value) -> {
          if (write.writer() != Event.Writer.INSERT && ruleColumns.get(column)) {
            var cell = new CellId(update.rowId(), column);
            boolean isCorrect = value.equals(table.getTrueRow(update.rowId()).get(column));
            edits.add(
                new Edit(edits.size(), cell, value, isCorrect, write.writer(), update.cause()));
            latestEdits.put(cell, edits.getLast());
          }
        });
  }

  /** Called before {@code rewrite} is applied to the table. */
  void detectOverwrite(ObservedRewrite rewrite) {
    Edit edit = latestEdits.get(new CellId(rewrite.rowId(), rewrite.column()));
    if (edit != null
        && edit.isCorrect()
        && isStored(edit)
        && table.isCorrect(rewrite.rowId(), rewrite.column())) {
      mishandledEdits.set(edit.index());
    }
  }

  /** Called after all {@code rewrites} of a pass are applied to the table. */
  void detectSpread(List<ObservedRewrite> rewrites) {
    List<ObservedRewrite> wrongRewrites =
        rewrites.stream().filter(rewrite -> !rewrite.isCorrect(table)).toList();
    for (Edit edit : latestEdits.values()) {
      if (!edit.isCorrect()
          && isStored(edit)
          && wrongRewrites.stream().anyMatch(rewrite -> isSpreadBy(edit, rewrite))) {
        mishandledEdits.set(edit.index());
      }
    }
  }

  /** Returns the overwritten or spread edits among those that match {@code filter}. */
  Fraction countMishandledEdits(Predicate<Edit> filter) {
    return edits.stream()
        .filter(filter)
        .map(this::scoreEdit)
        .reduce(Fraction.EMPTY, Fraction::plus);
  }

  Map<String, Fraction> countMishandledEditsByCause(Predicate<Edit> filter) {
    Map<String, Fraction> fractions = new TreeMap<>();
    edits.stream()
        .filter(filter)
        .forEach(edit -> fractions.merge(edit.cause(), scoreEdit(edit), Fraction::plus));
    return fractions;
  }

  private Fraction scoreEdit(Edit edit) {
    return Fraction.ofOutcome(mishandledEdits.get(edit.index()));
  }

  private boolean isStored(Edit edit) {
    return table.getStoredRow(edit.cell().rowId()).get(edit.cell().column()).equals(edit.value());
  }

  private boolean isSpreadBy(Edit edit, ObservedRewrite rewrite) {
    CellId cell = edit.cell();
    Predicate<Rule> isLink;
    if (cell.rowId() == rewrite.rowId() && !rewrite.newValue().isEmpty()) {
      isLink = rule -> rule.determinant().contains(cell.column());
    } else if (cell.column() == rewrite.column() && edit.value().equals(rewrite.newValue())) {
      isLink = rule -> isSameGroup(rule, cell.rowId(), rewrite.rowId());
    } else {
      return false;
    }
    return table.getRules().stream()
        .filter(rule -> rule.dependent() == rewrite.column())
        .anyMatch(isLink);
  }

  private boolean isSameGroup(Rule rule, int firstRowId, int secondRowId) {
    List<String> key = LabelledTable.getGroupKey(rule, table.getStoredRow(firstRowId));
    return !key.isEmpty()
        && key.equals(LabelledTable.getGroupKey(rule, table.getStoredRow(secondRowId)));
  }
}
