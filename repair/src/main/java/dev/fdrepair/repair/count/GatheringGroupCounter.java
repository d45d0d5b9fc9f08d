package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.local.HeapRowBatch;
import dev.fdrepair.repair.table.CellChange;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A counter for small tables, in which every worker keeps a copy of every other worker's rows. */
final class GatheringGroupCounter implements GroupCounter {
  private static final RewriteCause REMOTE_CAUSE =
      new RewriteCause(0, 0, RewriteReason.VOTE, new Explanation("", List.of(), 0, List.of()));

  private final WorkingTable table;
  private final Exchange exchange;
  private final List<Determinant> determinants;
  private final List<WorkingTable> tables = new ArrayList<>();

  GatheringGroupCounter(WorkingTable table, Exchange exchange) {
    this.table = table;
    this.exchange = exchange;
    determinants = Determinant.listDeterminants(table.getRuleSet());
  }

  @Override
  public List<Determinant> getDeterminants() {
    return determinants;
  }

  @Override
  public Violations findViolations(Collection<Integer> columns, RowSelection selection) {
    return gatherTables().findViolations(exchange.getWorkerIndex(), columns, selection);
  }

  @Override
  public List<GroupSummary> lookUpGroups(List<GroupKey> keys) {
    ReferenceCounts counts = gatherTables();
    return keys.stream().map(counts::getSummary).toList();
  }

  @Override
  public List<GroupRows> findGroupRows(Collection<GroupKey> keys) {
    List<Grouping> groupings = determinants.stream().map(Determinant::grouping).toList();
    var writer = new MessageWriter();
    for (GroupKey key : keys) {
      writer.writeVarint(groupings.indexOf(key.grouping()));
      writer.writeList(key.values(), writer::writeValue);
    }
    Set<GroupKey> allKeys = new HashSet<>();
    for (MessageReader reader : broadcastMessage(writer)) {
      while (reader.hasRemaining()) {
        allKeys.add(
            new GroupKey(
                groupings.get(reader.readInt()), reader.readList(reader::readNonNullValue)));
      }
    }
    return gatherTables().findGroupRows(exchange.getWorkerIndex(), allKeys);
  }

  private ReferenceCounts gatherTables() {
    if (tables.isEmpty()) {
      for (MessageReader reader : broadcastMessage(encodeSnapshot())) {
        tables.add(tables.size() == exchange.getWorkerIndex() ? table : decodeSnapshot(reader));
      }
    }
    var writer = new MessageWriter();
    for (CellChange change : table.drainChanges()) {
      writer.writeVarint(change.row());
      writer.writeVarint(change.column());
      writer.writeValue(table.getValue(change.row(), change.column()));
    }
    List<MessageReader> readers = broadcastMessage(writer);
    for (int sender = 0; sender < readers.size(); sender++) {
      MessageReader reader = readers.get(sender);
      while (sender != exchange.getWorkerIndex() && reader.hasRemaining()) {
        tables
            .get(sender)
            .setValue(reader.readInt(), reader.readInt(), reader.readValue(), REMOTE_CAUSE);
      }
    }
    return new ReferenceCounts(tables);
  }

  private MessageWriter encodeSnapshot() {
    var writer = new MessageWriter();
    Snapshot snapshot = table.getSnapshot();
    for (int row = 0; row < snapshot.getRowLimit(); row++) {
      writer.writeBoolean(snapshot.isLive(row));
      for (int column = 0; column < table.getSchema().getColumnCount(); column++) {
        writer.writeValue(snapshot.getValue(row, column));
        writer.writeVarint(snapshot.getEditTimeMillis(row, column));
      }
    }
    return writer;
  }

  private WorkingTable decodeSnapshot(MessageReader reader) {
    int columnCount = table.getSchema().getColumnCount();
    List<@Nullable Value[]> rows = new ArrayList<>();
    List<long[]> editTimes = new ArrayList<>();
    var deletedRows = new BitSet();
    while (reader.hasRemaining()) {
      deletedRows.set(rows.size(), !reader.readBoolean());
      rows.add(new Value[columnCount]);
      editTimes.add(new long[columnCount]);
      for (int column = 0; column < columnCount; column++) {
        @Nullable Value[] cells = rows.getLast();
        cells[column] = reader.readValue();
        editTimes.getLast()[column] = reader.readVarint();
      }
    }
    var batch =
        HeapRowBatch.of(columnCount, rows)
            .withDeletedRows(deletedRows)
            .withEditTimes((row, column) -> editTimes.get(row)[column]);
    return new WorkingTable(table.getSchema(), table.getRuleSet(), List.of(batch));
  }

  private List<MessageReader> broadcastMessage(MessageWriter writer) {
    var outgoing = new byte[exchange.getWorkerCount()][];
    Arrays.fill(outgoing, writer.toByteArray());
    return Arrays.stream(exchange.exchangeAll(outgoing)).map(MessageReader::new).toList();
  }
}
