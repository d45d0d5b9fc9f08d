package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.cost.LossFunction;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.Sources;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.table.WorkingTable.CellRewrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the repairs that rows have chosen into rewrites with their decisions. The pass task owns
 * it.
 */
record DecisionWriter(
    RuleIndex rules,
    RewriteStates rewrites,
    LossFunction losses,
    TableSample sample,
    Sources sources) {
  /**
   * The true value of a detached cell is seldom NULL, so a detach is at best the least harmful
   * choice.
   */
  static final double MAX_DETACH_CONFIDENCE = 0.25;

  /** A smaller margin is reported as a tie. */
  private static final double TIE_MARGIN = 0.05;

  /** Describes the counts of the dependent of {@code rule} in one of its groups. */
  static Explanation createExplanation(String phrase, Rule rule, GroupSummary summary) {
    ColumnSummary counts = summary.getColumn(rule.dependent());
    return new Explanation(
        phrase, List.of(rule.index()), counts.rowCount(), counts.listValueCounts());
  }

  /** Records the states of the rewrites of {@code choice} for later iterations. */
  void recordStates(RowEvaluation.Choice choice, int iteration) {
    int row = choice.row().getIndex();
    for (CellRepair repair : choice.plan().repairs()) {
      rewrites.setState(
          row,
          repair.column(),
          new RewriteStates.State(
              iteration,
              repair.time(),
              repair.isStale(),
              isPinned(row, repair),
              isSubstitution(repair)
                  ? repair.conflict().group().getDeterminant()
                  : RuleIndex.NONE));
    }
  }

  /** Returns the result of {@link WorkingTable#encodeRewrites}. Any thread may call this. */
  byte[] encodeRewrites(RowEvaluation.Choice choice) {
    int row = choice.row().getIndex();
    Decision decision = createDecision(choice);
    List<CellRepair> repairs = choice.plan().repairs();
    List<CellRewrite> cells = new ArrayList<>(repairs.size());
    for (CellRepair repair : repairs) {
      Group group = repair.conflict().group();
      Rule rule = rules.getRule(repair.conflict());
      long classId =
          repair.reason() == RewriteReason.VOTE
              ? ClassIds.forGroup(rule, group.getKey().values(), repair.newValue())
              : ClassIds.forRow(choice.row().hashPrimaryKey(), repair.column(), repair.newValue());
      cells.add(
          new CellRewrite(
              repair.column(),
              repair.oldValue(),
              repair.newValue(),
              new RewriteCause(
                  classId,
                  rule.index(),
                  writesDetachedNull(repair) ? RewriteReason.DETACH : repair.reason(),
                  explainRepair(repair, rule, decision),
                  decision,
                  Recency.toEditTime(repair.time()),
                  findOrigin(choice.row(), repair))));
    }
    return rules
        .getTable()
        .encodeRewrites(
            row, cells, isSingleRow(choice.plan()), choice.row().getTimeline().hasClientWrite());
  }

  /** The sources of a majority that was only counted are unknown. */
  private @Nullable Value findOrigin(ViolatingRow row, CellRepair repair) {
    long mask = repair.getNewSupport().sourceMask();
    return repair.reason() == RewriteReason.VOTE
            && !writesDetachedNull(repair)
            && Long.bitCount(mask) == 1
            && mask != row.getSourceMask()
        ? sources.values().get(Long.numberOfTrailingZeros(mask))
        : null;
  }

  /** A NULL spreads through one group, and further only where no row can leave. */
  private boolean isPinned(int row, CellRepair repair) {
    if (writesDetachedNull(repair)) {
      return repair.isDetach()
          || rules.listDetachableInputs(repair.conflict().group().getDeterminant()).isEmpty();
    }
    RewriteCause previous = rules.getTable().getCause(row, repair.column());
    return previous != null
        && previous.reason() == RewriteReason.DETACH
        && repair.conflict().violation() != null;
  }

  /**
   * The rows that give up the same value of the same group in the same way share a decision id. The
   * id of a value's only row is derived from its primary key, so that no other row can have it.
   */
  Decision createDecision(RowEvaluation.Choice choice) {
    RepairPlan plan = choice.plan();
    List<CellRepair> repairs = plan.repairs();
    Conflict cause = plan.getCause();
    Rule rule = rules.getRule(cause);
    List<Value> key = cause.group().getKey().values();
    long id =
        ClassIds.forRow(
            Hashes.combineHashes(
                ClassIds.forGroup(rule, key, cause.own().value()),
                isSingleRow(plan) ? choice.row().hashPrimaryKey() : 0),
            repairs.getFirst().column(),
            repairs.getFirst().newValue());
    for (CellRepair repair : repairs.subList(1, repairs.size())) {
      id =
          ClassIds.forRow(
              Hashes.combineHashes(id, rules.getRule(repair.conflict()).index()),
              repair.column(),
              repair.newValue());
    }
    double confidence =
        choice.getConfidence()
            * (Iterables.any(repairs, DecisionWriter::writesDetachedNull)
                ? MAX_DETACH_CONFIDENCE
                : 1);
    boolean isKeepingSecondBest = plan.gap() >= Math.min(choice.margin(), -plan.exceptionGap());
    return new Decision(
        id,
        rule.index(),
        key,
        listValues(repairs, true),
        isKeepingSecondBest ? listValues(repairs, false) : listValues(plan.secondBest(), true),
        (float) confidence,
        (float) ((1 - confidence) * losses.computeLoss(repairs) / repairs.size()),
        choice.margin() < TIE_MARGIN,
        cause.conflicting().support().rowCount() > 1
            || rules.findReferenceValue(cause.group(), cause.column()) != null);
  }

  /**
   * Returns the decisions for all conflicts that {@code row} has under approximate rules, one
   * element per cell. The cause of {@code choice} gets the decision of that repair. The confidence
   * of any other is the prevailing value's share of the group.
   */
  List<Decision> listWithheldDecisions(ViolatingRow row, RowEvaluation.@Nullable Choice choice) {
    List<Decision> decisions = new ArrayList<>();
    for (Violation violation : row.getViolations()) {
      Rule rule = violation.getRule();
      if (!rule.isApproximate()) {
        continue;
      }
      if (choice != null && choice.plan().getCause().violation() == violation) {
        decisions.addAll(
            Collections.nCopies(choice.plan().repairs().size(), createDecision(choice)));
        continue;
      }
      Group group = violation.getGroup();
      int column = violation.getColumn();
      Value newValue = violation.getPrevailingValue();
      // The rows of an unread majority are not selected, so a row that beats them lists them.
      Value value =
          violation.hasUnreadMajority() && Objects.equals(row.getValue(column), newValue)
              ? group.getPluralityValue(column)
              : row.getValue(column);
      if (!Objects.equals(value, newValue)) {
        List<Value> key = group.getKey().values();
        float confidence = (float) group.countRows(column, newValue) / group.countCells(column);
        decisions.add(
            new Decision(
                ClassIds.forRow(ClassIds.forGroup(rule, key, value), column, newValue),
                rule.index(),
                key,
                List.of(new Decision.ColumnValue(column, newValue)),
                List.of(new Decision.ColumnValue(column, value)),
                confidence,
                1 - confidence,
                false,
                false));
      }
    }
    return decisions;
  }

  private static boolean isSingleRow(RepairPlan plan) {
    Conflict cause = plan.getCause();
    return cause.group().countRows(cause.column(), cause.own().value()) == 1;
  }

  private static List<Decision.ColumnValue> listValues(
      List<CellRepair> repairs, boolean takesNewValues) {
    var cells = new Decision.ColumnValue[repairs.size()];
    for (int i = 0; i < cells.length; i++) {
      CellRepair repair = repairs.get(i);
      cells[i] =
          new Decision.ColumnValue(
              repair.column(), takesNewValues ? repair.newValue() : repair.oldValue());
    }
    return Arrays.asList(cells);
  }

  static boolean writesDetachedNull(CellRepair repair) {
    return repair.isDetach()
        || (repair.newValue() == null && repair.conflict().conflicting().support().isPinned());
  }

  private boolean isSubstitution(CellRepair repair) {
    return repair.reason() == RewriteReason.VOTE
        && !repair.isStale()
        && repair.oldValue() != null
        && repair.newValue() != null
        && !NullMarkers.isAbsent(rules.getTable(), repair.column(), repair.oldValue())
        && repair.conflict().conflicting().support().readRowCount() > 0
        && (sample.getModel(repair.column()).isEstablished(repair.oldValue())
            || sample
                    .getModel(repair.column())
                    .getSimilarityCost(repair.oldValue(), repair.newValue())
                == 0);
  }

  /** The group of a restored row's previous version has not been looked up. */
  private Explanation explainRepair(CellRepair repair, Rule rule, Decision decision) {
    Group group = repair.conflict().group();
    return group.isKnown()
        ? createExplanation(choosePhrase(repair, decision), rule, group.getSummary())
        : new Explanation(
            "the value that the row had before the load that changed its key",
            List.of(rule.index()),
            1,
            List.of());
  }

  private String choosePhrase(CellRepair repair, Decision decision) {
    Group group = repair.conflict().group();
    if (writesDetachedNull(repair)) {
      return "detached from a group whose value the row could not take";
    }
    if (repair.reason() == RewriteReason.KEY_RECOVERY) {
      return "the row's dependents contradict the old key and match this one";
    }
    if (rules.findReferenceValue(group, repair.column()) != null) {
      return rules.getRule(group.getDeterminant(), repair.column()).referenceTable() == null
          ? "chosen by a reviewer"
          : "the reference table's value";
    }
    if (repair.time() != Recency.NONE) {
      return rules.prefersNewest(repair.column())
          ? "newest value under a prefer directive"
          : Recency.toEditTime(repair.time()) != 0
              ? "a client's edit is newer"
              : "a load has replaced the old value";
    }
    if (decision.isTie()) {
      return "tie, broken by row order";
    }
    return group.getSummary().isMinority(repair.column(), repair.newValue())
        ? "most probable value, given the row's other cells and the table's errors"
        : "most votes";
  }
}
