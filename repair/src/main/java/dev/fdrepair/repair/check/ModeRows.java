package dev.fdrepair.repair.check;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Samples of the rows that hold the first and the second value of one {@link SuspectGroup}. */
record ModeRows(List<Row> firstRows, List<Row> secondRows) {
  private static final int SAMPLE_SIZE = 8;
  private static final ModeRows EMPTY = new ModeRows(List.of(), List.of());
  private static final Comparator<Row> ROW_ORDER = Comparator.comparingLong(Row::primaryKeyHash);
  private static final Reduction<ModeRows> UNION =
      new Reduction<>(
          new RecordCodec<>(ModeRows::writeTo, ModeRows::readFrom), ModeRows::mergeSamples);

  /**
   * One sampled row.
   *
   * @param hadOtherValue whether its dependent cell formerly held the group's other value
   * @param cellHashes a hash of each cell, by column
   * @param nameColumns the columns whose cell starts with a letter
   */
  record Row(
      long primaryKeyHash, boolean hadOtherValue, List<Integer> cellHashes, BitSet nameColumns) {}

  /**
   * Returns the rows of the groups that this worker owns, by {@link SuspectGroup#encodeId}. It
   * scans the determinant columns once per element of {@code samples}, and takes one round.
   * Collective.
   *
   * @param samples non-empty lists of groups, each of one rule; equal on all workers
   */
  static Map<Value, ModeRows> collectAtOwners(
      WorkerContext context, WorkingTable table, Collection<List<SuspectGroup>> samples) {
    List<Integer> batchIndexes =
        IntStream.range(0, table.getSnapshot().getBatchCount()).boxed().toList();
    Map<Value, ModeRows> rowsById = new HashMap<>();
    for (List<SuspectGroup> sample : samples) {
      for (Map<SuspectGroup, ModeRows> batchRows :
          context
              .scheduler()
              .mapInParallel(batchIndexes, batchIndex -> scanBatch(table, sample, batchIndex))) {
        batchRows.forEach(
            (group, rows) -> rowsById.merge(group.encodeId(), rows, ModeRows::mergeSamples));
      }
    }
    return UNION.reduceAtOwners(context.exchange(), rowsById);
  }

  Iterable<Row> getAllRows() {
    return Iterables.concat(firstRows, secondRows);
  }

  static boolean isUniform(Iterable<Row> rows, List<Integer> columns) {
    return Streams.stream(rows)
            .map(row -> columns.stream().map(row.cellHashes()::get).toList())
            .distinct()
            .count()
        <= 1;
  }

  private static Map<SuspectGroup, ModeRows> scanBatch(
      WorkingTable table, List<SuspectGroup> sample, int batchIndex) {
    Snapshot snapshot = table.getSnapshot();
    Rule rule = table.getRuleSet().rules().get(sample.getFirst().ruleIndex());
    Map<List<Value>, SuspectGroup> groupsByKey = Maps.uniqueIndex(sample, SuspectGroup::key);
    Map<SuspectGroup, ModeRows> rowsByGroup = new HashMap<>();
    ApplicableRows.findRows(
            snapshot.getBatch(batchIndex), table.getRuleSet(), restrictToKeys(rule, sample))
        .stream()
        .map(batchRow -> snapshot.getFirstRow(batchIndex) + batchRow)
        .forEach(row -> {
          SuspectGroup group = groupsByKey.get(table.getKey(row, rule.determinant(), List.of()));
          if (group != null) {
            ModeRows rows = rowsByGroup.getOrDefault(group, EMPTY);
            rowsByGroup.put(group, rows.offerRow(table, rule.dependent(), group, row));
          }
        });
    return rowsByGroup;
  }

  /** With a composite determinant, the result also covers other combinations of the key values. */
  private static Rule restrictToKeys(Rule rule, List<SuspectGroup> sample) {
    List<ColumnPredicate> conditions = new ArrayList<>(rule.conditions());
    for (int i = 0; i < rule.determinant().size(); i++) {
      int keyIndex = i;
      conditions.add(
          new ColumnPredicate(
              rule.determinant().get(i),
              ColumnPredicate.Operator.IN,
              sample.stream().map(group -> group.key().get(keyIndex)).toList()));
    }
    return new Rule(rule.index(), rule.determinant(), rule.dependent(), conditions, rule.text());
  }

  private ModeRows offerRow(WorkingTable table, int dependent, SuspectGroup group, int row) {
    Value value = table.getValue(row, dependent);
    boolean isFirst = group.first().value().equals(value);
    if (!isFirst && !group.second().value().equals(value)) {
      return this;
    }
    List<Row> rows = isFirst ? firstRows : secondRows;
    long primaryKeyHash = table.hashPrimaryKey(row);
    if (rows.size() == SAMPLE_SIZE && primaryKeyHash > rows.getLast().primaryKeyHash) {
      return this;
    }
    Value otherValue = (isFirst ? group.second() : group.first()).value();
    boolean hadOtherValue =
        table.getSnapshot().getHistory(row).getCell(dependent).changes().stream()
            .anyMatch(change -> otherValue.equals(change.oldValue()));
    List<Row> newRows = List.of(createRow(table, row, hadOtherValue));
    return mergeSamples(
        isFirst ? new ModeRows(newRows, List.of()) : new ModeRows(List.of(), newRows));
  }

  private static Row createRow(WorkingTable table, int row, boolean hadOtherValue) {
    var nameColumns = new BitSet();
    List<Integer> hashes = new ArrayList<>();
    for (int column = 0; column < table.getSchema().getColumnCount(); column++) {
      Value value = table.getValue(row, column);
      hashes.add(
          value == null ? 0 : (int) Hashes.hashStable(value.getBytes(), 0, value.getLength()));
      nameColumns.set(column, value != null && isName(value));
    }
    return new Row(table.hashPrimaryKey(row), hadOtherValue, hashes, nameColumns);
  }

  private static boolean isName(Value value) {
    return value.getLength() > 0 && Character.isLetter(value.toString().codePointAt(0));
  }

  private ModeRows mergeSamples(ModeRows other) {
    return new ModeRows(
        SortedLists.mergeFirst(firstRows, other.firstRows, ROW_ORDER, SAMPLE_SIZE),
        SortedLists.mergeFirst(secondRows, other.secondRows, ROW_ORDER, SAMPLE_SIZE));
  }

  private static ModeRows readFrom(MessageReader reader) {
    return new ModeRows(
        reader.readList(() -> readRow(reader)), reader.readList(() -> readRow(reader)));
  }

  private static Row readRow(MessageReader reader) {
    return new Row(
        reader.readFixedLong(),
        reader.readBoolean(),
        reader.readList(reader::readFixedInt),
        BitSet.valueOf(reader.readByteString()));
  }

  private void writeTo(MessageWriter writer) {
    writer.writeList(firstRows, row -> writeRow(row, writer));
    writer.writeList(secondRows, row -> writeRow(row, writer));
  }

  private static void writeRow(Row row, MessageWriter writer) {
    writer.writeFixedLong(row.primaryKeyHash);
    writer.writeBoolean(row.hadOtherValue);
    writer.writeList(row.cellHashes, writer::writeFixedInt);
    writer.writeByteString(row.nameColumns.toByteArray());
  }
}
