package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.decision.model.Dispute;
import dev.fdrepair.repair.decision.model.DisputedRow;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RuleIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** This worker's disputes and selected rows in one iteration. The pass task owns it. */
final class DisputeSet {
  private final RuleIndex rules;
  private final RewriteStates rewrites;
  private final List<List<Dispute>> disputesByGroup = new ArrayList<>();
  private final Int2ObjectOpenHashMap<DisputedRow> rowsByIndex = new Int2ObjectOpenHashMap<>();
  private final List<DisputedRow> rows = new ArrayList<>();

  /** Takes distinct {@code groups}, ordered by determinant. */
  DisputeSet(RuleIndex rules, RewriteStates rewrites, List<GroupRows> groups) {
    this.rules = rules;
    this.rewrites = rewrites;
    groups.forEach(this::addGroup);
    rows.sort(Comparator.comparingInt(DisputedRow::getIndex));
  }

  List<List<Dispute>> getDisputesByGroup() {
    return disputesByGroup;
  }

  Iterable<Dispute> getDisputes() {
    return Iterables.concat(disputesByGroup);
  }

  List<DisputedRow> getRows() {
    return rows;
  }

  private void addGroup(GroupRows groupRows) {
    int determinant = groupRows.determinant().index();
    var group = new Group(determinant, groupRows.key(), groupRows.summary());
    List<Dispute> disputes = new ArrayList<>(1);
    for (int column : rules.getDependents(determinant)) {
      Value reference = rules.findReferenceValue(group, column);
      if (group.getSummary().isViolated(column)
          || (reference != null && group.countRows(column, reference) == 0)) {
        var dispute = new Dispute(rules, group, column);
        if (reference != null) {
          dispute.prescribeValue(reference);
        }
        disputes.add(dispute);
      }
    }
    disputesByGroup.add(disputes);
    for (int index : groupRows.rows()) {
      DisputedRow row = rowsByIndex.get(index);
      if (row == null) {
        row = new DisputedRow(rules, rewrites, index);
        rowsByIndex.put(index, row);
        rows.add(row);
      }
      row.addGroup(group);
      disputes.forEach(row::addDispute);
    }
  }
}
