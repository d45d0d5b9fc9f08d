package dev.fdrepair.sql.catalog;

import com.google.common.collect.Lists;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.relation.View;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table or a view as psql lists it.
 *
 * @param keyNames empty for a view
 */
record CatalogEntry(long oid, RelationName name, List<Field> fields, List<String> keyNames) {
  /** PostgreSQL's first object id for user objects. The views have smaller ones. */
  private static final long FIRST_TABLE_OID = 16_384;

  /** Returns the entries in order of schema and name. */
  static List<CatalogEntry> listEntries(FdRepairClient client) {
    List<CatalogEntry> entries = new ArrayList<>();
    for (View view : View.values()) {
      entries.add(
          new CatalogEntry(
              entries.size() + 1L,
              view.getName(),
              view.openRelation(client, MemoryAccount.createUnlimited()).getColumns().getFields(),
              List.of()));
    }
    for (TableDescriptor table : client.getAdminClient().listTables()) {
      Columns columns = Columns.ofTable(Schemas.fromTable(table));
      entries.add(
          new CatalogEntry(
              // An oid has 32 bits, and the low bits of a table id are unique.
              FIRST_TABLE_OID + Integer.toUnsignedLong((int) table.getTableId()),
              RelationName.ofTable(table.getName()),
              columns.getFields(),
              columns.getSchema().getKeyNames()));
    }
    return entries;
  }

  boolean isTable() {
    return !keyNames.isEmpty();
  }

  /** Returns the entry's {@code pg_class.relkind}. */
  String getKind() {
    return isTable() ? "r" : "v";
  }

  List<List<@Nullable Value>> formatListing() {
    return List.of(
        SqlType.formatRow(
            name.schema(), name.name(), isTable() ? "table" : "view", Role.ADMIN.getUserName()));
  }

  List<List<@Nullable Value>> formatIdentity() {
    return List.of(SqlType.formatRow(oid, name.schema(), name.name()));
  }

  /** A permanent relation without checks, rules, triggers, row security or partitions. */
  List<List<@Nullable Value>> formatProperties() {
    return List.of(
        SqlType.formatRow(
            0, getKind(), isTable(), false, false, false, false, false, false, "", 0, "", "p", "d",
            null));
  }

  List<List<@Nullable Value>> formatColumns() {
    return Lists.transform(
        fields,
        field ->
            SqlType.formatRow(
                field.name(),
                field.type().getSqlName(),
                null,
                keyNames.contains(field.name()),
                null,
                "",
                ""));
  }

  List<List<@Nullable Value>> formatPrimaryKey() {
    String columns = "(" + String.join(", ", keyNames) + ")";
    return List.of(
        SqlType.formatRow(
            name.name() + "_pkey",
            true,
            true,
            false,
            true,
            " USING hash " + columns,
            "PRIMARY KEY " + columns,
            "p",
            false,
            false,
            false,
            0,
            false));
  }
}
