package dev.fdrepair.repair.classes;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.count.ColumnSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Why this stage gave a cell its value. */
enum Decision {
  MOST_VOTES("most votes"),
  NULL_MAJORITY("NULL outnumbers all values " + ColumnSummary.NULL_MAJORITY_FACTOR + " to 1"),
  PREFERRED("newest value under a prefer directive"),
  TIE_BY_EVIDENCE("tie, broken by the other rules' evidence and then by row order"),
  TIE_BY_ROW_ORDER("tie, broken by row order"),
  CONFLICTING_GROUPS("detached from a group whose value the row could not take"),
  PROTECTED_DEPENDENT("detached from a group that contradicts a protected cell"),
  DETACHED_CLASS("a protected determinant ties the cell to a detached cell");

  private final String phrase;

  Decision(String phrase) {
    this.phrase = phrase;
  }

  /** Explains a vote among the non-NULL {@code values} and NULL cells of {@code nullWeight}. */
  Explanation createExplanation(
      List<Rule> rules, long cellCount, List<ValueCount> values, long nullWeight) {
    List<ValueCount> topValues = new ArrayList<>(values);
    if (nullWeight > 0) {
      topValues.add(new ValueCount(null, nullWeight));
    }
    topValues.sort(Comparator.comparingLong(ValueCount::count).reversed());
    return new Explanation(
        phrase, rules.stream().map(Rule::index).toList(), cellCount, List.copyOf(topValues));
  }
}
