package dev.fdrepair.sql.plan;

import dev.fdrepair.sql.engine.EngineSql;
import java.util.List;

/**
 * The number of fraction digits with which the values of a numeric term are printed at least.
 *
 * @param isVariable whether PostgreSQL's number differs between rows or array elements. {@link
 *     NumericText} then derives it, and {@code digitCount} serves only to print a result for which
 *     that fails.
 */
record Scale(int digitCount, boolean isVariable) {
  static final Scale ZERO = ofFixed(0);

  Scale {
    digitCount = Math.clamp(digitCount, 0, EngineSql.NUMERIC_SCALE);
  }

  static Scale ofFixed(int digitCount) {
    return new Scale(digitCount, false);
  }

  /** Returns the scale of a term whose value is that of one of {@code alternatives}. */
  static Scale ofAlternatives(List<? extends Term> alternatives) {
    return alternatives.stream()
        .filter(term -> !(term instanceof Term.Constant constant && constant.text() == null))
        .map(Term::scale)
        .reduce((first, second) -> {
          Scale maximum = first.selectMaximum(second);
          return first.equals(second) ? maximum : maximum.toVariable();
        })
        .orElse(ZERO);
  }

  Scale selectMaximum(Scale other) {
    return new Scale(Math.max(digitCount, other.digitCount), isVariable || other.isVariable);
  }

  Scale addDigits(Scale other) {
    return new Scale(digitCount + other.digitCount, isVariable || other.isVariable);
  }

  Scale toVariable() {
    return new Scale(digitCount, true);
  }
}
