package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.TableSample;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** How much it losses to overwrite a correct cell, where an ordinary cell counts 1. Immutable. */
public final class LossFunction {
  /** Confines the high weights to the columns that are nearly as distinctive as the first. */
  private static final int INFORMATION_EXPONENT = 4;

  /** A column with fewer than about 50 values is no identifier, even in a tiny table. */
  static final double MIN_IDENTIFIER_ENTROPY = 4;

  /** The harm of destroying a cell of the column with the most information; the least is 1. */
  private static final double IDENTIFIER_LOSS = 20;

  /** Multiplies the harm in a column that is a key by itself. */
  private static final double KEY_LOSS_FACTOR = 4;

  /** The harm of a false value as a multiple of a NULL's. */
  private static final double FALSE_VALUE_LOSS_FACTOR = 2;

  private final double[] weights;

  /** Weights each column by its information, because a rare value is the hardest to restore. */
  public LossFunction(RuleIndex rules, TableSample sample) {
    double[] entropies =
        IntStream.range(0, rules.getColumnCount())
            .mapToDouble(
                column -> rules.isUnderRule(column) ? sample.getModel(column).getEntropy() : 0)
            .toArray();
    double maxEntropy = Math.max(MIN_IDENTIFIER_ENTROPY, Arrays.stream(entropies).max().orElse(0));
    weights =
        Arrays.stream(entropies)
            .map(entropy ->
                1
                    + (IDENTIFIER_LOSS - 1)
                        * StrictMath.pow(entropy / maxEntropy, INFORMATION_EXPONENT))
            .toArray();
    IntStream.range(0, rules.getDeterminantCount())
        .mapToObj(rules::getKeyColumns)
        .filter(key -> key.length == 1)
        .mapToInt(key -> key[0])
        .distinct()
        .forEach(column -> weights[column] *= KEY_LOSS_FACTOR);
  }

  /** Returns the harm of setting a correct cell of {@code column} to NULL. */
  public double getWeight(int column) {
    return weights[column];
  }

  /** Returns the harm that {@code repairs} do to one row if its old values are right. */
  public double computeLoss(List<CellRepair> repairs) {
    double loss = 0;
    for (CellRepair repair : repairs) {
      loss +=
          (repair.oldValue() == null ? 1 : weights[repair.column()])
              * (repair.newValue() == null ? 1 : FALSE_VALUE_LOSS_FACTOR);
    }
    return loss;
  }
}
