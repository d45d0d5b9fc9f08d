package dev.fdrepair.bench.timeline;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Strings;
import dev.fdrepair.bench.quality.LabelledTable;
import dev.fdrepair.bench.quality.ObservedRewrite;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.workload.timeline.Event.RowUpdate;
import dev.fdrepair.workload.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A new table on a cluster, used through the Java client. Passes have the default options. */
final class ClusterTarget implements ReplayTarget {
  private final FdRepairClient client;
  private final String tableName;
  private final Table clusterTable;
  private final Duration maxPause;
  private long lastWriteSeconds;

  /** Each interval between two events of the timeline is shortened to at most {@code maxPause}. */
  ClusterTarget(FdRepairClient client, String tableName, Timeline timeline, Duration maxPause) {
    this.client = client;
    this.tableName = tableName;
    this.maxPause = maxPause;
    clusterTable =
        client.openTable(client.getAdminClient().createTable(tableName, timeline.schema()));
    client.getAdminClient().setRules(tableName, timeline.rulesText());
  }

  @Override
  public void writeRow(long timeSeconds, RowUpdate update) {
    Duration interval = Duration.ofSeconds(timeSeconds - lastWriteSeconds);
    pauseFor(interval.compareTo(maxPause) < 0 ? interval : maxPause);
    lastWriteSeconds = timeSeconds;
    Mutation mutation = Mutation.put(Key.of(Integer.toString(update.rowId())));
    Schema schema = clusterTable.getSchema();
    for (var cell : update.valuesByColumn().entrySet()) {
      if (!schema.isKeyColumn(cell.getKey())) {
        mutation =
            mutation.set(schema.getColumnName(cell.getKey()), Strings.emptyToNull(cell.getValue()));
      }
    }
    clusterTable.write(mutation);
  }

  @Override
  public void loadRows(List<RowUpdate> updates) {
    pauseFor(maxPause);
    client
        .getLoader()
        .loadRows(
            LoadRequest.of(tableName, List.of(), List.of()),
            new UpdateSource(clusterTable.getSchema(), updates),
            _ -> {});
  }

  /** Throws ABORTED if the pass aborts. */
  @Override
  public List<ObservedRewrite> runPass(LabelledTable table) {
    PassClient passes = client.getPassClient();
    Pass pass = passes.repairTable(tableName, PassOptions.getDefaultInstance());
    if (pass.getState() != Pass.State.COMMITTED) {
      throw new FdRepairException(
          ErrorCode.ABORTED, "pass " + pass.getNumber() + " aborted: " + pass.getAbortReason());
    }
    List<ObservedRewrite> rewrites = new ArrayList<>();
    for (int shard = 0; shard < clusterTable.getShardCount(); shard++) {
      for (RewriteEntry entry : clusterTable.getRewriteLog().readShard(pass, shard)) {
        rewrites.add(convertEntry(entry));
      }
    }
    return rewrites;
  }

  /**
   * Also checks that the cluster's rows equal {@code table}, from which the scores are computed.
   */
  @Override
  public long countViolations(LabelledTable table) {
    int rowCount = 0;
    try (RowCursor cursor = clusterTable.scan(Scan.ALL)) {
      for (Row row : cursor) {
        List<String> cells = row.values().stream().map(cell -> Objects.toString(cell, "")).toList();
        List<String> expected = table.getStoredRow(Integer.parseInt(cells.getFirst()));
        checkState(cells.equals(expected), "expected the row %s, but read %s", expected, cells);
        rowCount++;
      }
    }
    checkState(
        rowCount == table.getRowCount(),
        "expected %s rows, but read %s",
        table.getRowCount(),
        rowCount);
    return client.getPassClient().verifyTable(tableName, 0, _ -> {}).getViolations();
  }

  private void pauseFor(Duration duration) {
    if (duration.isPositive()) {
      client.getEnvironment().scheduler().sleep(duration);
    }
  }

  private static ObservedRewrite convertEntry(RewriteEntry entry) {
    return new ObservedRewrite(
        Integer.parseInt(entry.key().values().getFirst().toString()),
        entry.column(),
        Objects.toString(entry.newValue(), ""),
        entry.ruleIndex(),
        entry.reason().getLabel(),
        Hashes.combineHashes(entry.pass(), entry.decisionId()),
        entry.confidence());
  }

  private record UpdateSource(Schema schema, List<RowUpdate> updates) implements RowSource {
    @Override
    public List<String> getColumnNames() {
      return updates.getFirst().valuesByColumn().keySet().stream()
          .map(schema::getColumnName)
          .toList();
    }

    @Override
    public int getSplitCount() {
      return 1;
    }

    @Override
    public void readSplit(int split, RowSink sink) {
      var row = new RowBuilder(getColumnNames().size());
      for (int index = 0; index < updates.size(); index++) {
        for (String value : updates.get(index).valuesByColumn().values()) {
          row.addCell(Value.ofNullable(Strings.emptyToNull(value)));
        }
        row.emitRow(sink, index);
      }
    }
  }
}
