package dev.fdrepair.repair.decision;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.TableSample;
import java.util.ArrayList;
import java.util.BitSet;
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

  /** By rule index, the keys of the rows that have each sampled value. */
  private final Map<Integer, List<Group>> pendingProbes = new HashMap<>();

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
        List<Group> probes = createProbes(rule);
        pendingProbes.put(rule.index(), probes);
        lookups.addAll(probes);
      }
    }
    return lookups;
  }

  void finishProbes() {
    pendingProbes.forEach((rule, probes) -> costsByRule.put(rule, computeCost(probes)));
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

  private List<Group> createProbes(Rule rule) {
    Grouping keysByValue =
        Grouping.createReverse(List.of(rule.dependent()), List.of(), rule.determinant().getFirst());
    return sample.getModel(rule.dependent()).listDistinctValues().stream()
        .limit(PROBE_COUNT)
        .map(value -> new Group(RuleIndex.NONE, new GroupKey(keysByValue, List.of(value)), null))
        .toList();
  }

  private static double computeCost(List<Group> probes) {
    long sharedCount =
        probes.stream()
            .filter(probe -> probe.getSummary().columns().getFirst().distinctCount() > 1)
            .count();
    return StrictMath.log((probes.size() + 0.5) / (sharedCount + 0.5));
  }
}
