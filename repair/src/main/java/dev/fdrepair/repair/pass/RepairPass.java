package dev.fdrepair.repair.pass;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.rules.RuleSet.Preference;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.ConflictLimit;
import dev.fdrepair.repair.check.FalseRuleGuard;
import dev.fdrepair.repair.check.RewriteLimit;
import dev.fdrepair.repair.check.UnlistedMarkers;
import dev.fdrepair.repair.classes.MergeRepair;
import dev.fdrepair.repair.classes.ProtectedConflicts;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.count.aggregate.CountPlanner;
import dev.fdrepair.repair.count.aggregate.DistributedGroupCounter;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.repair.decision.DecisionEngine;
import dev.fdrepair.repair.decision.statistics.ValueDomains;
import dev.fdrepair.repair.recency.TimestampCheck;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.ChangeLogReader;
import dev.fdrepair.repair.table.PatchRewrites;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of a repair pass. Every worker calls the same method, from one task. A pass that
 * cannot repair the table throws FdRepairException with code ABORTED on every worker; its message
 * may contain primary keys, so it must not reach a server log.
 */
public final class RepairPass {
  /**
   * The share of the memory budget for the rewrites, their decisions and the patch. The rest
   * spills.
   */
  private static final int CHANGE_BUDGET_DIVISOR = 4;

  /** Receives a result during its recheck. That is valid only if the pass returns it. */
  @FunctionalInterface
  public interface ResultListener {
    /** May run rounds. */
    void acceptResult(RepairResult result);

    /**
     * Is called while the worker waits in a round of the repair. Does a few milliseconds of the
     * work that the {@code changes} so far would cause later, or returns false.
     */
    default boolean tryPrepareChanges(ChangeLogReader changes) {
      return false;
    }

    /**
     * Like {@link #tryPrepareChanges}, for the work of {@link #finishReads} on the reads so far.
     */
    default boolean tryVerifyReads() {
      return false;
    }

    /** Follows once this worker reads neither its table nor its index any more. */
    default void finishReads() {}
  }

  private final WorkerContext context;
  private final RepairOptions options;
  private final WorkingTable table;
  private final CountPlanner planner;
  private final DistributedGroupCounter counter;
  private final Exchange exchange;

  private RepairPass(
      WorkerContext context,
      RepairOptions options,
      @Nullable TouchedCells touchedCells,
      @Nullable RetainedIndex retainedIndex) {
    this.context = context;
    this.options = options;
    exchange = context.exchange();
    var changeLog =
        new ChangeLog(
            context.memoryBudgetBytes() / CHANGE_BUDGET_DIVISOR,
            exchange.getMemory().openChild(),
            context.scratchSpace());
    table =
        new WorkingTable(
            context.schema(), context.rules(), context.batches(), touchedCells, changeLog);
    planner = context.planCount(table, options.countOptions(), retainedIndex);
    counter = new DistributedGroupCounter(planner);
  }

  /** Repairs the snapshot and returns this worker's rewrites. */
  public static RepairResult runFullPass(WorkerContext context, RepairOptions options) {
    return runPass(context, options, null, null);
  }

  /** Returns the same result as a full pass, but examines only the groups of the touched cells. */
  public static RepairResult runIncrementalPass(
      WorkerContext context, RepairOptions options, TouchedCells touchedCells) {
    return runPass(context, options, touchedCells, null);
  }

  /**
   * Returns the same result as a full pass, by the cheapest plan that the arguments allow. Each of
   * {@code touchedCells} and {@code retainedIndex} is either null on all workers or on none.
   */
  public static RepairResult runPass(
      WorkerContext context,
      RepairOptions options,
      @Nullable TouchedCells touchedCells,
      @Nullable RetainedIndex retainedIndex) {
    return runPass(context, options, touchedCells, retainedIndex, _ -> {});
  }

  /**
   * Also passes the result to {@code resultListener} during the recheck, so that its patch can be
   * staged meanwhile.
   */
  public static RepairResult runPass(
      WorkerContext context,
      RepairOptions options,
      @Nullable TouchedCells touchedCells,
      @Nullable RetainedIndex retainedIndex,
      ResultListener resultListener) {
    context.phaseListener().accept(Phase.SCREEN);
    var pass = new RepairPass(context, options, touchedCells, retainedIndex);
    RepairResult result = pass.computeResult(resultListener);
    pass.planner.releaseMemory();
    return result;
  }

  /** Returns the messages of the guards that need only the first count, or throws like a pass. */
  public static List<String> checkFirstCount(WorkerContext context, RepairOptions options) {
    var pass = new RepairPass(context, options, null, null);
    Violations violations = pass.findViolations(RowSelection.MINORITY_OR_DISPERSED);
    List<String> messages = new ArrayList<>(pass.checkConflictLimit(violations));
    messages.addAll(pass.findSuspectedRules(violations));
    pass.planner.releaseMemory();
    return messages;
  }

