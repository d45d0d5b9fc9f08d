package dev.fdrepair.bench.quality;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.rules.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Scores the decisions of passes, and keeps a uniform sample of the wrong ones. Not thread-safe.
 */
public final class DecisionScorer {
  private static final int MAX_PRINTED_REWRITES = 8;
  private static final int MAX_PRINTED_ROWS = 8;

  private final int sampleCount;
  private final List<Calibration.Outcome> outcomes = new ArrayList<>();
  private final TreeMap<Long, String> samplesByHash = new TreeMap<>();

  public DecisionScorer(int sampleCount) {
    this.sampleCount = sampleCount;
  }

  /** Adds one pass. A decision's confidence is the minimum over its rewrites. */
  public void addPass(LabelledTable table, List<ObservedRewrite> rewrites) {
    Map<Long, List<ObservedRewrite>> decisionsByHash =
        rewrites.stream()
            .collect(
                Collectors.groupingBy(
                    rewrite -> Hashes.mixBits(rewrite.decisionId()),
                    TreeMap::new,
                    Collectors.toList()));
    decisionsByHash.forEach((hash, decision) -> {
      double confidence =
          decision.stream().mapToDouble(ObservedRewrite::confidence).min().orElseThrow();
      boolean isRight = decision.stream().allMatch(rewrite -> rewrite.isCorrect(table));
      outcomes.add(new Calibration.Outcome(confidence, isRight));
      if (!isRight && samplesByHash.headMap(hash).size() < sampleCount) {
        samplesByHash.put(hash, formatDecision(table, decision, confidence));
        if (samplesByHash.size() > sampleCount) {
          samplesByHash.pollLastEntry();
        }
      }
    });
  }

  public Calibration computeCalibration() {
    return Calibration.fromOutcomes(outcomes);
  }

  /** Returns descriptions of at most {@code sampleCount} wrong decisions. */
  public List<String> getSamples() {
    return List.copyOf(samplesByHash.values());
  }

  private static String formatDecision(
      LabelledTable table, List<ObservedRewrite> decision, double confidence) {
    List<ObservedRewrite> wrongRewrites =
        decision.stream().filter(rewrite -> !rewrite.isCorrect(table)).toList();
    ObservedRewrite first = wrongRewrites.getFirst();
    Rule rule = table.getRules().get(first.ruleIndex());
    var lines = new StringJoiner("\n", "", "\n");
    lines.add(
        "Wrong decision under %s: confidence %s, %d of %d rewrites wrong"
            .formatted(
                rule.text(),
                Calibration.formatRatio(confidence),
                wrongRewrites.size(),
                decision.size()));
    wrongRewrites.stream()
        .limit(MAX_PRINTED_REWRITES)
        .forEach(rewrite -> lines.add(formatRewrite(table, rewrite)));
    List<String> key = LabelledTable.getGroupKey(rule, table.getStoredRow(first.rowId()));
    IntStream groupRows =
        IntStream.range(0, key.isEmpty() ? 0 : table.getRowCount())
            .parallel()
            .filter(id -> key.equals(LabelledTable.getGroupKey(rule, table.getStoredRow(id))));
    IntStream.concat(IntStream.of(first.rowId()), groupRows)
        .distinct()
        .limit(MAX_PRINTED_ROWS)
        .forEachOrdered(rowId -> lines.add(formatRow(table, rule, rowId)));
    return lines.toString();
  }

  private static String formatRewrite(LabelledTable table, ObservedRewrite rewrite) {
    return "  rewrite of row %d (%s): %s '%s' -> '%s', true '%s'"
        .formatted(
            rewrite.rowId(),
            rewrite.reason(),
            table.getSchema().getColumnName(rewrite.column()),
            table.getStoredRow(rewrite.rowId()).get(rewrite.column()),
            rewrite.newValue(),
            table.getTrueRow(rewrite.rowId()).get(rewrite.column()));
  }

  /** Formats the cells of {@code rule} and all wrong cells, as they were before the pass. */
  private static String formatRow(LabelledTable table, Rule rule, int rowId) {
    List<String> stored = table.getStoredRow(rowId);
    List<String> truth = table.getTrueRow(rowId);
    var cells = new StringJoiner(" ", "    row " + rowId + ": ", "");
    for (int column = 0; column < stored.size(); column++) {
      boolean isWrong = !stored.get(column).equals(truth.get(column));
      if (isWrong || column == rule.dependent() || rule.determinant().contains(column)) {
        cells.add("%s='%s'".formatted(table.getSchema().getColumnName(column), stored.get(column)));
      }
      if (isWrong) {
        cells.add(
            "[%s; true '%s']".formatted(table.getErrorType(rowId, column), truth.get(column)));
      }
    }
    return cells.toString();
  }
}
