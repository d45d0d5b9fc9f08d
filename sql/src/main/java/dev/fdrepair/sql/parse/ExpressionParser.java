package dev.fdrepair.sql.parse;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Reads the operators of an expression, with PostgreSQL's precedence. */
final class ExpressionParser {
  static final Set<String> COMPARISONS = Token.splitWords("= <> != < <= > >=");

  /** The left-associative symbols, from the lowest precedence to the highest. */
  private static final List<Set<String>> SYMBOLS_BY_LEVEL =
      List.of(
          Token.splitWords("|| ~ ~* !~ !~* ~~ ~~* !~~ !~~* & | # -> ->> @> <@ &&"),
          Token.splitWords("+ -"),
          Token.splitWords("* / %"),
          Token.splitWords("^"));

  private static final int MAX_ROW_LENGTH = 16;

  private final TokenReader reader;
  private final QueryParser queries;
  private final OperandParser operands;

  ExpressionParser(TokenReader reader, QueryParser queries) {
    this.reader = reader;
    this.queries = queries;
    this.operands = new OperandParser(reader, this, queries);
  }

  Expression parseExpression() {
    return reader.readNested(
        () -> parseJunction("or", () -> parseJunction("and", this::parseNegation)));
  }

  List<Expression> parseExpressions() {
    return reader.readElements(this::parseExpression);
  }

  /** Reads an expression that ends before a keyword operator, such as IN or AND. */
  Expression parseArithmetic() {
    return parseLevel(0);
  }

  private Expression parseJunction(String keyword, Supplier<Expression> operandParser) {
    Expression first = operandParser.get();
    if (!reader.isAt(keyword)) {
      return first;
    }
    List<Expression> terms = Lists.newArrayList(first);
    while (reader.skip(keyword)) {
      terms.add(reader.readNested(operandParser));
    }
    return new Expression.Call(keyword, terms);
  }

  private Expression parseNegation() {
    return reader.skip("not") ? negate(reader.readNested(this::parseNegation)) : parseTests();
  }

  private Expression parseTests() {
    Expression value = parseComparison();
    while (reader.isAt("is") || reader.isAt("isnull") || reader.isAt("notnull")) {
      reader.increaseDepth();
      String keyword = reader.readName();
      boolean isNegated = keyword.equals("is") ? reader.skip("not") : keyword.equals("notnull");
      Expression test = keyword.equals("is") ? parseTest(value) : Expression.call("is null", value);
      value = isNegated ? negate(test) : test;
    }
    return value;
  }

  private Expression parseTest(Expression value) {
    if (reader.skipAnyOf("null", "unknown")) {
      return Expression.call("is null", value);
    }
    if (reader.skip("distinct", "from")) {
      return Expression.call("is distinct from", value, parseComparison());
    }
    if (reader.skip("true")) {
      return Expression.call("is true", value);
    }
    reader.expect("false");
    return Expression.call("is true", negate(value));
  }

  private Expression parseComparison() {
    Expression left = parsePredicate();
    if (!reader.peekToken(0).matchesAny(COMPARISONS)) {
      return left;
    }
    String operator = reader.readToken().text();
    return parseRightSide(operator.equals("!=") ? "<>" : operator, left, this::parsePredicate);
  }

  private Expression parseRightSide(
      String operator, Expression left, Supplier<Expression> operandParser) {
    if (!reader.isAt("any", "(") && !reader.isAt("some", "(") && !reader.isAt("all", "(")) {
      return applyOperator(operator, left, operandParser.get());
    }
    boolean isAll = reader.readName().equals("all");
    return new Expression.Quantified(operator, isAll, left, operands.parseParenthesized());
  }

