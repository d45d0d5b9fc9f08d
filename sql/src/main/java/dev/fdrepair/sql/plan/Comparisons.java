package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Binds comparisons. Every cell is text, so unlike PostgreSQL this compares text with a number, a
 * date, a boolean or a UUID: as such a value, to which any other text is like NULL.
 *
 * @param looksUpKeys whether a key column equals only the text that INSERT would store for a
 *     constant. That misses 017 for 17, so no negation may use the result.
 */
record Comparisons(Casts casts, boolean looksUpKeys) {
  static final Set<String> OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=");

  Comparisons(Casts casts) {
    this(casts, false);
  }

  /** Uses only {@link Operator#IN}, {@link Operator#LESS} and {@link Operator#NOT}. */
  Term bindComparison(String operator, Term left, Term right) {
    return switch (operator) {
      case "=" ->
          left instanceof Term.Constant
              ? bindMembership(right, List.of(left))
              : bindMembership(left, List.of(right));
      case "<>" -> negate(bindComparison("=", left, right));
      case "<" -> Operator.LESS.apply(SqlType.BOOLEAN, unifyOperands("<", left, right));
      case ">" -> bindComparison("<", right, left);
      case "<=" -> negate(bindComparison("<", right, left));
      default -> negate(bindComparison("<", left, right));
    };
  }

  /** Members that are compared as different types form separate lists. */
  Term bindMembership(Term subject, List<Term> members) {
    Map<Term, List<Term>> operandsBySubject = new LinkedHashMap<>();
    for (Term member : members) {
      List<Term> pair = unifyOperands("=", subject, member);
      operandsBySubject
          .computeIfAbsent(pair.getFirst(), key -> Lists.newArrayList(key))
          .add(pair.getLast());
    }
    return combine(
        Operator.OR,
        operandsBySubject.values().stream()
            .<Term>map(operands ->
                // The engine joins by = alone.
                (operands.size() == 2 && !(operands.getLast() instanceof Term.Constant)
                        ? Operator.of("($0 = $1)")
                        : Operator.IN)
                    .apply(SqlType.BOOLEAN, operands))
            .toList());
  }

  static Term negate(Term condition) {
    return Operator.NOT.apply(SqlType.BOOLEAN, condition);
  }

  /** Applies {@link Operator#AND} or {@link Operator#OR} to any number of conditions. */
  static Term combine(Operator junction, List<Term> conditions) {
    return switch (conditions.size()) {
      case 0 -> junction.equals(Operator.AND) ? Term.Constant.TRUE : Term.Constant.FALSE;
      case 1 -> conditions.getFirst();
      default -> junction.apply(SqlType.BOOLEAN, conditions);
    };
  }

  static List<Term> splitConjuncts(Term condition) {
    if (condition instanceof Term.Call call && call.operator().equals(Operator.AND)) {
      return call.operands().stream().flatMap(operand -> splitConjuncts(operand).stream()).toList();
    }
    return condition.equals(Term.Constant.TRUE) ? List.of() : List.of(condition);
  }

  /** Returns both operands in types that the engine compares as PostgreSQL would. */
  List<Term> unifyOperands(String operator, Term left, Term right) {
    if (isText(right) && !isText(left)) {
      return unifyOperands(mirrorOperator(operator), right, left).reversed();
    }
    SqlType type = right.type();
    if (left.type().isString() && type.isString() && !(isText(left) && type == SqlType.UUID)) {
      return List.of(
          left.type() == SqlType.UNKNOWN ? castLike(left, right) : left,
          type == SqlType.UNKNOWN ? castLike(right, left) : right);
    }
    if (!isText(left)) {
      return casts.unifyTypes(List.of(left, right));
    }
    if (looksUpKeys && isKeyLookup(left, right)) {
      // The spellings 17.0 and 017 could be on any shard.
      return List.of(left, casts.cast(right, SqlType.TEXT));
    }
    if (type.isInteger() || type == SqlType.NUMERIC) {
      return right instanceof Term.Constant constant && exceedsNumericScale(constant)
          ? List.of(
              TextConversions.COMPARE_NUMBER.apply(
                  SqlType.INTEGER, left, casts.cast(constant, SqlType.TEXT)),
              new Term.Constant("0", SqlType.INTEGER))
          : List.of(
              TextConversions.tryParseNumeric(left, operator), casts.cast(right, SqlType.NUMERIC));
    }
    if (!TextConversions.hasParser(type) || type == SqlType.TIME || type == SqlType.INTERVAL) {
      return casts.unifyTypes(List.of(left, right));
    }
    SqlType common = type == SqlType.DATE ? SqlType.TIMESTAMP : type;
    return List.of(
        TextConversions.tryParseText(left, common, casts.getTimeZone()), casts.cast(right, common));
  }

  /** A timestamp or a boolean has no spelling that most files share. */
  private static boolean isKeyLookup(Term text, Term value) {
    SqlType type = value.type();
    return text instanceof Term.Column column
        && column.source() instanceof ScanSource scan
        && scan.isKeyColumn(column.index())
        && value instanceof Term.Constant
        && type != SqlType.TIMESTAMP
        && type != SqlType.TIMESTAMPTZ
        && type != SqlType.BOOLEAN;
  }

  private static boolean exceedsNumericScale(Term.Constant constant) {
    String text = constant.text();
    return text != null
        && constant.type() == SqlType.NUMERIC
        && new BigDecimal(text).scale() > EngineSql.NUMERIC_SCALE;
  }

  private static String mirrorOperator(String operator) {
    return switch (operator) {
      case "<", "<=" -> operator.replace('<', '>');
      case ">", ">=" -> operator.replace('>', '<');
      default -> operator;
    };
  }

  private Term castLike(Term term, Term other) {
    SqlType type = other.type();
    return casts.cast(term, type == SqlType.REGPROC || type == SqlType.UUID ? type : SqlType.TEXT);
  }

  private static boolean isText(Term term) {
    return term.type().isString() && term.type() != SqlType.UNKNOWN && term.type() != SqlType.UUID;
  }
}
