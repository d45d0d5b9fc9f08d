package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.TableSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Measures how seldom a value of a rule's dependent has several keys, by looking up sampled values.
 * Every worker probes a rule in the same iteration, and only once, so the costs are equal on all of
 * them and later iterations send few messages. The pass task owns an instance.
 */
final class SharingCosts {
  private static final int PROBE_COUNT = 64;

  private final RuleIndex rules;
  private final TableSample sample;

  /** The rows with a sampled row's value and with its key. Their counts need no reverse lookup. */
  private record Probe(Group rowsWithValue, Group rowsWithKey) {}

  private final Map<Integer, List<Probe>> pendingProbes = new HashMap<>();

  private final Map<Integer, Double> costsByRule = new HashMap<>();

  SharingCosts(RuleIndex rules, TableSample sample) {
    this.rules = rules;
    this.sample = sample;
  }

  /**
   * Returns the groups that the caller must look up before {@link #finishProbes}.
   *
   * @param ruleIndexes the rules whose costs are needed; equal on all workers
   */
  List<Group> startProbes(BitSet ruleIndexes) {
    List<Group> lookups = new ArrayList<>();
    for (Rule rule : rules.getTable().getRuleSet().rules()) {
      if (ruleIndexes.get(rule.index()) && !isProbed(rule) && mayBeExclusive(rule)) {
        List<Probe> probes = createProbes(rule);
        pendingProbes.put(rule.index(), probes);
        probes.forEach(
            probe -> Collections.addAll(lookups, probe.rowsWithValue, probe.rowsWithKey));
      }
    }
    return lookups;
  }

  void finishProbes() {
    pendingProbes.forEach((rule, probes) ->
        costsByRule.put(
            rule,
            computeCost(rules.getTable().getRuleSet().rules().get(rule).dependent(), probes)));
    pendingProbes.clear();
  }

  /** Whether {@code rule} has a cost, at the latest after {@link #finishProbes}. */
  boolean isProbed(Rule rule) {
    return costsByRule.containsKey(rule.index()) || pendingProbes.containsKey(rule.index());
  }

  /** Returns the negative log probability that a value of the dependent has several keys. */
  double getCost(Rule rule) {
    return Objects.requireNonNull(costsByRule.get(rule.index()));
  }

  private boolean mayBeExclusive(Rule rule) {
    return rule.determinant().size() == 1
        && SharedValues.mayBeExclusive(
            sample.getModel(rule.dependent()), sample.getModel(rule.determinant().getFirst()));
  }

  private List<Probe> createProbes(Rule rule) {
    Grouping valueGrouping =
        Grouping.createSizeOnly(rule.dependent(), rules.getTable().getRuleSet());
    Determinant determinant =
        rules.getDeterminant(
            Arrays.stream(rules.getDeterminantsOf(rule.dependent()))
                .filter(index -> rules.getDeterminant(index).rules().contains(rule))
                .findFirst()
                .orElseThrow());
    return sample
        .selectKeysByValue(rule.determinant().getFirst(), rule.dependent(), PROBE_COUNT)
        .entrySet()
        .stream()
        .map(pair ->
            new Probe(
                createGroup(valueGrouping, pair.getKey()),
                createGroup(determinant.grouping(), pair.getValue())))
        .toList();
  }

  private static Group createGroup(Grouping grouping, Value key) {
    return new Group(RuleIndex.NONE, new GroupKey(grouping, List.of(key)), null);
  }

  private static double computeCost(int column, List<Probe> probes) {
    long probeCount = 0;
    long sharedCount = 0;
    for (Probe probe : probes) {
      Value value = probe.rowsWithValue.getKey().values().getFirst();
      // The sampled row may fail the rule's condition, or have been rewritten.
      long ownRowCount = probe.rowsWithKey.countRows(column, value);
      probeCount += ownRowCount > 0 ? 1 : 0;
      sharedCount += ownRowCount > 0 && probe.rowsWithValue.getRowCount() > ownRowCount ? 1 : 0;
    }
    return StrictMath.log((probeCount + 0.5) / (sharedCount + 0.5));
  }
}
