package dev.fdrepair.repair.inference;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.inference.statistics.BlockFrequency;
import dev.fdrepair.repair.inference.statistics.Dissent;
import dev.fdrepair.repair.inference.statistics.ErrorModel;
import dev.fdrepair.repair.inference.statistics.RowSample;
import dev.fdrepair.repair.inference.statistics.RuleReliability;
import dev.fdrepair.repair.inference.statistics.SourceReliability;
import dev.fdrepair.repair.inference.statistics.ValueSample;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Runs the inference stage on one worker. The pass task owns it. */
public final class InferenceStage {

  private final InferenceContext context;
  private final WorkingTable table;
  private final Exchange exchange;
  private final List<Rule> rules;

  /** The violations of the table as it is now. */
  private Violations violations;

  private InferenceStage(InferenceContext context, Violations violations) {
    this.context = context;
    table = context.table();
    exchange = context.exchange();
    rules = table.getRuleSet().rules();
    this.violations = violations;
  }

  /**
   * Rewrites the cells that are probably wrong. Collective.
   *
   * @param violations the dissenting rows of all rules
   * @return the placeholders that were set to NULL, equal on all workers
   */
  public static List<Condition> repairRows(InferenceContext context, Violations violations) {
    return violations.isTableConsistent()
        ? List.of()
        : new InferenceStage(context, violations).repairViolations();
  }

  private List<Condition> repairViolations() {
    Dissent dissent = Dissent.collectCells(table, violations.localGroups(), context.scheduler());
    RowSample rows = RowSample.drawSample(table, dissent, exchange, context.scheduler());
    RuleReliability reliability =
        RuleReliability.estimateReliability(table, dissent, rows, exchange);
    List<Rule> reliableRules = rules.stream().filter(reliability::isReliable).toList();
    Dissent reliableDissent = dissent.filterByRule(reliability::isReliable);
    ValueSample values = ValueSample.collectValues(table, dissent, rows, exchange);
    InferenceModel model = estimateModel(reliableDissent, values, reliability);
    List<GroupRows> placeholderGroups = reliableDissent.getPlaceholderGroups();
    if (voteOnNoisyRules(dissent, values, reliability)) {
      findViolations(reliableRules);
    }
    Set<GroupKey> contestedGroups =
        new SweepRunner(context, model, Sweep.CONFIDENT)
            .examineRows(violations.localGroups(), placeholderGroups);
    // The placeholders follow the first sweep, so that one recount serves both.
    List<Condition> placeholders =
        reliableRules.stream().anyMatch(reliability::hasPlaceholders)
            ? Placeholders.removePlaceholders(context, placeholderGroups)
            : List.of();
    if (findViolations(reliableRules)) {
      new SweepRunner(context, model, Sweep.CONTESTED)
          .examineRows(addMajorityRows(violations.localGroups(), contestedGroups), List.of());
      if (findViolations(reliableRules)) {
        new SweepRunner(context, model, Sweep.FINAL)
            .examineRows(violations.localGroups(), List.of());
      }
    }
    return placeholders;
  }

  private InferenceModel estimateModel(
      Dissent dissent, ValueSample values, RuleReliability reliability) {
    return new InferenceModel(
        table,
        values.getRowSample().getTableRowCount(),
        new RuleIndex(
            table.getSchema().getColumnCount(),
            table.getRuleSet(),
            context.counter().getDeterminants(),
            reliability::isReliable),
        ErrorModel.estimateModel(dissent, values, exchange),
        BlockFrequency.countBlocks(rules.size(), dissent, exchange),
        SourceReliability.findSources(
            table, dissent.getRows().stream().toArray(), values, exchange));
  }

  /**
   * Weights the votes of each unreliable rule that is the only rule of its dependent, unless the
   * rules file sets weights itself. Returns whether the table may have changed.
   */
  private boolean voteOnNoisyRules(
      Dissent dissent, ValueSample values, RuleReliability reliability) {
    var graph = new RuleGraph(table.getSchema().getColumnCount(), rules);
    Predicate<Rule> isNoisy =
        rule ->
            !reliability.isReliable(rule)
                && table.isRewritable(rule.dependent())
                && graph.getUpstreamRules(rule.dependent()).size() == 1;
    List<Rule> noisyRules = rules.stream().filter(isNoisy).toList();
    if (noisyRules.isEmpty() || !table.getRuleSet().trusts().isEmpty()) {
      return false;
    }
    int[] errorRows =
        dissent.filterByRule(isNoisy).getCells().stream()
            .filter(Dissent.Cell::isProbableError)
            .mapToInt(Dissent.Cell::row)
            .toArray();
    SourceReliability sources = SourceReliability.findSources(table, errorRows, values, exchange);
    if (sources != null) {
      SourceVote.voteBySource(context, noisyRules, sources);
    }
    return sources != null;
  }

  /** Extends each group that a row of any worker contests to all of its rows. */
  private List<GroupRows> addMajorityRows(List<GroupRows> groups, Set<GroupKey> contestedGroups) {
    Map<GroupKey, GroupRows> groupsByKey = new LinkedHashMap<>();
    for (GroupRows group :
        Iterables.concat(groups, context.counter().findGroupRows(contestedGroups))) {
      groupsByKey.put(group.key(), group);
    }
    return List.copyOf(groupsByKey.values());
  }

  /** Updates {@link #violations}, and returns whether there are any. */
  @CanIgnoreReturnValue
  private boolean findViolations(List<Rule> checkedRules) {
    List<Integer> columns = checkedRules.stream().map(Rule::dependent).distinct().sorted().toList();
    violations = context.counter().findViolations(columns, RowSelection.DISSENTING);
    return !violations.isTableConsistent();
  }
}