  private RepairResult computeResult(ResultListener resultListener) {
    TimestampCheck.checkColumns(table, exchange, options.clusterVersion());
    List<Integer> latestColumns =
        context.rules().preferences().stream()
            .filter(PreferLatest.class::isInstance)
            .map(Preference::column)
            .toList();
    ValueDomains.sampleColumns(table, exchange, latestColumns);
    counter.screenSnapshot();
    context.phaseListener().accept(Phase.COUNT);
    Violations violations = findViolations(RowSelection.MINORITY_OR_DISPERSED);
    List<String> earlyBreaches = checkConflictLimit(violations);
    List<String> suspectedRules = findSuspectedRules(violations);
    try (var classCounter = new ReservingCounter(counter, exchange.getMemory())) {
      new ProtectedConflicts(table, classCounter, exchange).checkRepairExists();
    }
    List<String> markerBreaches =
        latestColumns.isEmpty() || options.maxRewriteShare() >= 1
            ? List.of()
            : new UnlistedMarkers(table, counter, exchange).findBreach(latestColumns, violations);
    var repairResult = new AtomicReference<DecisionEngine.Result>();
    exchange.runWithIdleWork(
        () -> repairResult.set(repairViolations(violations)),
        () -> tryPrepareStage(resultListener));
    DecisionEngine.Result result = Objects.requireNonNull(repairResult.get());
    context.phaseListener().accept(Phase.STAGE);
    var collectedResult = new AtomicReference<RepairResult>();
    counter.recheckTable(
        () -> {
          collectedResult.set(
              collectResult(
                  result,
                  earlyBreaches.isEmpty() ? markerBreaches : earlyBreaches,
                  suspectedRules));
          resultListener.acceptResult(collectedResult.get());
          context.phaseListener().accept(Phase.RECHECK);
        },
        resultListener::finishReads);
    return Objects.requireNonNull(collectedResult.get());
  }

  /**
   * Does a step of the stage or the recheck in advance. Most rewrites precede the votes, in whose
   * rounds even the slowest worker mostly waits.
   */
  private boolean tryPrepareStage(ResultListener resultListener) {
    if (!counter.hasCountedRewrites()) {
      return false;
    }
    exchange.throwIfCancelled();
    return resultListener.tryPrepareChanges(table.createChangeReader())
        || counter.tryPrepareRecheck()
        || resultListener.tryVerifyReads();
  }

  private RepairResult collectResult(
      DecisionEngine.Result result, List<String> earlyBreaches, List<String> suspectedRules) {
    PatchRewrites rewrites = table.collectRewrites();
    List<String> breaches =
        !earlyBreaches.isEmpty()
            ? earlyBreaches
            : new RewriteLimit(options.maxRewriteShare()).findBreaches(table, rewrites, exchange);
    if (breaches.isEmpty() && options.maxRewriteShare() < 1) {
      breaches = result.limitBreaches();
    }
    breaches = Stream.concat(breaches.stream(), result.ambiguousKeyMessages().stream()).toList();
    return new RepairResult(
        rewrites,
        table.getSnapshot().getLiveRowCount(),
        breaches,
        suspectedRules,
        result.placeholders(),
        result.withheldDecisions(),
        result.sourceColumn(),
        planner.getPlan());
  }

  private List<String> findSuspectedRules(Violations violations) {
    return new FalseRuleGuard(context, table, counter)
        .findSuspectedRules(options.guardedRules(), violations);
  }

  private List<String> checkConflictLimit(Violations violations) {
    return ConflictLimit.mayBeExceeded(options, violations, counter.getTableRowCount())
        ? ConflictLimit.checkConflicts(context, options, table, violations)
        : List.of();
  }

  private DecisionEngine.Result repairViolations(Violations violations) {
    if (options.policy() == RepairPolicy.GUARDED) {
      context.phaseListener().accept(Phase.INFERENCE);
      return DecisionEngine.repairTable(context, table, counter, options, violations);
    }
    if (!context.rules().referenceValues().isEmpty()) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          "policy merge cannot apply a rule with a from clause; use policy guarded");
    }
    context.phaseListener().accept(Phase.CLASSES);
    if (!violations.isTableConsistent()) {
      ValueDomains.sampleColumns(
          table,
          exchange,
          context.rules().rules().stream()
              .filter(rule -> violations.groupCountsByRule()[rule.index()] > 0)
              .map(Rule::dependent)
              .toList());
      try (var classCounter = new ReservingCounter(counter, exchange.getMemory())) {
        new MergeRepair(table, classCounter, exchange).repairTable();
      }
    }
    return DecisionEngine.Result.EMPTY;
  }

  private Violations findViolations(RowSelection selection) {
    List<Integer> dependents =
        context.rules().rules().stream().map(Rule::dependent).distinct().toList();
    return counter.findViolations(dependents, selection);
  }
}
