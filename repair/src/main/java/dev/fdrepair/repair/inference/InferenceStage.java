package dev.fdrepair.repair.inference;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.inference.statistics.BlockFrequency;
import dev.fdrepair.repair.inference.statistics.Dissent;
import dev.fdrepair.repair.inference.statistics.ErrorModel;
import dev.fdrepair.repair.inference.statistics.SourceReliability;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs the inference stage on one worker. The pass task owns it. */
public final class InferenceStage {
  private static final int MAX_REPORTED_PLACEHOLDER_COUNT = 1000;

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
   * @param violations the rows that {@link RowSelection#DISSENTING_OR_DISPERSED} selects under all
   *     rules
   */
  public static InferenceResult repairRows(InferenceContext context, Violations violations) {
    return violations.isTableConsistent()
        ? InferenceResult.SKIPPED
        : new InferenceStage(context, violations).repairViolations();
  }

  private InferenceResult repairViolations() {
    TableSurvey survey = TableSurvey.surveyTable(context, violations);
    Predicate<Rule> isReliable = survey.reliability()::isReliable;
    Dissent reliableDissent = survey.dissent().filterByRule(isReliable);
    var placeholders = new Placeholders(table, reliableDissent.getPlaceholderGroups());
    InferenceModel model = estimateModel(survey, reliableDissent, placeholders);
    List<Integer> columns =
        rules.stream().filter(isReliable).map(Rule::dependent).distinct().sorted().toList();
    if (voteOnNoisyRules(survey)) {
      findViolations(columns, List.of());
    }

    Set<GroupKey> contestedGroups =
        new SweepRunner(context, model, Sweep.CONFIDENT)
            .examineRows(violations, placeholders.findRows());
    // The placeholders follow the first sweep, so that one recount serves both.
    placeholders.clearKeys();
    if (findViolations(columns, contestedGroups)) {
      new SweepRunner(context, model, Sweep.CONTESTED).examineRows(violations, new BitSet());
      if (findViolations(columns, List.of())) {
        new SweepRunner(context, model, Sweep.FINAL).examineRows(violations, new BitSet());
      }
    }
    return new InferenceResult(
        model.placeholders().stream().limit(MAX_REPORTED_PLACEHOLDER_COUNT).toList(),
        table.getRuleSet().preferences().isEmpty() && rules.stream().allMatch(isReliable));
  }

  private InferenceModel estimateModel(
      TableSurvey survey, Dissent dissent, Placeholders placeholders) {
    var batch = new ReductionBatch();
    Supplier<ErrorModel> errors = ErrorModel.estimateModel(dissent, survey.values(), batch);
    Supplier<BlockFrequency> blocks =
        BlockFrequency.countBlocks(table.getRuleSet(), dissent, batch);
    Supplier<Optional<SourceReliability>> sources =
        SourceReliability.findSources(table, dissent.listRows(), survey.values(), batch);
    Supplier<List<Condition>> placeholderKeys = placeholders.listKeys(batch);
    batch.reduceAll(exchange);
    return new InferenceModel(
        table,
        new RuleIndex(table, context.counter().getDeterminants(), survey.reliability()::isReliable),
        errors.get(),
        blocks.get(),
        sources.get().orElse(null),
        new LinkedHashSet<>(placeholderKeys.get()));
  }

  /**
   * Weights the votes of each unreliable rule that is the only rule of its dependent, unless the
   * rules file sets weights itself. Returns whether the table may have changed.
   */
  private boolean voteOnNoisyRules(TableSurvey survey) {
    var graph = new RuleGraph(table.getSchema().getColumnCount(), rules);
    Predicate<Rule> isNoisy =
        rule ->
            !survey.reliability().isReliable(rule)
                && table.isRewritable(rule.dependent())
                && graph.getUpstreamRules(rule.dependent()).size() == 1;
    List<Rule> noisyRules = rules.stream().filter(isNoisy).toList();
    if (noisyRules.isEmpty() || !table.getRuleSet().trusts().isEmpty()) {
      return false;
    }
    int[] errorRows = survey.dissent().filterByRule(isNoisy).listErrorRows();
    var batch = new ReductionBatch();
    Supplier<Optional<SourceReliability>> result =
        SourceReliability.findSources(table, errorRows, survey.values(), batch);
    batch.reduceAll(exchange);
    Optional<SourceReliability> sources = result.get();
    sources.ifPresent(reliability -> SourceVote.voteBySource(context, noisyRules, reliability));
    return sources.isPresent();
  }

  /**
   * Updates {@link #violations}, and returns whether there are any.
   *
   * @param contestedGroups groups whose majority rows are selected too
   */
  @CanIgnoreReturnValue
  private boolean findViolations(List<Integer> columns, Collection<GroupKey> contestedGroups) {
    violations =
        context.counter().findViolations(columns, RowSelection.DISSENTING, contestedGroups);
    return !violations.isTableConsistent();
  }
}
