package dev.fdrepair.repair.decision;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.SummaryFormat;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import dev.fdrepair.repair.table.RowCodec;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Encodes a task of minority rows for another worker, and its result. The input has the rows, and
 * each row's groups with their summaries. The result has, for each row with rewrites, its index in
 * the task, those rewrites and their unchecked majorities. Thread-safe.
 */
final class MinorityRowCodec {
  /** A row's history, objects and search, besides the bytes of values. */
  private static final long OBJECT_BYTES_PER_ROW = 6000;

  /** A value is in the message and in the row. */
  private static final long VALUE_COPY_COUNT = 2;

  private final EngineContext context;
  private final RowCodec rowCodec;
  private final List<SummaryFormat> summaryFormats;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record ReceivedGroup(
      Determinant determinant, GroupKey key, GroupSummary summary, int[] rows)
      implements GroupRows {}

  /** {@code sourceColumn} may be {@link RuleIndex#NONE}. */
  MinorityRowCodec(EngineContext context, int sourceColumn) {
    this.context = context;
    RuleIndex rules = context.rules();
    rowCodec = new RowCodec(rules.getColumnCount(), listEvidenceColumns(rules, sourceColumn));
    summaryFormats =
        context.counter().getDeterminants().stream()
            .map(determinant -> new SummaryFormat(determinant.grouping()))
            .toList();
  }

  /** Returns the heap that {@code rowCount} rows take on another worker. */
  static long estimateBytes(int rowCount, long inputBytes) {
    return OBJECT_BYTES_PER_ROW * rowCount + VALUE_COPY_COUNT * inputBytes;
  }

  /** Encodes the positions {@code [start, end)}, unless they take over {@code maxHeapBytes}. */
  Optional<ByteSlice> encodeRows(MinorityCells cells, int start, int end, long maxHeapBytes) {
    long maxBytes = (maxHeapBytes - estimateBytes(end - start, 0)) / VALUE_COPY_COUNT;
    var writer = new MessageWriter();
    if (!rowCodec.tryWriteRows(
        context.getTable().getSnapshot(),
        IntStream.range(start, end).map(cells::getRow).toArray(),
        writer,
        maxBytes)) {
      return Optional.empty();
    }
    for (int position = start; position < end; position++) {
      int firstEntry = cells.getFirstEntry(position);
      for (int entry = firstEntry; entry < cells.getFirstEntry(position + 1); entry++) {
        if (entry == firstEntry || !cells.continuesGroup(entry)) {
          GroupRows group = cells.getGroup(entry);
          writeKey(group.determinant(), group.key(), writer);
          group.summary().writeTo(writer);
          writer.writeVarint(position - start);
          if (writer.getSize() > maxBytes) {
            return Optional.empty();
          }
        }
      }
    }
    return Optional.of(writer.asSlice());
  }

  /** Returns the cells of a table of only those rows, which reserve from {@code memory}. */
  MinorityCells decodeRows(ByteSlice input, MemoryAccount memory) {
    MessageReader reader = input.openReader();
    WorkingTable table = context.getTable().withRows(rowCodec.readRows(reader));
    List<GroupRows> groups = new ArrayList<>();
    while (reader.hasRemaining()) {
      Determinant determinant = context.rules().getDeterminant(reader.readInt());
      groups.add(
          new ReceivedGroup(
              determinant,
              GroupKey.readFrom(reader, determinant.grouping()),
              summaryFormats.get(determinant.index()).wrapSummary(reader.readSlice()),
              new int[] {reader.readInt()}));
    }
    var rules = new RuleIndex(table, context.counter().getDeterminants());
    return new MinorityCells(rules, groups, context.scheduler(), memory);
  }

  /** Encodes the rewrites of a complete {@code batch} of {@link #decodeRows}. */
  byte[] encodeResult(MinorityRowBatch batch, MinorityCells cells) {
    var writer = new MessageWriter();
    for (int position = 0; position < cells.getRowCount(); position++) {
      MinorityRowBatch.Outcome outcome = batch.findOutcome(position);
      if (outcome != null && outcome.rewrites() != null) {
        writer.writeVarint(cells.getRow(position));
        writer.writeByteString(cells.getRules().getTable().exportRewrites(outcome.rewrites()));
        writer.writeList(
            outcome.uncheckedMajorities(),
            majority -> {
              writeKey(context.findDeterminant(majority.group()), majority.group(), writer);
              writer.writeFixedLong(majority.id());
              writer.writeVarint(majority.rowCount());
            });
      }
    }
    return writer.toByteArray();
  }

  /** Gives {@code batch} the rewrites of the task that starts at the position {@code start}. */
  void decodeResult(ByteSlice result, MinorityRowBatch batch, MinorityCells cells, int start) {
    for (MessageReader reader = result.openReader(); reader.hasRemaining(); ) {
      int position = start + reader.readInt();
      byte[] rewrites =
          context.getTable().importRewrites(cells.getRow(position), reader.readSlice());
      List<RetractionCheck.Majority> majorities =
          reader.readList(() ->
              new RetractionCheck.Majority(
                  GroupKey.readFrom(
                      reader, context.rules().getDeterminant(reader.readInt()).grouping()),
                  reader.readFixedLong(),
                  reader.readInt()));
      batch.setOutcome(
          position,
          new MinorityRowBatch.Outcome(rewrites, LongArrays.EMPTY_ARRAY, List.of(), majorities));
    }
  }

  private static void writeKey(Determinant determinant, GroupKey key, MessageWriter writer) {
    writer.writeVarint(determinant.index());
    key.writeTo(writer);
  }

  /** Returns the columns that a search may read. */
  private static BitSet listEvidenceColumns(RuleIndex rules, int sourceColumn) {
    var columns = new BitSet();
    IntStream.range(0, rules.getColumnCount())
        .filter(column -> column == sourceColumn || rules.isUnderRule(column))
        .forEach(columns::set);
    rules.getTable().getSchema().keyColumns().forEach(columns::set);
    RuleSet ruleSet = rules.getTable().getRuleSet();
    ruleSet.rules().forEach(rule -> rule.listColumns().forEach(columns::set));
    ruleSet.trusts().forEach(trust -> columns.set(trust.condition().column()));
    for (RuleSet.Preference preference : ruleSet.preferences()) {
      columns.set(preference.column());
      if (preference instanceof RuleSet.PreferLatest latest) {
        columns.set(latest.timestampColumn());
      }
    }
    return columns;
  }
}
