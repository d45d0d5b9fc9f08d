package dev.fdrepair.server.sql.statement;

import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.sql.relation.Columns;
import dev.fdrepair.server.sql.relation.RelationName;
import dev.fdrepair.server.sql.session.Result;
import dev.fdrepair.server.sql.session.Session;
import dev.fdrepair.server.sql.session.Statement;
import dev.fdrepair.server.sql.type.SqlException;
import dev.fdrepair.server.sql.type.SqlState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The statements that create and drop tables and indexes. */
public final class SchemaStatements {
  private SchemaStatements() {}

  public static Statement ofCreateTable(RelationName name, Schema schema, boolean ifNotExists) {
    return (session, _) -> {
      session.checkWriteAccess("CREATE TABLE", Role.ADMIN);
      AdminClient admin = session.getClient().getAdminClient();
      if (admin.findTable(name.getTableName()).isEmpty()) {
        submitChange(
            session,
            () -> admin.createTable(name.getTableName(), schema),
            ifNotExists ? ErrorCode.TABLE_EXISTS : null);
      } else if (!ifNotExists) {
        throw new SqlException(
            SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name.name());
      }
      return new Result.Completion("CREATE TABLE");
    };
  }

  public static Statement ofDropTable(RelationName name, boolean ifExists) {
    return (session, _) -> {
      session.checkWriteAccess("DROP TABLE", Role.ADMIN);
      AdminClient admin = session.getClient().getAdminClient();
      if (admin.findTable(name.getTableName()).isPresent()) {
        submitChange(
            session,
            () -> admin.dropTable(name.getTableName()),
            ifExists ? ErrorCode.TABLE_NOT_FOUND : null);
      } else if (!ifExists) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist", name.name());
      }
      return new Result.Completion("DROP TABLE");
    };
  }

  /** A null {@code name} selects the default name. */
  public static Statement ofCreateIndex(
      RelationName table, String column, @Nullable String name, boolean ifNotExists) {
    return (session, _) -> {
      session.checkWriteAccess("CREATE INDEX", Role.ADMIN);
      AdminClient admin = session.getClient().getAdminClient();
      String tableName = table.getTableName();
      Schema schema = Schemas.fromTable(admin.getTable(tableName));
      String columnName = schema.getColumnName(Columns.ofTable(schema).resolveColumn(column));
      if (name == null) {
        submitChange(session, () -> admin.createIndex(tableName, columnName), null);
      } else if (findIndexedTable(admin, name).isEmpty()) {
        submitChange(session, () -> admin.createIndex(tableName, columnName, name), null);
      } else if (!ifNotExists) {
        throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
      }
      return new Result.Completion("CREATE INDEX");
    };
  }

  public static Statement ofDropIndex(RelationName name, boolean ifExists) {
    return (session, _) -> {
      session.checkWriteAccess("DROP INDEX", Role.ADMIN);
      AdminClient admin = session.getClient().getAdminClient();
      Optional<String> table = findIndexedTable(admin, name.getTableName());
      if (table.isPresent()) {
        submitChange(session, () -> admin.dropIndex(table.get(), name.getTableName()), null);
      } else if (!ifExists) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "index \"%s\" does not exist", name.name());
      }
      return new Result.Completion("DROP INDEX");
    };
  }

  private static Optional<String> findIndexedTable(AdminClient admin, String indexName) {
    return admin.listTables().stream()
        .filter(table -> table.containsIndexes(indexName))
        .map(TableDescriptor::getName)
        .findFirst();
  }

  /** {@code toleratedCode} means that another session has made the change in the meantime. */
  private static void submitChange(
      Session session, Runnable change, @Nullable ErrorCode toleratedCode) {
    session.clearTableCache();
    session
        .getTransaction()
        .submitOperation(() -> {
          try {
            change.run();
          } catch (FdRepairException failure) {
            if (failure.getCode() != toleratedCode) {
              throw failure;
            }
          }
        });
  }
}
