package dev.fdrepair.sql.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.relation.View;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.Identifiers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A row of pg_class: a table, a view or an index.
 *
 * @param keyColumns a table's primary key, or an index's columns in {@code table}
 * @param table the table of an index
 */
record CatalogRelation(
    long oid,
    RelationName name,
    Kind kind,
    List<Field> fields,
    List<Integer> keyColumns,
    @Nullable CatalogRelation table) {
  /** PostgreSQL's first object id for user objects. */
  private static final long FIRST_TABLE_OID = 16_384;

  private static final long FIRST_VIEW_OID = 16_000;

  /** Tables and their primary keys have the ids below this, and other indexes those above. */
  private static final int FIRST_INDEX_OID = 1 << 30;

  /** A primary key is also a constraint, with the same id. */
  enum Kind {
    TABLE,
    VIEW,
    PRIMARY_KEY,
    INDEX
  }

  static Map<Long, CatalogRelation> listRelations(FdRepairClient client) {
    Map<Long, CatalogRelation> relations = new LinkedHashMap<>();
    SystemRelation.ALL.forEach((name, relation) ->
        relations.put(relation.oid(), ofView(relation.oid(), name, relation.columns())));
    long viewOid = FIRST_VIEW_OID;
    for (View view : View.values()) {
      relations.put(
          viewOid,
          ofView(
              viewOid,
              view.getName(),
              view.openRelation(client, MemoryAccount.createUnlimited()).getColumns()));
      viewOid++;
    }
    for (TableDescriptor table : client.getAdminClient().listTables()) {
      addTable(table, relations);
    }
    return relations;
  }

  boolean isIndex() {
    return table != null;
  }

  CatalogRelation getTable() {
    return requireNonNull(table);
  }

  /** Whether the search path finds the relation without its schema. */
  boolean isVisible() {
    return name.schema().equals(RelationName.TABLE_SCHEMA)
        || name.schema().equals(Catalog.SYSTEM_SCHEMA);
  }

  String formatName() {
    return (isVisible() ? "" : name.schema() + ".") + Identifiers.quoteName(name.name());
  }

  /** Returns the names of an index's columns, in parentheses. */
  String formatColumns() {
    return fields.stream()
        .map(field -> Identifiers.quoteName(field.name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  String formatIndexDefinition() {
    return "CREATE %sINDEX %s ON %s.%s USING hash %s"
        .formatted(
            kind == Kind.PRIMARY_KEY ? "UNIQUE " : "",
            formatName(),
            name.schema(),
            getTable().formatName(),
            formatColumns());
  }

  private static CatalogRelation ofView(long oid, RelationName name, Columns columns) {
    return new CatalogRelation(oid, name, Kind.VIEW, columns.getFields(), List.of(), null);
  }

  private static void addTable(TableDescriptor descriptor, Map<Long, CatalogRelation> relations) {
    Columns columns = Columns.ofTable(Schemas.fromTable(descriptor));
    // The low 32 bits of a table id are a counter.
    long oid = FIRST_TABLE_OID + 2 * Integer.toUnsignedLong((int) descriptor.getTableId());
    var table =
        new CatalogRelation(
            oid,
            RelationName.ofTable(descriptor.getName()),
            Kind.TABLE,
            columns.getFields(),
            columns.getSchema().keyColumns(),
            null);
    relations.put(oid, table);
    relations.put(
        oid + 1,
        table.createIndex(
            oid + 1, descriptor.getName() + "_pkey", Kind.PRIMARY_KEY, table.keyColumns));
    new TreeMap<>(descriptor.getIndexesMap())
        .forEach((name, column) -> {
          long indexOid =
              (long) FIRST_INDEX_OID + Math.floorMod(Objects.hash(oid, name), FIRST_INDEX_OID / 2);
          while (relations.containsKey(indexOid)) {
            indexOid++;
          }
          relations.put(indexOid, table.createIndex(indexOid, name, Kind.INDEX, List.of(column)));
        });
  }

  private CatalogRelation createIndex(
      long indexOid, String indexName, Kind indexKind, List<Integer> columns) {
    return new CatalogRelation(
        indexOid,
        RelationName.ofTable(indexName),
        indexKind,
        Lists.transform(columns, fields::get),
        columns,
        this);
  }
}
