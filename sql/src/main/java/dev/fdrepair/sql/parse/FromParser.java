package dev.fdrepair.sql.parse;

import com.google.common.base.Ascii;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the items of FROM. */
record FromParser(TokenReader reader, QueryParser queries) {
  QueryTree.From parseList() {
    QueryTree.From from = parseJoins();
    while (reader.skip(",")) {
      reader.increaseDepth();
      from =
          new QueryTree.Join(
              QueryTree.Join.Kind.INNER, from, parseJoins(), Expression.TRUE, List.of());
    }
    return from;
  }

  QueryTree.TableReference parseTable() {
    reader.skip("only");
    String schema = reader.peekToken(1).matches(".") ? reader.readName() : null;
    reader.skip(".");
    String name = schema == null ? reader.readIdentifier() : reader.readName();
    if (schema == null) {
      queries.recordTableReference(name);
    }
    return new QueryTree.TableReference(schema, name, parseAlias(name));
  }

  private QueryTree.From parseJoins() {
    QueryTree.From from = parseItem();
    while (true) {
      if (reader.skip("cross", "join")) {
        from =
            new QueryTree.Join(
                QueryTree.Join.Kind.INNER, from, parseItem(), Expression.TRUE, List.of());
      } else {
        QueryTree.Join.Kind kind = parseJoinKind();
        if (kind == null) {
          return from;
        }
        QueryTree.From right = parseItem();
        if (reader.skip("using")) {
          from = new QueryTree.Join(kind, from, right, Expression.TRUE, reader.readNameList());
        } else {
          reader.expect("on");
          from =
              new QueryTree.Join(
                  kind, from, right, queries.getExpressions().parseExpression(), List.of());
        }
      }
      reader.increaseDepth();
    }
  }

  private QueryTree.Join.@Nullable Kind parseJoinKind() {
    for (QueryTree.Join.Kind kind : QueryTree.Join.Kind.values()) {
      if (reader.skip(Ascii.toLowerCase(kind.name()))) {
        reader.skip("outer");
        reader.expect("join");
        return kind;
      }
    }
    return reader.skip("join") ? QueryTree.Join.Kind.INNER : null;
  }

  private QueryTree.From parseItem() {
    boolean isLateral = reader.skip("lateral");
    if (reader.isAt("(")) {
      return queries.isAtQuery(1)
          ? new QueryTree.DerivedTable(
              reader.readParenthesized(queries::parseQuery), isLateral, parseAlias(""))
          : reader.readParenthesized(this::parseJoins);
    }
    if (!reader.peekToken(reader.peekToken(1).matches(".") ? 3 : 1).matches("(")) {
      return parseTable();
    }
    if (!(queries.getExpressions().parseArithmetic() instanceof Expression.Call call)) {
      throw reader.createUnexpectedTokenError();
    }
    return new QueryTree.FunctionTable(
        call, reader.skip("with", "ordinality"), parseAlias(call.name()));
  }

  /** SET follows the table of an UPDATE. */
  private QueryTree.Alias parseAlias(String defaultName) {
    if (!reader.skip("as") && (!reader.isAtIdentifier() || reader.isAt("set"))) {
      return new QueryTree.Alias(defaultName, List.of());
    }
    return new QueryTree.Alias(
        reader.readIdentifier(), reader.isAt("(") ? reader.readNameList() : List.of());
  }
}
