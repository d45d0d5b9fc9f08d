package dev.fdrepair.repair.check;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds the rules that do not hold in the real world. Errors seldom agree with each other, whereas
 * the exceptions of a false rule do. So a rule is suspected if, in a large enough share of its
 * groups, independent entities confirm a second and dissimilar value.
 *
 * <p>The guard reads the snapshot before any rewrite, and does not depend on the repair policy. It
 * estimates each rule's {@link Coverage} and samples its {@link BimodalGroup}s. Only if those are
 * significant does it read their rows, to select the {@link ConfirmedGroups}.
 */
public final class FalseRuleGuard {
  /** The minimum sample: a rule with fewer confirmed groups is never suspected. */
  public static final int MIN_GROUP_COUNT = 10;

  /** The confirmed groups' least share of the covered groups and rows; see journal/guard.md. */
  private static final double MIN_SHARE = 0.015;

  /** The standard deviations by which a second value must exceed what errors would produce. */
  private static final double MIN_Z_SCORE = 3;

  private static final int EXAMPLE_COUNT = 3;
  private static final int MAX_EXAMPLE_VALUE_LENGTH = 60;

  private final WorkerContext context;
  private final WorkingTable table;
  private final GroupCounter counter;

  /**
   * The groups that still count against one rule.
   *
   * @param groupsPerSample how many groups of the table each of {@code sample} stands for
   */
  private record Suspect(Coverage coverage, List<BimodalGroup> sample, double groupsPerSample) {
    Suspect withSample(List<BimodalGroup> remainingGroups) {
      return new Suspect(coverage, remainingGroups, groupsPerSample);
    }

    double estimateGroupCount() {
      return sample.size() * groupsPerSample;
    }

    boolean isSignificant() {
      double rowCount = groupsPerSample * sample.stream().mapToLong(BimodalGroup::countRows).sum();
      return sample.size() >= MIN_GROUP_COUNT
          && estimateGroupCount() >= MIN_SHARE * coverage.groupCount()
          && rowCount >= MIN_SHARE * coverage.rowCount();
    }
  }

  public FalseRuleGuard(WorkerContext context, WorkingTable table, GroupCounter counter) {
    this.context = context;
    this.table = table;
    this.counter = counter;
  }

  /**
   * Returns a message, which contains cell values, for each suspected rule. The table must have no
   * rewrite yet. Collective.
   *
   * @param ruleIndexes the rules to examine, equal on all workers
   * @param violations all violations of the table
   */
  public List<String> findSuspectedRules(List<Integer> ruleIndexes, Violations violations) {
    Set<Integer> examinedRules =
        ruleIndexes.stream()
            .filter(index ->
                violations.groupCountsByRule()[index] >= MIN_GROUP_COUNT
                    && !expectsSeveralValues(index))
            .collect(Collectors.toSet());
    if (examinedRules.isEmpty()) {
      return List.of();
    }
    Map<Integer, Coverage> coverages =
        Coverage.estimateByRule(table, counter, context.exchange(), examinedRules);
    Map<Integer, Suspect> suspects = new TreeMap<>();
    BimodalGroup.drawSamples(context, table, coverages, violations.localGroups())
        .forEach((index, sample) ->
            suspects.put(
                index,
                new Suspect(
                    Objects.requireNonNull(coverages.get(index)),
                    dropCoincidences(sample),
                    BimodalGroup.estimateCount(sample) / sample.size())));
    suspects.values().removeIf(suspect -> !suspect.isSignificant());
    if (suspects.isEmpty()) {
      return List.of();
    }
    Map<Integer, List<BimodalGroup>> confirmedGroups =
        ConfirmedGroups.selectGroups(
            context, table, Maps.transformValues(suspects, Suspect::sample));
    suspects.replaceAll(
        (index, suspect) -> suspect.withSample(Objects.requireNonNull(confirmedGroups.get(index))));
    return suspects.entrySet().stream()
        .filter(entry -> entry.getValue().isSignificant())
        .map(entry -> describeRule(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Whether the rules name what decides between two values: a reference table or a timestamp. */
  private boolean expectsSeveralValues(int ruleIndex) {
    Rule rule = context.rules().rules().get(ruleIndex);
    return rule.referenceTable() != null
        || context.rules().preferences().stream()
            .anyMatch(preference ->
                preference instanceof RuleSet.PreferLatest
                    && preference.column() == rule.dependent());
  }

  /**
   * Drops the groups in which independent errors may agree by chance, as they do in a column of two
   * values or on a default value. The count of such errors is Poisson-distributed. Its mean assumes
   * the greatest error rate that the default rewrite limit allows, and that an error produces a
   * value as often as it is the second value of the other groups, or of those with the same first
   * value.
   */
  private static List<BimodalGroup> dropCoincidences(List<BimodalGroup> sample) {
    return sample.stream()
        .filter(group -> {
          List<BimodalGroup> sameFirstValue =
              sample.stream()
                  .filter(other -> other.first().value().equals(group.first().value()))
                  .toList();
          double frequency =
              Math.max(computeFrequency(group, sample), computeFrequency(group, sameFirstValue));
          double mean = group.countRows() * RepairOptions.DEFAULT_MAX_REWRITE_SHARE * frequency;
          return group.second().rowCount() - 1 > mean + MIN_Z_SCORE * Math.sqrt(mean);
        })
        .toList();
  }

  /** Returns the share of {@code groups} with the second value of {@code group}, except itself. */
  private static double computeFrequency(BimodalGroup group, List<BimodalGroup> groups) {
    Value value = group.second().value();
    long count = groups.stream().filter(other -> other.second().value().equals(value)).count();
    return (count - 1.0) / groups.size();
  }

  private String describeRule(int ruleIndex, Suspect suspect) {
    double groupCount = Math.max(suspect.coverage().groupCount(), suspect.estimateGroupCount());
    Rule rule = context.rules().rules().get(ruleIndex);
    return String.format(
        Locale.ROOT,
        "%s looks false: in about %,.0f of its %,.0f groups of several rows, independent rows confirm a second value (%s)."
            + " If it holds for most rows only, declare it as `%s`. To enforce it, review a dry run and apply it, or pass --max-rewrite-share 1",
        rule.toMessageSubject(),
        suspect.estimateGroupCount(),
        groupCount,
        suspect.sample().stream()
            .limit(EXAMPLE_COUNT)
            .map(group -> describeGroup(rule, group))
            .collect(joining("; ")),
        RulesFormatter.formatAsApproximate(context.schema(), rule));
  }

  private String describeGroup(Rule rule, BimodalGroup group) {
    return String.format(
        Locale.ROOT,
        "for %s, %s is %s in %,d rows and %s in %,d",
        group.key().stream().map(FalseRuleGuard::quoteValue).collect(joining(", ")),
        context.schema().getColumnName(rule.dependent()),
        quoteValue(group.first().value()),
        group.first().rowCount(),
        quoteValue(group.second().value()),
        group.second().rowCount());
  }

  private static String quoteValue(Value value) {
    return "'" + Ascii.truncate(value.toString(), MAX_EXAMPLE_VALUE_LENGTH, "...") + "'";
  }
}
