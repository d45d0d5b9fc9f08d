package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.statement.Assignments;
import dev.fdrepair.sql.statement.ChangeStatement;
import dev.fdrepair.sql.statement.InsertStatement;
import dev.fdrepair.sql.statement.ReturningStatement;
import dev.fdrepair.sql.statement.WriteStatement;
import dev.fdrepair.sql.statement.WriteTarget;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;

/** Reads INSERT, UPDATE and DELETE after their first word. */
record WriteParser(TokenReader reader, QueryParser queries) {
  Statement parseInsert() {
    reader.expect("into");
    RelationName name = reader.readRelationName();
    var target = new WriteTarget(name, reader.skip("as") ? reader.readIdentifier() : name.name());
    List<String> columnNames =
        reader.isAt("(") && !queries.isAtQuery(1) ? reader.readNameList() : List.of();
    QueryTree source =
        reader.skip("values")
            ? QueryTree.of(
                new QueryTree.Values(
                    reader.readElements(() ->
                        reader.readParenthesized(() -> reader.readElements(this::parseValue)))))
            : queries.parseQuery();
    return withReturning(
        new InsertStatement(
            target, columnNames, source, reader.skip("on", "conflict") ? parseOnConflict() : null));
  }

  Statement parseUpdate() {
    WriteTarget target = parseTarget();
    return withReturning(new ChangeStatement(target, parseAssignments(), queries.parseWhere()));
  }

  Statement parseDelete() {
    reader.expect("from");
    return withReturning(new ChangeStatement(parseTarget(), null, queries.parseWhere()));
  }

  private Statement withReturning(WriteStatement write) {
    return reader.skip("returning") ? new ReturningStatement(write, queries.parseItems()) : write;
  }

  private WriteTarget parseTarget() {
    reader.skip("only");
    RelationName name = reader.readRelationName();
    boolean hasAlias = reader.skip("as") || (reader.isAtIdentifier() && !reader.isAt("set"));
    return new WriteTarget(name, hasAlias ? reader.readIdentifier() : name.name());
  }

  private InsertStatement.OnConflict parseOnConflict() {
    List<String> keyNames = reader.isAt("(") ? reader.readNameList() : List.of();
    reader.expect("do");
    if (reader.skip("nothing")) {
      return new InsertStatement.OnConflict(keyNames, null, Expression.TRUE);
    }
    reader.expect("update");
    return new InsertStatement.OnConflict(keyNames, parseAssignments(), queries.parseWhere());
  }

  private Assignments parseAssignments() {
    reader.expect("set");
    List<String> columnNames = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    do {
      boolean isList = reader.isAt("(");
      columnNames.addAll(isList ? reader.readNameList() : List.of(reader.readIdentifier()));
      reader.expect("=");
      values.addAll(
          isList
              ? reader.readParenthesized(() -> reader.readElements(this::parseValue))
              : List.of(parseValue()));
      if (columnNames.size() != values.size()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
      }
    } while (reader.skip(","));
    return new Assignments(columnNames, values);
  }

  /** Every column's default is NULL. */
  private Expression parseValue() {
    return reader.skip("default") ? Expression.NULL : queries.getExpressions().parseExpression();
  }
}