  private Expression parsePredicate() {
    Expression value = parseArithmetic();
    boolean isNegated = reader.skip("not");
    Expression predicate;
    if (reader.skip("between")) {
      Expression lowerBound = parseArithmetic();
      reader.expect("and");
      predicate =
          Expression.call(
              "and",
              applyOperator(">=", value, lowerBound),
              applyOperator("<=", value, parseArithmetic()));
    } else if (reader.skip("in")) {
      predicate = parseMembership(value);
    } else if (reader.isAt("like") || reader.isAt("ilike")) {
      String operator = (isNegated ? "!" : "") + (reader.readName().equals("like") ? "~~" : "~~*");
      return parseRightSide(operator, value, this::parsePattern);
    } else if (isNegated) {
      throw reader.createUnexpectedTokenError();
    } else {
      return value;
    }
    return isNegated ? negate(predicate) : predicate;
  }

  private Expression parsePattern() {
    Expression pattern = parseArithmetic();
    return reader.skip("escape")
        ? Expression.call("like_escape", pattern, parseArithmetic())
        : pattern;
  }

  private Expression parseMembership(Expression value) {
    if (queries.isAtQuery(1)) {
      return new Expression.Quantified("=", false, value, operands.parseParenthesized());
    }
    List<Expression> members = reader.readParenthesized(this::parseExpressions);
    if (value instanceof Expression.Row) {
      return new Expression.Call(
          "or", List.copyOf(Lists.transform(members, row -> applyOperator("=", value, row))));
    }
    members.addFirst(value);
    return new Expression.Call("in", members);
  }

  private Expression parseLevel(int level) {
    if (level == SYMBOLS_BY_LEVEL.size()) {
      return parseTimeZone();
    }
    Expression left = parseLevel(level + 1);
    while (true) {
      String operator;
      if (reader.peekToken(0).matchesAny(SYMBOLS_BY_LEVEL.get(level))) {
        operator = reader.readToken().text();
      } else if (level == 0 && reader.skip("operator", "(")) {
        reader.skip("pg_catalog", ".");
        operator = reader.readToken().text();
        reader.expect(")");
      } else {
        return left;
      }
      reader.increaseDepth();
      left = parseRightSide(operator, left, () -> parseLevel(level + 1));
    }
  }

  private Expression parseTimeZone() {
    Expression value = parseSigned();
    while (reader.skip("at", "time", "zone")) {
      reader.increaseDepth();
      value = Expression.call("timezone", parseSigned(), value);
    }
    return value;
  }

  private Expression parseSigned() {
    if (reader.isAt("-") || reader.isAt("+")) {
      String sign = reader.readToken().text();
      return Expression.call(sign, reader.readNested(this::parseSigned));
    }
    return operands.parseOperand();
  }

  private static Expression negate(Expression condition) {
    return Expression.call("not", condition);
  }

  /** Expands a comparison of two rows. */
  private Expression applyOperator(String operator, Expression left, Expression right) {
    if (!(left instanceof Expression.Row(List<Expression> lefts))
        || !(right instanceof Expression.Row(List<Expression> rights))
        || !COMPARISONS.contains(operator)) {
      return Expression.call(operator, left, right);
    }
    if (lefts.size() != rights.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    RowLimits.checkLimit("the number of entries in a row expression", lefts.size(), MAX_ROW_LENGTH);
    Expression result = Expression.call(operator, lefts.getLast(), rights.getLast());
    for (int index = lefts.size() - 2; index >= 0; index--) {
      Expression rest =
          Expression.call("and", Expression.call("=", lefts.get(index), rights.get(index)), result);
      result =
          switch (operator) {
            case "=" -> rest;
            case "<>" ->
                Expression.call(
                    "or", Expression.call(operator, lefts.get(index), rights.get(index)), result);
            default ->
                Expression.call(
                    "or",
                    Expression.call(
                        operator.replace("=", ""),
                        Expression.call(Expression.REPEATED_ROW_ENTRY, lefts.get(index)),
                        Expression.call(Expression.REPEATED_ROW_ENTRY, rights.get(index))),
                    rest);
          };
    }
    return result;
  }
}
