package dev.fdrepair.repair.check;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.SuspectGroup.Hypothesis;
import dev.fdrepair.repair.check.SuspectGroup.Pattern;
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
 * Finds the rules that do not hold in the real world. The null hypothesis is that a rule is true,
 * and that its dependent has independent errors at the greatest rate that the default rewrite limit
 * allows. A rule is suspected if significantly more groups have a {@link Pattern} than such errors
 * would produce.
 *
 * <p>The guard reads the snapshot before any rewrite, and does not depend on the repair policy. It
 * estimates each rule's {@link Coverage} and samples its {@link SuspectGroup}s. Only if the bimodal
 * ones are significant does it read their rows, to select the {@link ConfirmedGroups}.
 */
public final class FalseRuleGuard {
  /** The minimum sample: a rule with fewer suspect groups is never suspected. */
  public static final int MIN_GROUP_COUNT = 5;

  private static final double MAX_ERROR_RATE = RepairOptions.DEFAULT_MAX_REWRITE_SHARE;

  /** The probability that two given rows are wrong, which a bimodal group requires. */
  private static final double MAX_BIMODAL_SHARE = MAX_ERROR_RATE * MAX_ERROR_RATE;

  /** The probability that at least two of three rows are wrong. It is less in larger groups. */
  private static final double MAX_SCATTERED_SHARE = MAX_BIMODAL_SHARE * (3 - 2 * MAX_ERROR_RATE);

  /** Smaller groups cannot be bimodal. */
  private static final int MIN_BIMODAL_ROW_COUNT = 4;

