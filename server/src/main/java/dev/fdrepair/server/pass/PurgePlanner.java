package dev.fdrepair.server.pass;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.CellVersion;
import dev.fdrepair.client.table.proto.CellVersions;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.PassRedactor;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.operation.StagingAttempt;
import dev.fdrepair.server.shard.proto.PurgedRow;
import dev.fdrepair.server.shard.proto.SplitRequest;
import dev.fdrepair.server.shard.review.PurgeFilter;
import dev.fdrepair.storage.directory.Messages;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values that only a purged row has, which the shards redact in the votes and decisions
 * of other rows, and removes them from the controller's records. The table's lock keeps passes from
 * logging further ones.
 */
public record PurgePlanner(Controller controller, FdRepairClient client) {
  private record ColumnValue(int column, String value) {}

  public SplitRequest createRequest(StagingAttempt attempt) {
    OperationRecord purge = attempt.operation();
    Table table = client.openTable(purge.getTable().getName());
    var key = new Key(Lists.transform(purge.getPurgedKeyList(), Messages::decodeValue));
    Set<String> uniqueValues = new TreeSet<>();
    for (ColumnValue cell : collectValues(attempt, table, key)) {
      attempt.cancellation().throwIfCancelled();
      if (!table.getSchema().isKeyColumn(cell.column()) && isUnique(table, key, cell)) {
        uniqueValues.add(cell.value());
      }
    }
    new PassRedactor(uniqueValues).redactTable(controller, purge, attempt.cancellation());
    PurgedRow.Builder row = PurgedRow.newBuilder().addAllKey(purge.getPurgedKeyList());
    uniqueValues.forEach(value -> row.addUniqueValueHashes(PurgeFilter.hashValue(Value.of(value))));
    return SplitRequest.newBuilder().setPurge(row).build();
  }

  /** A row that has already been deleted has values only in its logs and in snapshots. */
  private static Set<ColumnValue> collectValues(StagingAttempt attempt, Table table, Key key) {
    Set<ColumnValue> cells = new LinkedHashSet<>();
    table.get(key).ifPresent(row -> addRow(cells, row));
    List<CellVersions> histories =
        table.getReviewReader().readRowHistory(key, List.of()).getCellsList();
    for (int column = 0; column < histories.size(); column++) {
      for (CellVersion version : Iterables.skip(histories.get(column).getVersionsList(), 1)) {
        addCell(cells, column, version.hasValue() ? Value.of(version.getValue()) : null);
      }
    }
    for (var rewrites : table.getRewriteLog().findRewritesByPass(key)) {
      for (RewriteEntry entry : rewrites.entries()) {
        addCell(cells, entry.column(), entry.oldValue());
        addCell(cells, entry.column(), entry.newValue());
      }
    }
    for (Pass pass : attempt.table().getPassesList()) {
      if (pass.getSnapshotRetained()) {
        try (TableView snapshot = table.openBeforePass(pass.getNumber())) {
          snapshot.get(key).ifPresent(row -> addRow(cells, row));
        }
      }
    }
    return cells;
  }

  private static void addRow(Set<ColumnValue> cells, Row row) {
    for (int column = 0; column < row.values().size(); column++) {
      addCell(cells, column, row.values().get(column));
    }
  }

  private static void addCell(Set<ColumnValue> cells, int column, @Nullable Value value) {
    if (value != null) {
      cells.add(new ColumnValue(column, value.toString()));
    }
  }

  private static boolean isUnique(Table table, Key key, ColumnValue cell) {
    Schema schema = table.getSchema();
    Scan scan =
        Scan.ALL
            .withColumns(schema.getKeyNames())
            .withFilter(Filter.equalTo(schema.getColumnName(cell.column()), cell.value()))
            .withLimit(2);
    return table.scan(scan).toList().stream().allMatch(row -> row.values().equals(key.values()));
  }
}
