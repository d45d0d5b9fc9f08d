package dev.fdrepair.sql.statement;

import com.google.common.collect.Lists;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The statements that create, alter and drop tables and indexes. */
public final class SchemaStatements {
  /** The action ADD COLUMN. */
  public record NewColumn(String name, boolean ifNotExists) {}

  private SchemaStatements() {}

  public static Statement ofCreateTable(RelationName name, Schema schema, boolean ifNotExists) {
    return (session, _) -> {
      session.checkWriteAccess("CREATE TABLE", Role.ADMIN);
      AdminClient admin = session.getClient().getAdminClient();
      if (admin.findTable(name.getTableName()).isEmpty()) {
        session.clearTableCache();
        session
            .getTransaction()
            .submitOperation(() ->
                runChange(
                    () -> admin.createTable(name.getTableName(), schema),
                    ifNotExists ? ErrorCode.TABLE_EXISTS : null));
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
      Optional<TableDescriptor> table = admin.findTable(name.getTableName());
      if (table.isPresent()) {
        ErrorCode toleratedCode =
            ifExists && session.getTransaction().isSingleStatement()
                ? ErrorCode.TABLE_NOT_FOUND
                : null;
        submitChange(
            session,
            table.get(),
            bound -> runChange(() -> bound.dropTable(name.getTableName()), toleratedCode));
      } else if (!ifExists) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist", name.name());
      }
      return new Result.Completion("DROP TABLE");
    };
  }

  public static Statement ofAddColumns(RelationName table, List<NewColumn> columns) {
    return (session, _) -> {
      session.checkWriteAccess("ALTER TABLE", Role.ADMIN);
      TableDescriptor descriptor =
          session.getClient().getAdminClient().getTable(table.getTableName());
      List<String> names = new ArrayList<>(descriptor.getSchema().getColumnNamesList());
      List<String> addedNames = new ArrayList<>();
      for (NewColumn column : columns) {
        if (new ColumnMatcher(names).findMatches(column.name()).isEmpty()) {
          names.add(column.name());
          addedNames.add(column.name());
        } else if (!column.ifNotExists()) {
          throw new SqlException(
              SqlState.DUPLICATE_COLUMN,
              "column \"%s\" of relation \"%s\" already exists",
              column.name(),
              table.name());
        }
      }
      if (!addedNames.isEmpty()) {
        submitChange(
            session, descriptor, bound -> bound.addColumns(descriptor.getName(), addedNames));
      }
      return new Result.Completion("ALTER TABLE");
    };
  }

  /** A null {@code name} selects the default name. */
  public static Statement ofCreateIndex(
      RelationName table, String column, @Nullable String name, boolean ifNotExists) {
    return (session, _) -> {
      session.checkWriteAccess("CREATE INDEX", Role.ADMIN);
      AdminClient admin = session.getClient().getAdminClient();
      String tableName = table.getTableName();
      TableDescriptor descriptor = admin.getTable(tableName);
      Schema schema = Schemas.fromTable(descriptor);
      String columnName = schema.getColumnName(Columns.ofTable(schema).resolveColumn(column));
      if (name == null) {
        submitChange(session, descriptor, bound -> bound.createIndex(tableName, columnName));
      } else if (listIndexedTables(admin, name).isEmpty()) {
        submitChange(
            session,
            descriptor,
            bound ->
                runChange(
                    () -> bound.createIndexWithUnusedName(tableName, columnName, name),
                    ifNotExists ? ErrorCode.TABLE_EXISTS : null));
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
      List<TableDescriptor> tables = listIndexedTables(admin, name.getTableName());
      if (tables.size() > 1) {
        throw new SqlException(
            SqlState.DUPLICATE_TABLE,
            "the tables %s each have an index \"%s\"; drop one with AdminClient.dropIndex, which takes the table",
            Lists.transform(tables, TableDescriptor::getName),
            name.name());
      }
      Optional<TableDescriptor> table = tables.stream().findAny();
      if (table.isPresent()) {
        submitChange(
            session,
            table.get(),
            bound -> bound.dropIndex(table.get().getName(), name.getTableName()));
      } else if (!ifExists) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "index \"%s\" does not exist", name.name());
      }
      return new Result.Completion("DROP INDEX");
    };
  }

  private static List<TableDescriptor> listIndexedTables(AdminClient admin, String indexName) {
    return admin.listTables().stream().filter(table -> table.containsIndexes(indexName)).toList();
  }

  /** {@code change} receives a client that is bound to {@code table} as the transaction saw it. */
  private static void submitChange(
      Session session, TableDescriptor table, Consumer<AdminClient> change) {
    AdminClient admin = session.getClient().getAdminClient();
    session.clearTableCache();
    session
        .getTransaction()
        .submitOperation(
            table, expectedTable -> change.accept(admin.withExpectedTable(expectedTable)));
  }

  /** {@code toleratedCode} means that another session has made the change in the meantime. */
  private static void runChange(Runnable change, @Nullable ErrorCode toleratedCode) {
    try {
      change.run();
    } catch (FdRepairException failure) {
      if (failure.getCode() != toleratedCode) {
        throw failure;
      }
    }
  }
}
