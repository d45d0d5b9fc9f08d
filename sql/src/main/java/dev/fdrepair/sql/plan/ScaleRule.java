package dev.fdrepair.sql.plan;

import java.util.List;

/**
 * How PostgreSQL derives the scale of an operator's numeric result from that of its operands.
 *
 * @param firstOperand the index of the first operand that takes part
 * @param operandEnd the index after the last one, or a greater one
 */
record ScaleRule(Kind kind, int firstOperand, int operandEnd) {
  static final ScaleRule NONE = ofAllOperands(Kind.NONE);
  static final ScaleRule SELECTION = ofAllOperands(Kind.SELECTION);

  enum Kind {
    /** The scale of a row is unknown, unless all rows have the same. */
    NONE,
    /** The operator returns its numeric operands, or their elements, without examining them. */
    SELECTION,
    /** A selection by the other operands. */
    CASE,
    /** A selection of the first operand that is not NULL. */
    COALESCE,
    /** The result is the first operand that equals it, as for {@code greatest}. */
    EXTREMUM,
    /** The greatest scale of the operands, as for {@code +}. */
    MAXIMUM,
    PRODUCT,
    /** The greatest scale of the aggregated rows. */
    SUM,
    /** The last operand is the scale. */
    ROUNDING,
    /** The operand is a user's text of the number. */
    PARSED_TEXT,
    /** The operand is the text that PostgreSQL prints for the result. */
    EXACT_TEXT
  }

  static ScaleRule ofAllOperands(Kind kind) {
    return new ScaleRule(kind, 0, Integer.MAX_VALUE);
  }

  boolean isSelection() {
    return kind == Kind.SELECTION || kind == Kind.CASE || kind == Kind.COALESCE;
  }

  /** Whether the operand at {@code index} of {@code operands} determines the scale. */
  boolean usesOperand(List<Term> operands, int index) {
    return index >= firstOperand && index < operandEnd && operands.get(index).isNumeric();
  }

  Scale computeScale(List<Term> operands) {
    List<Term> numerics =
        operands.subList(firstOperand, Math.min(operandEnd, operands.size())).stream()
            .filter(Term::isNumeric)
            .toList();
    return isSelection() || kind == Kind.EXTREMUM
        ? Scale.ofAlternatives(numerics)
        : numerics.stream()
            .map(Term::scale)
            .reduce(Scale.ZERO, kind == Kind.PRODUCT ? Scale::addDigits : Scale::selectMaximum);
  }
}
