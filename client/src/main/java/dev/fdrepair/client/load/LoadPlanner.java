package dev.fdrepair.client.load;

import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.proto.FeedSettings;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Checks a request and its input against the table, and maps the input's columns to the table's.
 */
record LoadPlanner(LoadRequest request) {
  /**
   * Returns those of {@code sourceNames} that are loaded. The column of a delete condition is
   * loaded only if it is one of {@code tableNames}.
   */
  List<String> selectColumns(List<String> sourceNames, List<String> tableNames) {
    var sourceMatcher = new ColumnMatcher(sourceNames);
    var tableMatcher = new ColumnMatcher(tableNames);
    Set<Integer> skippedIndexes = new HashSet<>();
    for (String name : request.settings().getIgnoredColumnsList()) {
      skippedIndexes.addAll(sourceMatcher.findMatches(name));
    }
    for (FeedSettings.DeleteCondition condition : request.settings().getDeleteConditionsList()) {
      int index = ColumnNames.resolveColumn(sourceNames, condition.getColumn(), "--delete-if");
      if (tableMatcher.findMatches(sourceNames.get(index)).isEmpty()) {
        skippedIndexes.add(index);
      }
    }
    return IntStream.range(0, sourceNames.size())
        .filter(index -> !skippedIndexes.contains(index))
        .mapToObj(sourceNames::get)
        .toList();
  }

  /** Returns the columns that the load appends to {@code table}. */
  List<String> listAddedColumns(TableDescriptor table, InputLayout input) {
    List<String> tableNames = table.getSchema().getColumnNamesList();
    if (!request.settings().getAddsColumns()) {
      return List.of();
    }
    List<String> names =
        ColumnNames.appendMissingNames(
            tableNames, selectColumns(input.getColumnNames(), tableNames));
    return names.subList(tableNames.size(), names.size());
  }

  LoadPlan.Builder createPlan(Schema schema, InputLayout input) {
    checkColumns(schema, "--key", request.keyColumns(), schema.keyColumns());
    checkColumns(schema, "--partition-by", request.partitionColumns(), schema.partitionColumns());
    List<String> loadedNames = selectColumns(input.getColumnNames(), schema.columnNames());
    LoadPlan.Builder plan =
        LoadPlan.newBuilder()
            .setSchema(Schemas.toMessage(schema))
            .addAllColumns(resolveLoadedColumns(schema, loadedNames, input))
            .addAllSourceColumnNames(input.getColumnNames())
            .setSettings(request.settings())
            .setOnDuplicate(request.onDuplicate());
    Map<String, Integer> cellsByName = new HashMap<>();
    loadedNames.forEach(name -> cellsByName.put(name, cellsByName.size()));
    input.getColumnNames().forEach(name -> plan.addSourceCells(cellsByName.getOrDefault(name, -1)));
    input.addFiles(plan);
    List<Integer> requiredColumns = new ArrayList<>(schema.keyColumns());
    request
        .ifNewerColumn()
        .ifPresent(name -> {
          plan.setIfNewerColumn(
              ColumnNames.resolveColumn(schema.columnNames(), name, "--if-newer"));
          requiredColumns.add(plan.getIfNewerColumn());
        });
    for (int column : requiredColumns) {
      if (!plan.getColumnsList().contains(column)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "%s: the %s column \"%s\" is missing"
                .formatted(
                    input.describeHeader(),
                    schema.isKeyColumn(column) ? "key" : "--if-newer",
                    schema.getColumnName(column)));
      }
    }
    return plan;
  }

  private static List<Integer> resolveLoadedColumns(
      Schema schema, List<String> names, InputLayout input) {
    var matcher = new ColumnMatcher(schema.columnNames());
    for (String name : names) {
      if (matcher.findMatches(name).isEmpty()) {
        throw new FdRepairException(
            ErrorCode.UNKNOWN_COLUMN,
            "%s: unknown column \"%s\"; the nearest name is \"%s\"; if it is a new column, pass --add-columns or --ignore-columns"
                .formatted(input.describeHeader(name), name, matcher.findNearestName(name)));
      }
    }
    return ColumnNames.resolveColumns(schema.columnNames(), names, input.describeHeader());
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
                  request.table(),
                  expectedColumns.stream().map(schema::getColumnName).toList()));
    }
  }
}
