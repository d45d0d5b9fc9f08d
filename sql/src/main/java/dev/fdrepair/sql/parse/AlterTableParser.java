package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.statement.SchemaStatements;
import dev.fdrepair.sql.statement.SchemaStatements.NewColumn;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads ALTER TABLE, whose only action is ADD COLUMN. */
final class AlterTableParser {
  private AlterTableParser() {}

  static Statement parseAlter(TokenReader reader) {
    checkSupported(reader.skip("table"));
    reader.skip("only");
    RelationName table = reader.readRelationName();
    List<NewColumn> columns = new ArrayList<>();
    do {
      checkSupported(
          reader.skip("add")
              && Stream.of("constraint", "primary", "unique", "check", "foreign")
                  .noneMatch(reader::isAt));
      reader.skip("column");
      boolean ifNotExists = reader.skip("if", "not", "exists");
      String name = reader.readName();
      CreateTableParser.readTextType(reader, name);
      reader.skip("null");
      checkSupported(reader.isAtEnd() || reader.isAt(","));
      columns.add(new NewColumn(name, ifNotExists));
    } while (reader.skip(","));
    return SchemaStatements.ofAddColumns(table, columns);
  }

  private static void checkSupported(boolean isSupported) {
    if (!isSupported) {
      throw SqlException.ofUnsupported(
          "this ALTER statement",
          "use ALTER TABLE name ADD COLUMN name text, without a default or a constraint");
    }
  }
}
