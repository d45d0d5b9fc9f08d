package dev.fdrepair.sql.plan;

import com.google.common.base.Ascii;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses the dates for which a function of the engine differs from PostgreSQL's. The engine
 * computes with an infinity as with a number, and numbers the years BC in several ways.
 */
final class DateRanges {
  private static final Pattern YEAR_FIELD = Pattern.compile("(y|isoy|dec|c|mil(len|s?$)|j).*");
  private static final Pattern CENTURY_FIELD = Pattern.compile("(dec|c|mil(len|s?$)).*");

  /** The engine accepts these words for any pattern. */
  private static final Operator REFUSE_SPECIAL_WORD =
      Operator.of(
          """
          CASE WHEN regexp_matches($0, '^\\s*(-?infinity|epoch)', 'i') THEN fdrepair_call('raise', \
          'INVALID_DATETIME_FORMAT', 'the value "' || $0 || '" does not match the date pattern') ELSE $0 END\
          """);

  private DateRanges() {}

  /** Replaces those of the operands of {@code function} that need a check. */
  static void guardOperands(String function, List<Term> operands) {
    if (function.equals("to_date") || (function.equals("to_timestamp") && operands.size() == 2)) {
      operands.set(0, REFUSE_SPECIAL_WORD.apply(SqlType.TEXT, operands.getFirst()));
    }
    String field =
        !operands.isEmpty() && operands.getFirst() instanceof Term.Constant constant
            ? Ascii.toLowerCase(String.valueOf(constant.text()))
            : "century";
    String condition =
        switch (function) {
          case "-" -> isDate(operands.getLast()) ? "NOT isfinite($0)" : null;
          case "age" -> "NOT $0 BETWEEN '0001-01-01' AND '294246-12-31'";
          case "extract", "date_part" -> {
            if (field.equals("epoch")) {
              yield "NOT isfinite($0)";
            }
            yield YEAR_FIELD.matcher(field).matches()
                ? "NOT $0 BETWEEN '0001-01-01' AND '294246-12-31'"
                : null;
          }
          case "to_char" -> "$0 BETWEEN '5000-01-01 (BC)' AND '0001-12-31 (BC) 23:59:59.999999'";
          case "date_trunc" ->
              CENTURY_FIELD.matcher(field).matches()
                  ? "$0 BETWEEN '5000-01-01 (BC)' AND '0002-01-01'"
                  : null;
          default -> null;
        };
    if (condition != null) {
      operands.replaceAll(
          operand -> isDate(operand) ? guardOperand(function, condition, operand) : operand);
    }
  }

  private static boolean isDate(Term term) {
    return term.type().getCategory() == SqlType.Category.DATE;
  }

  private static Term guardOperand(String function, String condition, Term operand) {
    String error =
        "fdrepair_call('raise', 'FEATURE_NOT_SUPPORTED', 'the function or operator %s is not supported for the date ' || $0)"
            .formatted(function);
    return Operator.of(
            "CASE WHEN %s THEN %s ELSE $0 END"
                .formatted(condition, EngineSql.formatCast(error, operand.type())))
        .apply(operand.type(), operand);
  }
}
