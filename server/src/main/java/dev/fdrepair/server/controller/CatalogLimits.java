package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.GrowthLimits;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.function.ToLongFunction;

/**
 * Bounds the catalog, of which a checkpoint makes several copies on the heap and which an empty
 * member fetches in one message, and the columns, for which every replica of a shard has objects.
 */
final class CatalogLimits {
  private static final long MIN_HEAP_BYTES = 128 << 20;
  private static final int TABLE_OVERHEAD_COLUMNS = 30;

  private CatalogLimits() {}

  /**
   * Whether {@code command} can be refused without blocking an operation or a way to free space.
   */
  static boolean isLimited(CatalogCommand.Builder command) {
    return command.hasCreateTable()
        || command.hasBeginLoad()
        || command.hasSetIndex()
        || command.getBackup().hasBeginRestore()
        || command.getBackup().hasAppendTableRecord()
        || addsHistory(command.build());
  }

  static GrowthLimits computeLimits(long nodeHeapBytes) {
    long heapBytes = Math.max(MIN_HEAP_BYTES, nodeHeapBytes);
    return GrowthLimits.newBuilder()
        .setMaxTableColumns(heapBytes / (32 << 10))
        .setMaxTotalColumns(heapBytes / (5 << 10))
        .setTableOverheadColumns(TABLE_OVERHEAD_COLUMNS)
        .setMaxDefinitionBytes(Math.min(heapBytes / 32, Transport.MAX_MESSAGE_BYTES / 8))
        .setMaxHistoryBytes(Math.min(heapBytes / 24, Transport.MAX_MESSAGE_BYTES / 4))
        .build();
  }

  /**
   * Throws if {@code command} has grown something beyond its limit. What is too large may shrink.
   */
  static void checkGrowth(Catalog before, Catalog after, CatalogCommand command) {
    GrowthLimits limits = command.getGrowthLimits();
    BeginLoadRequest load = command.getBeginLoad();
    if (load.getAddedColumnsCount() > 0) {
      TableRecord.Builder table = after.state().getTablesOrThrow(load.getTable()).toBuilder();
      table.getTableBuilder().getSchemaBuilder().addAllColumnNames(load.getAddedColumnsList());
      checkGrowth(
          before.withoutTable(load.getTable()),
          after.withTable(table.build()),
          command.toBuilder().clearBeginLoad().build());
    }
    after
        .state()
        .getTablesMap()
        .forEach((name, table) -> {
          if (!before.state().containsTables(name)) {
            checkLimit(
                "the table's column count",
                countColumns(table),
                limits.getMaxTableColumns(),
                "start the nodes with a larger --memory");
          }
        });
    checkLimit(
        "the column count of all tables, plus %d per table,"
            .formatted(limits.getTableOverheadColumns()),
        sumIfGrown(before, after, table -> countColumns(table) + limits.getTableOverheadColumns()),
        limits.getMaxTotalColumns(),
        "drop a table, or start the nodes with a larger --memory");
    checkLimit(
        "the byte count of the column names, index names and current rules of all tables",
        sumIfGrown(before, after, CatalogLimits::countDefinitionBytes),
        limits.getMaxDefinitionBytes(),
        "shorten them, or drop a table");
    if (addsHistory(command)
        && countHistoryBytes(after) > limits.getMaxHistoryBytes()
        && sumIfGrown(before, after, TableRecord::getSerializedSize) > 0) {
      long historyBytes = countArchivableBytes(after);
      if (historyBytes > limits.getMaxHistoryBytes()) {
        throw new FdRepairException(
            ErrorCode.OVERLOADED,
            "the controller holds %d bytes of passes and old rules that it has not archived, and the limit is %d"
                .formatted(historyBytes, limits.getMaxHistoryBytes()));
      }
    }
  }

  /**
   * Returns the sum over the tables of {@code after}, or 0 if {@code before} had at least as much.
   */
  private static long sumIfGrown(
      Catalog before, Catalog after, ToLongFunction<TableRecord> measure) {
    long sum = after.state().getTablesMap().values().stream().mapToLong(measure).sum();
    return sum > before.state().getTablesMap().values().stream().mapToLong(measure).sum() ? sum : 0;
  }

  /** Whether the passes that cannot be archived exceed the limit by themselves. */
  static boolean isRetainedHistoryFull(Catalog catalog, GrowthLimits limits) {
    long excessBytes = countHistoryBytes(catalog) - limits.getMaxHistoryBytes();
    return excessBytes > 0 && excessBytes > countArchivableBytes(catalog);
  }

  private static long countArchivableBytes(Catalog catalog) {
    return catalog.listTables().stream().mapToLong(PassArchiver::countArchivableBytes).sum();
  }

  private static long countHistoryBytes(Catalog catalog) {
    return catalog.state().getTablesMap().values().stream()
        .mapToLong(table -> table.getSerializedSize() - countDefinitionBytes(table))
        .sum();
  }

  private static boolean addsHistory(CatalogCommand command) {
    return command.hasSetRules()
        || command.hasStartScheduledPass()
        || command.getStartPass().hasRepair();
  }

  private static long countColumns(TableRecord table) {
    return table.getTable().getSchema().getColumnNamesCount();
  }

  private static long countDefinitionBytes(TableRecord table) {
    long rulesBytes =
        table.getRulesCount() == 0 ? 0 : table.getRulesList().getLast().getSerializedSize();
    return table.getTable().getSerializedSize() + rulesBytes;
  }

  private static void checkLimit(String subject, long value, long limit, String advice) {
    if (value > limit) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s would be %d, and the limit is %d; %s".formatted(subject, value, limit, advice));
    }
  }
}