  /**
   * Pairs cannot be scattered, but are counted: if a key is nearly unique, wrong keys form most of
   * the few larger groups.
   */
  private static final int MIN_SCATTERED_ROW_COUNT = 2;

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
  private record Suspect(
      Hypothesis hypothesis, Coverage coverage, List<SuspectGroup> sample, double groupsPerSample) {
    Suspect withSample(List<SuspectGroup> remainingGroups) {
      return new Suspect(hypothesis, coverage, remainingGroups, groupsPerSample);
    }

    boolean isBimodal() {
      return hypothesis.pattern() == Pattern.BIMODAL;
    }

    int getMinRowCount() {
      return isBimodal() ? MIN_BIMODAL_ROW_COUNT : MIN_SCATTERED_ROW_COUNT;
    }

    double estimateGroupCount() {
      return sample.size() * groupsPerSample;
    }

    double estimateCoveredGroupCount() {
      return Math.max(estimateGroupCount(), coverage.countGroups(getMinRowCount()));
    }

    boolean isSignificant() {
      double maxShare = isBimodal() ? MAX_BIMODAL_SHARE : MAX_SCATTERED_SHARE;
      double rowCount = groupsPerSample * sample.stream().mapToLong(SuspectGroup::rowCount).sum();
      return sample.size() >= MIN_GROUP_COUNT
          && rowCount >= maxShare * coverage.countRows(getMinRowCount())
          && Significance.exceedsProbability(
              sample.size(), estimateCoveredGroupCount() / groupsPerSample, maxShare);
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
    // A coverage costs thousands of lookups, and can only remove groups.
    Set<Integer> possibleRules =
        SuspectGroup.findFrequentRules(
            context, table, examinedRules, violations.localGroups(), MIN_GROUP_COUNT);
    if (possibleRules.isEmpty()) {
      return List.of();
    }
    Map<Integer, Coverage> coverages =
        Coverage.estimateByRule(table, counter, context.exchange(), possibleRules);
    Map<Integer, Suspect> bimodalSuspects = new TreeMap<>();
    Map<Integer, Suspect> suspects = new TreeMap<>();
    SuspectGroup.drawSamples(context, table, coverages, violations.localGroups())
        .forEach((hypothesis, sample) -> {
          boolean isBimodal = hypothesis.pattern() == Pattern.BIMODAL;
          var suspect =
              new Suspect(
                  hypothesis,
                  Objects.requireNonNull(coverages.get(hypothesis.ruleIndex())),
                  isBimodal ? dropCoincidences(sample) : sample,
                  SuspectGroup.estimateCount(sample) / sample.size());
          if (suspect.isSignificant()) {
            (isBimodal ? bimodalSuspects : suspects).put(hypothesis.ruleIndex(), suspect);
          }
        });
    suspects.putAll(confirmSuspects(bimodalSuspects));
    return suspects.values().stream().map(this::describeRule).toList();
  }

  /** Returns those of {@code suspects}, by rule index, that have enough confirmed groups. */
  private Map<Integer, Suspect> confirmSuspects(Map<Integer, Suspect> suspects) {
    Map<Integer, Suspect> confirmedSuspects = new TreeMap<>();
    if (!suspects.isEmpty()) {
      ConfirmedGroups.selectGroups(context, table, Maps.transformValues(suspects, Suspect::sample))
          .forEach((ruleIndex, groups) ->
              confirmedSuspects.put(
                  ruleIndex, Objects.requireNonNull(suspects.get(ruleIndex)).withSample(groups)));
    }
    confirmedSuspects.values().removeIf(suspect -> !suspect.isSignificant());
    return confirmedSuspects;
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
  private static List<SuspectGroup> dropCoincidences(List<SuspectGroup> sample) {
    return sample.stream()
        .filter(group -> {
          List<SuspectGroup> sameFirstValue =
              sample.stream()
                  .filter(other -> other.first().value().equals(group.first().value()))
                  .toList();
          double frequency =
              Math.max(computeFrequency(group, sample), computeFrequency(group, sameFirstValue));
          double mean = group.rowCount() * MAX_ERROR_RATE * frequency;
          return group.second().rowCount() - 1 > mean + MIN_Z_SCORE * Math.sqrt(mean);
        })
        .toList();
  }

  /** Returns the share of {@code groups} with the second value of {@code group}, except itself. */
  private static double computeFrequency(SuspectGroup group, List<SuspectGroup> groups) {
    Value value = group.second().value();
    long count = groups.stream().filter(other -> other.second().value().equals(value)).count();
    return (count - 1.0) / groups.size();
  }

  private String describeRule(Suspect suspect) {
    Rule rule = context.rules().rules().get(suspect.hypothesis().ruleIndex());
    return String.format(
        Locale.ROOT,
        "%s looks false: in about %,.0f of its %,.0f groups of at least %d rows, %s (%s)."
            + " If it holds for most rows only, declare it as `%s`. To enforce it, review a dry run and apply it, or pass --max-rewrite-share 1",
        rule.toMessageSubject(),
        suspect.estimateGroupCount(),
        suspect.estimateCoveredGroupCount(),
        Math.max(suspect.getMinRowCount(), suspect.coverage().minGroupSize()),
        suspect.isBimodal()
            ? "independent rows confirm a second value"
            : "each of three or more rows has a different value",
        suspect.sample().stream()
            .limit(EXAMPLE_COUNT)
            .map(group -> describeGroup(rule, group))
            .collect(joining("; ")),
        RulesFormatter.formatAsApproximate(context.schema(), rule));
  }

  private String describeGroup(Rule rule, SuspectGroup group) {
    String firstValue = quoteValue(group.first().value());
    String secondValue = quoteValue(group.second().value());
    String values =
        switch (group.getHypothesis().pattern()) {
          case BIMODAL ->
              String.format(
                  Locale.ROOT,
                  "is %s in %,d rows and %s in %,d",
                  firstValue,
                  group.first().rowCount(),
                  secondValue,
                  group.second().rowCount());
          case SCATTERED ->
              "has " + group.rowCount() + " values, such as " + firstValue + " and " + secondValue;
        };
    return "for %s, %s %s"
        .formatted(
            group.key().stream().map(FalseRuleGuard::quoteValue).collect(joining(", ")),
            context.schema().getColumnName(rule.dependent()),
            values);
  }

  private static String quoteValue(Value value) {
    return "'" + Abbreviations.truncateText(value.toString(), MAX_EXAMPLE_VALUE_LENGTH) + "'";
  }
}
