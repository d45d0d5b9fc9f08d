package dev.fdrepair.client.load;

import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.client.load.proto.SourceDescription;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The target and the options of a bulk load. Column names match ignoring letter case.
 *
 * @param keyColumns the primary key of a new table; for an existing table, its key or empty
 * @param partitionColumns the key columns that select the shard, or empty for the whole key
 * @param ifNewerColumn a row replaces a stored row only if this timestamp or number is greater
 */
public record LoadRequest(
    String table,
    List<String> keyColumns,
    List<String> partitionColumns,
    OnDuplicate onDuplicate,
    Optional<String> ifNewerColumn) {
  public LoadRequest {
    if (onDuplicate == OnDuplicate.NEWEST && ifNewerColumn.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "--on-duplicate newest needs --if-newer COLUMN to compare the rows");
    }
  }

  /** Returns a plain upsert that refuses duplicate keys. */
  public static LoadRequest of(
      String table, List<String> keyColumns, List<String> partitionColumns) {
    return new LoadRequest(
        table, keyColumns, partitionColumns, OnDuplicate.ERROR, Optional.empty());
  }

  /**
   * Returns this request with {@code ifNewerColumn}, which also selects among rows with one key.
   */
  public LoadRequest withIfNewerColumn(String column) {
    return new LoadRequest(
        table, keyColumns, partitionColumns, OnDuplicate.NEWEST, Optional.of(column));
  }

  /** Returns the schema of the table that this request creates from {@code columnNames}. */
  public Schema createSchema(List<String> columnNames) {
    if (keyColumns.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.TABLE_NOT_FOUND,
          "the table \"" + table + "\" does not exist; pass --key to create it");
    }
    List<Integer> key = ColumnNames.resolveColumns(columnNames, keyColumns, "--key");
    return new Schema(
        columnNames,
        key,
        partitionColumns.isEmpty()
            ? key
            : ColumnNames.resolveColumns(columnNames, partitionColumns, "--partition-by"));
  }

  /** Checks this request and the source's {@code header} against the table's {@code schema}. */
  LoadPlan.Builder createPlan(Schema schema, SourceDescription header) {
    checkColumns(schema, "--key", keyColumns, schema.keyColumns());
    checkColumns(schema, "--partition-by", partitionColumns, schema.partitionColumns());
    List<Integer> columns =
        ColumnNames.resolveColumns(
            schema.columnNames(), header.getColumnNamesList(), header.getLocation());
    LoadPlan.Builder plan =
        LoadPlan.newBuilder()
            .setSchema(Schemas.toMessage(schema))
            .addAllColumns(columns)
            .setOnDuplicate(onDuplicate);
    List<Integer> requiredColumns = new ArrayList<>(schema.keyColumns());
    ifNewerColumn.ifPresent(name -> {
      plan.setIfNewerColumn(
          ColumnNames.resolveColumns(schema.columnNames(), List.of(name), "--if-newer").getFirst());
      requiredColumns.add(plan.getIfNewerColumn());
    });
    for (int column : requiredColumns) {
      if (!columns.contains(column)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "%s: the %s column \"%s\" is missing"
                .formatted(
                    header.getLocation(),
                    schema.isKeyColumn(column) ? "key" : "--if-newer",
                    schema.getColumnName(column)));
      }
    }
    return plan;
  }

  private void checkColumns(
      Schema schema, String option, List<String> names, List<Integer> expectedColumns) {
    if (!names.isEmpty()
        && !ColumnNames.resolveColumns(schema.columnNames(), names, option)
            .equals(expectedColumns)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "%s is %s, but the table \"%s\" was created with %s"
              .formatted(
                  option,
                  names,
                  table,
                  expectedColumns.stream().map(schema::getColumnName).toList()));
    }
  }
}
