package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.statement.SchemaStatements;
import dev.fdrepair.sql.type.SqlException;
import java.util.List;

/**
 * Reads CREATE INDEX and DROP INDEX after their first two words. Every index is built concurrently.
 */
final class IndexParser {
  private IndexParser() {}

  static Statement parseCreate(TokenReader reader) {
    reader.skip("concurrently");
    boolean ifNotExists = reader.skip("if", "not", "exists");
    String name = !ifNotExists && reader.isAt("on") ? null : reader.readName();
    reader.expect("on");
    RelationName table = reader.readRelationName();
    if (reader.skip("using") && !reader.skipAnyOf("hash", "btree")) {
      throw reader.createUnexpectedTokenError();
    }
    List<String> columns = reader.readNameList();
    if (columns.size() > 1) {
      throw SqlException.ofUnsupported(
          "an index of several columns", "index the most selective one");
    }
    return SchemaStatements.ofCreateIndex(table, columns.getFirst(), name, ifNotExists);
  }

  static Statement parseDrop(TokenReader reader) {
    reader.skip("concurrently");
    boolean ifExists = reader.skip("if", "exists");
    RelationName name = reader.readRelationName();
    reader.skipAnyOf("cascade", "restrict");
    return SchemaStatements.ofDropIndex(name, ifExists);
  }
}
