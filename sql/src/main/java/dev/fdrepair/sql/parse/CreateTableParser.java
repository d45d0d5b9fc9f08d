package dev.fdrepair.sql.parse;

import dev.fdrepair.core.Schema;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.statement.SchemaStatements;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reads one CREATE TABLE. It refuses every type and constraint that the table would not enforce.
 */
final class CreateTableParser {
  private final TokenReader reader;
  private final Set<String> columnNames = new LinkedHashSet<>();
  private final List<String> notNullNames = new ArrayList<>();
  private List<String> keyNames = List.of();

  CreateTableParser(TokenReader reader) {
    this.reader = reader;
  }

  Statement parseCreate() {
    reader.expect("table");
    boolean ifNotExists = reader.skip("if", "not", "exists");
    RelationName name = reader.readRelationName();
    reader.readList(this::readElement);
    List<String> partitionNames =
        reader.skip("partition", "by", "hash") ? reader.readNameList() : List.of();
    if (keyNames.isEmpty()) {
      throw SqlException.ofUnsupported("a table without a PRIMARY KEY");
    }
    if (!keyNames.containsAll(notNullNames)) {
      throw SqlException.ofUnsupported(
          "NOT NULL outside the primary key", "a repair can set such a cell to NULL");
    }
    return SchemaStatements.ofCreateTable(
        name, Schema.of(List.copyOf(columnNames), keyNames, partitionNames), ifNotExists);
  }

  private void readElement() {
    if (reader.skip("primary", "key")) {
      setKey(reader.readNameList());
    } else if (Stream.of("constraint", "unique", "check", "foreign", "like")
        .anyMatch(reader::isAt)) {
      throw reader.createUnexpectedTokenError();
    } else {
      readColumn();
    }
  }

  private void readColumn() {
    String name = reader.readName();
    if (!columnNames.add(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once", name);
    }
    readTextType(reader, name);
    while (!reader.isAt(",") && !reader.isAt(")")) {
      if (reader.skip("primary", "key")) {
        setKey(List.of(name));
      } else if (reader.skip("not", "null")) {
        notNullNames.add(name);
      } else {
        reader.expect("null");
      }
    }
  }

  /** Reads the type of the column {@code name}. */
  static void readTextType(TokenReader reader, String name) {
    boolean isText = reader.skipAnyOf("text", "varchar") || reader.skip("character", "varying");
    if (!isText || reader.isAt("(")) {
      throw SqlException.ofUnsupported(
          "the type of column \"" + name + "\"", "every column has the type text");
    }
  }

  private void setKey(List<String> names) {
    if (!keyNames.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "multiple primary keys are not allowed");
    }
    keyNames = names;
  }
}
