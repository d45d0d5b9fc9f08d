package dev.fdrepair.repair.decision.cost;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.table.RowCells;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures the evidence that a row belongs to the same entity as the other rows of a group. An
 * <em>identifier</em> of a determinant is a column with about as many values as its key, so that
 * two entities seldom share a value. Thread-safe.
 */
final class KeyAgreement {
  /** The sample cannot measure a greater entropy, because it then has almost no repeated value. */
  private static final double MAX_ENTROPY = 9;

  /** A column that has this much less entropy than the key is a category. */
  private static final double MIN_CATEGORY_ENTROPY_GAP = 2.5;

  /** Agreement is a copy if the row's other entity has this many more identifiers. */
  private static final double MIN_COPY_IDENTIFIER_SURPLUS = 2;

  private final RuleIndex rules;
  private final ErrorModel errors;

  /** By determinant and column. */
  private final double[][] identifierWeights;

  /**
   * By determinant and dependent. If the dependent also determines the key, this counts it and the
   * identifiers that only it determines. Otherwise it is 0.
   */
  private final double[][] ownerIdentifierCounts;

  KeyAgreement(RuleIndex rules, ErrorModel errors) {
    this.rules = rules;
    this.errors = errors;
    identifierWeights = new double[rules.getDeterminantCount()][];
    Arrays.setAll(identifierWeights, this::computeIdentifierWeights);
    ownerIdentifierCounts = new double[rules.getDeterminantCount()][rules.getColumnCount()];
    for (int determinant = 0; determinant < rules.getDeterminantCount(); determinant++) {
      for (int dependent : rules.getDependents(determinant)) {
        ownerIdentifierCounts[determinant][dependent] =
            countOwnerIdentifiers(determinant, dependent);
      }
    }
  }

  /** Returns 1 for an identifier of {@code determinant}, 0 for a category, or a value between. */
  double getIdentifierWeight(int determinant, int column) {
    return identifierWeights[determinant][column];
  }

  /**
   * Returns the information of the dependents that {@code version} of {@code row} keeps and that
   * the rows of {@code group} have too, without {@code excludedRowCount} rows that are no
   * independent evidence.
   */
  double measureInformation(
      ViolatingRow row, RowCells version, Group group, long excludedRowCount) {
    return measureInformation(row, version, group, excludedRowCount, Double.POSITIVE_INFINITY);
  }

  /** Reads no further cell once the information has reached {@code limit}. */
  double measureInformation(
      ViolatingRow row, RowCells version, Group group, long excludedRowCount, double limit) {
    double information = 0;
    int determinant = group.getDeterminant();
    for (int column : rules.getDependents(determinant)) {
      long agreeingCount = countAgreeingRows(row, version, group, column) - excludedRowCount;
      if (agreeingCount > 0) {
        double agreeingShare =
            (double) agreeingCount / (group.countCells(column) - excludedRowCount);
        information +=
            Math.max(
                0,
                errors.getValueModel(column).getFrequencyCost(row.getValue(column))
                    + (agreeingShare == 1 ? 0 : StrictMath.log(agreeingShare)));
        if (information >= limit) {
          break;
        }
      }
    }
    return information;
  }

  /** Counts the identifiers that {@code candidate} keeps and that rows without its errors have. */
  double countAgreeingIdentifiers(Candidate candidate, Group group) {
    double count = 0;
    int determinant = group.getDeterminant();
    for (int column : rules.getDependents(determinant)) {
      double weight = identifierWeights[determinant][column];
      if (weight > 0
          && countAgreeingRows(candidate.getRow(), candidate, group, column)
              > candidate.getMaxCorrelatedRowCount()) {
        count += weight;
      }
    }
    return count;
  }

  /**
   * Returns the probability that the row's agreement with {@code group} is no copy. If the row
   * differs from the group in an equivalent key, it combines two entities, and belongs to the one
   * of which it has more identifiers.
   */
  double estimateIndependence(Candidate candidate, Group group) {
    double ownerCount = 0;
    List<Conflict> conflicts = candidate.getInitialConflicts();
    for (int index = 0; index < conflicts.size(); index++) {
      Conflict conflict = conflicts.get(index);
      if (conflict.group() == group && conflict.own().value() != null) {
        ownerCount =
            Math.max(ownerCount, ownerIdentifierCounts[group.getDeterminant()][conflict.column()]);
      }
    }
    return ownerCount <= MIN_COPY_IDENTIFIER_SURPLUS - 1
        ? 1
        : Math.clamp(
            countAgreeingIdentifiers(candidate, group) + MIN_COPY_IDENTIFIER_SURPLUS - ownerCount,
            0,
            1);
  }

  /** Returns 0 if the cell is NULL or rewritten, or if its agreement is no evidence. */
  private long countAgreeingRows(ViolatingRow row, RowCells version, Group group, int column) {
    int determinant = group.getDeterminant();
    Value value =
        rules.isImplied(determinant, column) ? null : row.getDependentValue(group, column);
    return value == null
            || !value.equals(version.getValue(column))
            || row.getTimeline().hasMoved(determinant, column)
        ? 0
        : group.countRows(column, value);
  }

  private double[] computeIdentifierWeights(int determinant) {
    double keyEntropy =
        Math.min(
            MAX_ENTROPY,
            Arrays.stream(rules.getKeyColumns(determinant)).mapToDouble(this::getEntropy).sum());
    return IntStream.range(0, rules.getColumnCount())
        .mapToDouble(column ->
            rules.getDeterminantsOf(column).length == 0
                ? 0
                : Math.clamp(
                    1 - (keyEntropy - getEntropy(column)) / MIN_CATEGORY_ENTROPY_GAP, 0, 1))
        .toArray();
  }

  private double countOwnerIdentifiers(int determinant, int dependent) {
    int[] keyColumns = rules.getKeyColumns(determinant);
    if (keyColumns.length > 1 || !rules.hasPath(dependent, keyColumns[0])) {
      return 0;
    }
    return identifierWeights[determinant][dependent]
        + IntStream.range(0, rules.getColumnCount())
            .filter(column -> column != keyColumns[0] && rules.hasPath(dependent, column))
            .filter(column -> !Ints.contains(rules.getDependents(determinant), column))
            .mapToDouble(column -> identifierWeights[determinant][column])
            .sum();
  }

  private double getEntropy(int column) {
    return errors.getValueModel(column).getEntropy();
  }
}
