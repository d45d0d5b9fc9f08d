package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reads what operators combine: literals, names, calls, casts, CASE and subqueries. */
record OperandParser(TokenReader reader, ExpressionParser expressions, QueryParser queries) {
  /** The functions that are called without parentheses. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Token.splitWords(
          "current_user session_user current_role current_schema current_catalog current_date current_timestamp localtimestamp");

  private static final Set<String> BYTE_ORDER_COLLATIONS =
      Set.of("C", "POSIX", "default", "ucs_basic");
  private static final Set<String> INTERVAL_UNITS =
      Token.splitWords("year month day hour minute second");

  Expression parseOperand() {
    Expression value = parsePrimary();
    while (true) {
      if (reader.skip("::")) {
        value = TypeParser.parseCast(reader, value);
      } else if (reader.skip("[")) {
        value = Expression.call("[]", value, expressions.parseExpression());
        reader.expect("]");
      } else if (reader.skip(".")) {
        value = Expression.call("." + reader.readName(), value);
      } else if (reader.skip("collate")) {
        reader.skip("pg_catalog", ".");
        String collation = reader.readName();
        if (!BYTE_ORDER_COLLATIONS.contains(collation)) {
          throw SqlException.ofUnsupported(
              "the collation " + collation, "text has the order of \"C\"");
        }
      } else {
        return value;
      }
      reader.increaseDepth();
    }
  }

  /** Reads a subquery, an expression or a row, in parentheses. */
  Expression parseParenthesized() {
    if (queries.isAtQuery(1)) {
      return parseSubquery(Expression.Subquery.Kind.SCALAR);
    }
    reader.expect("(");
    List<Expression> elements = expressions.parseExpressions();
    reader.expect(")");
    return elements.size() == 1 ? elements.getFirst() : new Expression.Row(elements);
  }

  private Expression parseSubquery(Expression.Subquery.Kind kind) {
    return new Expression.Subquery(kind, reader.readParenthesized(queries::parseQuery));
  }

  private Expression parsePrimary() {
    Token token = reader.peekToken(0);
    return switch (token.kind()) {
      case STRING -> Expression.ofString(reader.readToken().text());
      case NUMBER -> new Expression.Literal(Datum.ofNumber(reader.readToken().text()));
      case PARAMETER -> new Expression.Parameter(reader.readParameter());
      case QUOTED_NAME -> parseNameOrCall();
      case WORD -> parseWord(token.text());
      case SYMBOL -> {
        if (!reader.isAt("(")) {
          throw reader.readToken().createSyntaxError();
        }
        yield parseParenthesized();
      }
    };
  }

  private Expression parseWord(String word) {
    if (reader.skipAnyOf("null", "true", "false")) {
      return word.equals("null")
          ? Expression.NULL
          : new Expression.Literal(Datum.ofBoolean(word.equals("true")));
    }
    if (reader.skip("case")) {
      return parseCase();
    }
    if (reader.skip("cast", "(")) {
      Expression operand = expressions.parseExpression();
      reader.expect("as");
      Expression cast = TypeParser.parseCast(reader, operand);
      reader.expect(")");
      return cast;
    }
    if (reader.isAt("exists", "(") || reader.isAt("array", "(")) {
      return parseSubquery(
          reader.readName().equals("exists")
              ? Expression.Subquery.Kind.EXISTS
              : Expression.Subquery.Kind.ARRAY);
    }
    if (reader.skip("array", "[")) {
      List<Expression> elements = reader.isAt("]") ? List.of() : expressions.parseExpressions();
      reader.expect("]");
      return new Expression.Call("array", elements);
    }
    if (KEYWORD_FUNCTIONS.contains(word) && !reader.isAt(word, "(")) {
      return Expression.call(reader.readName());
    }
    if (TypeParser.isAtTypedLiteral(reader)) {
      return parseTypedLiteral();
    }
    if (!reader.isAtIdentifier() && !reader.isAt("left", "(") && !reader.isAt("right", "(")) {
      throw reader.readToken().createSyntaxError();
    }
    return parseNameOrCall();
  }

  private Expression parseTypedLiteral() {
    Expression.Cast cast = TypeParser.parseCast(reader, Expression.NULL);
    String text =
        reader.tryReadText(Token.Kind.STRING).orElseThrow(reader::createUnexpectedTokenError);
    if (cast.type() == SqlType.INTERVAL && reader.peekToken(0).matchesAny(INTERVAL_UNITS)) {
      text += " " + reader.readName();
    }
    return new Expression.Cast(Expression.ofString(text), cast.type(), cast.modifiers());
  }

  /** The arguments are pairs of a condition and a result, and then the result of ELSE. */
  private Expression parseCase() {
    Expression subject = reader.isAt("when") ? null : expressions.parseExpression();
    List<Expression> arguments = new ArrayList<>();
    do {
      reader.expect("when");
      Expression condition = expressions.parseExpression();
      arguments.add(subject == null ? condition : Expression.call("=", subject, condition));
      reader.expect("then");
      arguments.add(expressions.parseExpression());
    } while (reader.isAt("when"));
    arguments.add(reader.skip("else") ? expressions.parseExpression() : Expression.NULL);
    reader.expect("end");
    return new Expression.Call("case", arguments);
  }

  private Expression parseNameOrCall() {
    List<String> qualifier = new ArrayList<>(0);
    String name = reader.readName();
    while (reader.skip(".")) {
      qualifier.add(name);
      if (reader.skip("*")) {
        return new Expression.Wildcard(qualifier);
      }
      name = reader.readName();
    }
    if (!reader.isAt("(")) {
      return new Expression.Name(qualifier, name);
    }
    if (!qualifier.equals(List.of("pg_catalog"))) {
      qualifier.add(name);
      name = String.join(".", qualifier);
    }
    return new CallParser(reader, expressions, queries).parseCall(name);
  }
}
