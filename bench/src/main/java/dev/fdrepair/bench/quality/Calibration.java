package dev.fdrepair.bench.quality;

import dev.fdrepair.cli.terminal.TextTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * How well confidences predict which decisions are right. A decision is right if each of its
 * rewrites stores the true value.
 *
 * @param confidentShare the share of the decisions whose confidence exceeds 0.99
 * @param confidentAccuracy the share of those that are right
 * @param reviewedShare the larger of 0.1 and twice the share of wrong decisions, and at most 1
 * @param reviewRecall the share of the wrong decisions among the least confident {@code
 *     reviewedShare}
 * @param bins the non-empty confidence intervals, in ascending order
 */
public record Calibration(
    long decisions,
    long wrongDecisions,
    double confidentShare,
    double confidentAccuracy,
    double reviewedShare,
    double reviewRecall,
    List<Bin> bins) {
  private static final double HIGH_CONFIDENCE = 0.99;
  private static final double[] BIN_LIMITS = {0.5, 0.7, 0.9, HIGH_CONFIDENCE, 0.999, 1};

  record Outcome(double confidence, boolean isRight) {}

  /** The decisions with a confidence above the previous limit and up to {@code maxConfidence}. */
  public record Bin(double maxConfidence, long decisions, double meanConfidence, double accuracy) {}

  /** Outcomes of equal confidence are reviewed in the order of {@code outcomes}. */
  static Calibration fromOutcomes(List<Outcome> outcomes) {
    List<Outcome> sorted =
        outcomes.stream().sorted(Comparator.comparingDouble(Outcome::confidence)).toList();
    int count = sorted.size();
    int wrongCount = countWrong(sorted);
    int reviewedCount = Math.clamp(2L * wrongCount, Math.ceilDiv(count, 10), count);
    List<Outcome> confident = selectInterval(sorted, HIGH_CONFIDENCE, 1);
    List<Bin> bins = new ArrayList<>();
    double lowerLimit = Double.NEGATIVE_INFINITY;
    for (double limit : BIN_LIMITS) {
      List<Outcome> members = selectInterval(sorted, lowerLimit, limit);
      members.stream()
          .mapToDouble(Outcome::confidence)
          .average()
          .ifPresent(mean -> bins.add(new Bin(limit, members.size(), mean, getAccuracy(members))));
      lowerLimit = limit;
    }
    return new Calibration(
        count,
        wrongCount,
        (double) confident.size() / Math.max(1, count),
        getAccuracy(confident),
        (double) reviewedCount / Math.max(1, count),
        wrongCount == 0 ? 1 : (double) countWrong(sorted.subList(0, reviewedCount)) / wrongCount,
        bins);
  }

  public String formatReport() {
    var table = new TextTable("confidence up to", "decisions", "mean confidence", "right");
    for (Bin bin : bins) {
      table.addRow(
          Double.toString(bin.maxConfidence()),
          bin.decisions(),
          formatRatio(bin.meanConfidence()),
          formatRatio(bin.accuracy()));
    }
    return String.format(
        Locale.ROOT,
        """
        %s%,d decisions, %,d wrong. Above 0.99: %.1f%% of them, with accuracy %.4f.
        Reviewing the least confident %.1f%% finds %.1f%% of the wrong ones.
        """,
        table,
        decisions,
        wrongDecisions,
        100 * confidentShare,
        confidentAccuracy,
        100 * reviewedShare,
        100 * reviewRecall);
  }

  public static String formatRatio(double ratio) {
    return String.format(Locale.ROOT, "%.4f", ratio);
  }

  private static List<Outcome> selectInterval(
      List<Outcome> outcomes, double exclusiveMin, double max) {
    return outcomes.stream()
        .filter(outcome -> outcome.confidence() > exclusiveMin && outcome.confidence() <= max)
        .toList();
  }

  private static double getAccuracy(List<Outcome> outcomes) {
    return 1 - (double) countWrong(outcomes) / Math.max(1, outcomes.size());
  }

  private static int countWrong(List<Outcome> outcomes) {
    return (int) outcomes.stream().filter(outcome -> !outcome.isRight()).count();
  }
}
