package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Reads a function's arguments, and the clauses of an aggregate or a window function. */
record CallParser(TokenReader reader, ExpressionParser expressions, QueryParser queries) {
  /** Reads from the opening parenthesis that follows {@code name}. */
  Expression parseCall(String name) {
    reader.expect("(");
    Expression call =
        switch (name) {
          case "extract" -> parseExtract();
          case "position" -> parsePosition();
          case "substring" -> parseSubstring();
          case "trim" -> parseTrim();
          default -> null;
        };
    if (call == null) {
      return parseOrdinaryCall(name);
    }
    reader.expect(")");
    return call;
  }

  private Expression parseExtract() {
    Expression field = Expression.ofString(reader.readValue());
    reader.expect("from");
    return Expression.call("extract", field, expressions.parseExpression());
  }

  private Expression parsePosition() {
    Expression part = reader.readNested(expressions::parseArithmetic);
    reader.expect("in");
    return Expression.call("position", expressions.parseExpression(), part);
  }

  private Expression parseSubstring() {
    List<Expression> arguments = expressions.parseExpressions();
    if (reader.skip("from")) {
      arguments.add(expressions.parseExpression());
    } else if (reader.isAt("for")) {
      arguments.add(new Expression.Literal(Datum.ofNumber("1")));
    }
    if (reader.skip("for")) {
      arguments.add(expressions.parseExpression());
    }
    return new Expression.Call("substring", arguments);
  }

  private Expression parseTrim() {
    String name = "btrim";
    if (reader.skip("leading")) {
      name = "ltrim";
    } else if (reader.skip("trailing")) {
      name = "rtrim";
    } else {
      reader.skip("both");
    }
    List<Expression> arguments =
        reader.isAt("from") ? new ArrayList<>() : expressions.parseExpressions();
    if (reader.skip("from")) {
      arguments.addFirst(expressions.parseExpression());
    }
    return new Expression.Call(name, arguments);
  }

  private Expression parseOrdinaryCall(String name) {
    boolean isDistinct = !reader.skip("all") && reader.skip("distinct");
    List<Expression> arguments =
        reader.isAt(")") || (name.equals("count") && !isDistinct && reader.skip("*"))
            ? List.of()
            : expressions.parseExpressions();
    List<Expression.SortKey> order = queries.parseOrder();
    reader.expect(")");
    if (order.isEmpty() && reader.skip("within", "group")) {
      order = reader.readParenthesized(queries::parseOrder);
    }
    Expression filter = null;
    if (reader.skip("filter", "(", "where")) {
      filter = expressions.parseExpression();
      reader.expect(")");
    }
    Expression.Window window =
        reader.skip("over") ? reader.readParenthesized(this::parseWindow) : null;
    return new Expression.Call(
        name, arguments, new Expression.Modifiers(isDistinct, order, filter, window));
  }

  private Expression.Window parseWindow() {
    List<Expression> partition =
        reader.skip("partition", "by") ? expressions.parseExpressions() : List.of();
    List<Expression.SortKey> order = queries.parseOrder();
    String frame = "";
    if (reader.isAt("rows") || reader.isAt("range") || reader.isAt("groups")) {
      frame = reader.readName() + " ";
      if (reader.skip("between")) {
        frame += "between " + parseFrameBound() + " and ";
        reader.expect("and");
      }
      frame += parseFrameBound();
    }
    return new Expression.Window(partition, order, frame);
  }

  private String parseFrameBound() {
    if (reader.skip("current", "row")) {
      return "current row";
    }
    String distance =
        reader.skip("unbounded")
            ? "unbounded"
            : Long.toString(SqlType.parseBigint(reader.readValue()));
    if (reader.skip("preceding")) {
      return distance + " preceding";
    }
    reader.expect("following");
    return distance + " following";
  }
}
