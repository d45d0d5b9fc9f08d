package dev.fdrepair.bench.quality;

/**
 * A rewrite of a {@link LabelledTable}.
 *
 * @param newValue the empty string for NULL
 * @param decisionId unique over all passes that are scored together
 */
public record ObservedRewrite(
    int rowId,
    int column,
    String newValue,
    int ruleIndex,
    String reason,
    long decisionId,
    double confidence) {
  public boolean isCorrect(LabelledTable table) {
    return newValue.equals(table.getTrueRow(rowId).get(column));
  }
}
