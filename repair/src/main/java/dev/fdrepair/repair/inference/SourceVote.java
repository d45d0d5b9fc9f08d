package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet.Trust;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.ValueTally;
import dev.fdrepair.repair.inference.statistics.PlaceholderDetector;
import dev.fdrepair.repair.inference.statistics.SourceReliability;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides the groups of rules whose errors are frequent, where a plurality is weak evidence. Each
 * row votes with the odds that a cell of its source agrees with the plurality.
 */
final class SourceVote {
  /** The vote weight of even odds. */
  private static final int WEIGHT_SCALE = 100;

  /** Bounds an estimated error rate away from 0 and from 1. */
  private static final double MIN_RATE = 0.02;

  private SourceVote() {}

  /** Gives each violating group of {@code rules} its weighted winner. Collective. */
  static void voteBySource(InferenceContext context, List<Rule> rules, SourceReliability sources) {
    List<Trust> trusts = computeTrusts(sources, rules.size());
    List<Integer> columns = rules.stream().map(Rule::dependent).toList();
    List<GroupRows> groups =
        context.counter().findViolations(columns, RowSelection.ALL).localGroups();
    List<Grouping> weightedGroupings =
        context.counter().getDeterminants().stream()
            .map(Determinant::grouping)
            .map(plain ->
                new Grouping(
                    plain.getKeyColumns(), plain.getConditions(), plain.getValueColumns(), trusts))
            .toList();
    List<GroupSummary> summaries =
        context
            .counter()
            .lookUpGroups(
                groups.stream()
                    .map(group ->
                        new GroupKey(
                            weightedGroupings.get(group.determinant().index()),
                            group.key().values()))
                    .toList());
    for (int index = 0; index < groups.size(); index++) {
      for (ColumnSummary counts : summaries.get(index).columns()) {
        if (columns.contains(counts.column())
            && counts.isViolated()
            && !PlaceholderDetector.isPlaceholder(
                groups.get(index).determinant(), groups.get(index).summary())) {
          applyWinner(context.table(), groups.get(index), summaries.get(index), counts.column());
        }
      }
    }
  }

  /** Leaves a preference, a NULL majority and a tie to the next stage. */
  private static void applyWinner(
      WorkingTable table, GroupRows rows, GroupSummary weighted, int column) {
    List<ValueTally> values = weighted.getColumn(column).topValues();
    if (rows.summary().getColumn(column).preferred() != null
        || !weighted.isDissenting(column, null)
        || (values.size() > 1 && values.get(0).weight() == values.get(1).weight())) {
      return;
    }
    Value winner = values.getFirst().value();
    RewriteCause cause =
        new Group(rows.determinant(), rows.key(), weighted)
            .createCause(column, winner, Decision.WEIGHTED_VOTES);
    for (int row : rows.rows()) {
      table.setValue(row, column, winner, cause);
    }
  }

  private static List<Trust> computeTrusts(SourceReliability sources, int ruleCount) {
    List<Trust> trusts = new ArrayList<>();
    sources
        .relativeRates()
        .forEach((source, relativeRate) -> {
          double errorRate =
              Math.clamp(relativeRate * sources.errorsPerRow() / ruleCount, MIN_RATE, 1 - MIN_RATE);
          int weight = (int) Math.round(WEIGHT_SCALE * (1 - errorRate) / errorRate);
          trusts.add(new Trust(new Condition(sources.column(), source), weight));
        });
    return trusts;
  }
}
