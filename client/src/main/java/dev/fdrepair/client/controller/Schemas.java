package dev.fdrepair.client.controller;

import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.core.Schema;

/** Converts between {@link Schema} and its message. */
public final class Schemas {
  private Schemas() {}

  public static Schema fromTable(TableDescriptor table) {
    return fromMessage(table.getSchema());
  }

  public static Schema fromMessage(TableSchema schema) {
    return new Schema(
        schema.getColumnNamesList(), schema.getKeyColumnsList(), schema.getPartitionColumnsList());
  }

  public static TableSchema toMessage(Schema schema) {
    return TableSchema.newBuilder()
        .addAllColumnNames(schema.columnNames())
        .addAllKeyColumns(schema.keyColumns())
        .addAllPartitionColumns(schema.partitionColumns())
        .build();
  }
}
