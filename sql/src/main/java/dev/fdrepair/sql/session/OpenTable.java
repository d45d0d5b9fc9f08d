package dev.fdrepair.sql.session;

import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.sql.relation.Columns;
import java.util.Map;

/** A table's handle and its columns. */
public record OpenTable(Table table, Columns columns) {
  private static final long HANDLE_BYTES = 2 << 10;
  private static final long COLUMN_BYTES = 200;

  /** Identifies a schema, because a table's columns are only ever added. */
  public record SchemaId(long tableId, int columnCount) {}

  OpenTable(Table table) {
    this(table, Columns.ofTable(table.getSchema()));
  }

  public String getName() {
    return table.getDescriptor().getName();
  }

  public SchemaId getSchemaId() {
    return new SchemaId(getId(), columns.getFields().size());
  }

  long estimateHeapBytes() {
    return HANDLE_BYTES
        + COLUMN_BYTES * columns.getFields().size()
        + 3L * table.getDescriptor().getSerializedSize();
  }

  long getId() {
    return table.getDescriptor().getTableId();
  }

  /** Whether {@code current} describes the same table with the same columns. */
  boolean matchesDescriptor(TableDescriptor current) {
    return current.getTableId() == getId()
        && current.getSchema().equals(table.getDescriptor().getSchema());
  }

  /** Like {@link Table#getAll} for one key, but without pinning a version at the controller. */
  Map<Key, Row> fetchRow(Key key, String... columnNames) {
    return table.get(key, columnNames).map(row -> Map.of(key, row)).orElse(Map.of());
  }
}
