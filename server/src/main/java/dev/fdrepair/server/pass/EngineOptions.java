package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.server.controller.PassHistory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Translates a pass's options for the repair module. The tuning keys are {@code
 * split-heavy-groups}, {@code balance}, {@code use-cpu-shares}, {@code move} and {@code broadcast},
 * each true or false, and the numbers {@code max-direct-call-count}, {@code min-witness-cell-count}
 * and {@code max-idle-task-count}.
 */
final class EngineOptions {
  private static final String BALANCE_KEY = "balance";
  private static final String CPU_SHARES_KEY = "use-cpu-shares";
  private static final String MOVE_KEY = "move";
  private static final String BROADCAST_KEY = "broadcast";

  private EngineOptions() {}

  /** Returns whether the nodes run logical workers, if that is not left to the size of the pass. */
  static Optional<Boolean> findBalanceChoice(PassOptions options) {
    return removeChoice(new TreeMap<>(options.getTuningMap()), BALANCE_KEY, List.of(true, false));
  }

  /** Whether the workers' first nodes depend on the CPU time that those have had available. */
  static boolean usesCpuShares(PassOptions options) {
    return removeChoice(new TreeMap<>(options.getTuningMap()), CPU_SHARES_KEY, List.of(true, false))
        .orElse(true);
  }

  /** Whether workers may move from a node that becomes slow during the pass. */
  static boolean allowsMoves(PassOptions options) {
    return removeChoice(new TreeMap<>(options.getTuningMap()), MOVE_KEY, List.of(true, false))
        .orElse(true);
  }

  /** Whether a pass may broadcast the keys that have changed since its baseline. */
  static boolean allowsBroadcast(PassOptions options) {
    return !options.getFull()
        && removeChoice(new TreeMap<>(options.getTuningMap()), BROADCAST_KEY, List.of(true, false))
            .orElse(true);
  }

  /** Throws INVALID_INPUT if {@code options} has an unknown tuning key or value. */
  static void validateOptions(PassOptions options) {
    var _ = createOptions(options, 0, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES);
  }

  /** Throws ABORTED if the policy of {@code options} cannot honour one of the current rules. */
  static void checkPolicy(PassOptions options, PassHistory history) {
    if (options.getPolicy() != PassOptions.Policy.MERGE) {
      return;
    }
    if (history.table().getResolutionsCount() > 0) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          "a table with resolutions needs --policy guarded; `resolutions` lists and deletes them");
    }
    Schema schema = Schemas.fromTable(history.table().getTable());
    String text = options.hasTrialRules() ? options.getTrialRules() : history.getRules(0).getText();
    for (Rule rule :
        RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, text, schema).rules()) {
      if (rule.isApproximate() || rule.referenceTable() != null) {
        throw new FdRepairException(
            ErrorCode.ABORTED,
            rule.toMessageSubject()
                + " needs --policy guarded; policy merge supports neither `~>` nor `from`");
      }
    }
  }

  static RepairOptions createOptions(PassOptions options, long seed, long memoryBudgetBytes) {
    Map<String, String> tuning = new TreeMap<>(options.getTuningMap());
    CountOptions defaults = CountOptions.createDefault(seed);
    var countOptions =
        new CountOptions(
            seed,
            removeChoice(tuning, "split-heavy-groups", List.of(true, false))
                .orElse(defaults.splitsHeavyGroups()),
            memoryBudgetBytes);
    InferenceParameters parameters = InferenceParameters.DEFAULT;
    parameters =
        applyChoice(
            parameters, Parameter.MAX_DIRECT_CALL_COUNT, tuning, List.of(0, 16, 64, 256, 1024));
    parameters = applyChoice(parameters, Parameter.MIN_WITNESS_CELL_COUNT, tuning, List.of(0));
    parameters = applyChoice(parameters, Parameter.MAX_IDLE_TASK_COUNT, tuning, List.of(0));
    var _ = removeChoice(tuning, BALANCE_KEY, List.of(true, false));
    var _ = removeChoice(tuning, CPU_SHARES_KEY, List.of(true, false));
    var _ = removeChoice(tuning, MOVE_KEY, List.of(true, false));
    var _ = removeChoice(tuning, BROADCAST_KEY, List.of(true, false));
    if (!tuning.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "unknown tuning keys " + tuning.keySet());
    }
    RepairPolicy policy =
        options.getPolicy() == PassOptions.Policy.MERGE ? RepairPolicy.MERGE : RepairPolicy.GUARDED;
    return new RepairOptions(
            policy, options.getMaxRewriteShare(), options.getDryRun(), countOptions)
        .withParameters(parameters);
  }

  /** The tuning key is the name of {@code parameter}, in lower case and with hyphens. */
  private static InferenceParameters applyChoice(
      InferenceParameters parameters,
      Parameter parameter,
      Map<String, String> tuning,
      List<Integer> choices) {
    return removeChoice(
            tuning, parameter.name().toLowerCase(Locale.ROOT).replace('_', '-'), choices)
        .map(choice -> parameters.withValue(parameter, choice))
        .orElse(parameters);
  }

  private static <T> Optional<T> removeChoice(
      Map<String, String> tuning, String key, List<T> choices) {
    String value = tuning.remove(key);
    if (value == null) {
      return Optional.empty();
    }
    List<String> names =
        choices.stream()
            .map(choice -> choice.toString().toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList();
    if (!names.contains(value)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected one of %s for tuning key %s, but got %s".formatted(names, key, value));
    }
    return Optional.of(choices.get(names.indexOf(value)));
  }
}
