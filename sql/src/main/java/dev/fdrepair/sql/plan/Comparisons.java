package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Binds comparisons. Every cell is text, so unlike PostgreSQL this compares text with a number or a
 * date: as such a value, to which any other text is like NULL.
 */
record Comparisons(Casts casts) {
  static final Set<String> OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=");

  /** Uses only {@link Operator#IN}, {@link Operator#LESS} and {@link Operator#NOT}. */
  Term bindComparison(String operator, Term left, Term right) {
    return switch (operator) {
      case "=" ->
          left instanceof Term.Constant
              ? bindMembership(right, List.of(left))
              : bindMembership(left, List.of(right));
      case "<>" -> negate(bindComparison("=", left, right));
      case "<" -> Operator.LESS.apply(SqlType.BOOLEAN, unifyOperands(left, right, false));
      case ">" -> bindComparison("<", right, left);
      case "<=" -> negate(bindComparison("<", right, left));
      default -> negate(bindComparison("<", left, right));
    };
  }

  /** Members that are compared as different types form separate lists. */
  Term bindMembership(Term subject, List<Term> members) {
    Map<Term, List<Term>> operandsBySubject = new LinkedHashMap<>();
    for (Term member : members) {
      List<Term> pair = unifyOperands(subject, member, true);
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
  List<Term> unifyOperands(Term left, Term right, boolean isEquality) {
    if (isText(right) && !left.type().isString()) {
      return unifyOperands(right, left, isEquality).reversed();
    }
    SqlType type = right.type();
    if (left.type().isString() && type.isString()) {
      return List.of(
          left.type() == SqlType.UNKNOWN ? castLike(left, right) : left,
          type == SqlType.UNKNOWN ? castLike(right, left) : right);
    }
    if (!isText(left)) {
      return casts.unifyTypes(List.of(left, right));
    }
    boolean isKey =
        left instanceof Term.Column column
            && column.source() instanceof ScanSource scan
            && scan.isKeyColumn(column.index());
    if (right instanceof Term.Constant && (type == SqlType.BOOLEAN || (isKey && isEquality))) {
      // Names the key that INSERT would store, because 17.0 or 017 could be on any shard.
      return List.of(left, casts.cast(right, SqlType.TEXT));
    }
    if (type.isNumber()) {
      SqlType common =
          type == SqlType.REAL || type == SqlType.DOUBLE ? SqlType.DOUBLE : SqlType.NUMERIC;
      return List.of(
          (common == SqlType.DOUBLE ? Operator.TRY_DOUBLE : Operator.TRY_NUMERIC)
              .apply(common, left),
          casts.cast(right, common));
    }
    if (type.getCategory() == SqlType.Category.DATE) {
      SqlType common = type == SqlType.DATE ? SqlType.TIMESTAMP : type;
      return List.of(
          Operator.of("TRY_CAST($0 AS " + EngineSql.formatType(common) + ")").apply(common, left),
          casts.cast(right, common));
    }
    return casts.unifyTypes(List.of(left, right));
  }

  private Term castLike(Term term, Term other) {
    return casts.cast(term, other.type() == SqlType.REGPROC ? SqlType.REGPROC : SqlType.TEXT);
  }

  private static boolean isText(Term term) {
    return term.type().isString() && term.type() != SqlType.UNKNOWN;
  }
}
