package dev.fdrepair.repair.classes;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.WorkerResources;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.recency.TimestampCheck;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the groups of some rules with one dependent into classes, and gives each class the value
 * of its vote. A class's counts are split over the workers by value, so that a class with very many
 * distinct values overloads none of them.
 */
public final class ColumnMerger {
  /** The keys or aggregates of one hash range take this fraction of a job's memory limit. */
  private static final int RANGE_MEMORY_DIVISOR = 4;

  private static final long MAX_RANGE_BYTES = 512 << 20;

  /** A value range takes this fraction of the available memory. Its messages need as much again. */
  private static final int VALUE_RANGE_MEMORY_DIVISOR = 3;

  /** Bounds the rounds: a value range may always take this fraction of a range of classes. */
  private static final int MAX_VALUE_RANGE_DIVISOR = 8;

  /** A row's index, label and vertex, and its entries in the union-find and in pointer jumping. */
  private static final long BYTES_PER_ROW = 80;

  /** The map entries and aggregates of one value or key, on its sender and on its owner. */
  private static final long BYTES_PER_ENTRY = 500;

  /** A value is in a map's key, an aggregate and a message, on its sender and on its owner. */
  private static final long VALUE_COPY_COUNT = 8;

  private final WorkingTable table;
  private final GroupCounter counter;
  private final Exchange exchange;
  private final List<Rule> rules;
  private final int column;
  private int[] rows = {};

  /** The class of each of {@link #rows}. Labels depend on placement, so they never reach a log. */
  private long[] labels = {};

  public ColumnMerger(
      WorkingTable table, GroupCounter counter, Exchange exchange, List<Rule> rules) {
    this.table = table;
    this.counter = counter;
    this.exchange = exchange;
    this.rules = rules;
    column = rules.getFirst().dependent();
  }

  /** Repairs the column once. A forced value wins its class, and otherwise a cleared cell does. */
  public void mergeClasses(CellStates states) {
    rows = rules.size() == 1 ? findViolatingRows() : listLiveRows();
    repairClasses(createKeyFunctions(), states);
  }

  /** Repairs the column, keeping together the cells that an earlier call has merged. */
  void growClasses() {
    rows = listLiveRows();
    long[] previousLabels = labels;
    List<ClassLabeler.KeyFunction> keyFunctions = createKeyFunctions();
    keyFunctions.add(i -> i < previousLabels.length ? encodeLabel(previousLabels[i]) : null);
    repairClasses(keyFunctions, CellStates.UNTRACKED);
  }

  private void repairClasses(List<ClassLabeler.KeyFunction> keyFunctions, CellStates states) {
    try (MemoryAccount memory = exchange.getMemory().openChild()) {
      memory.reserveBytes(BYTES_PER_ROW * rows.length);
      int rangeCount = countRanges(keyFunctions, exchange.getResources().limitBytes());
      labels =
          new ClassLabeler(exchange, memory, rows.length, rangeCount).computeLabels(keyFunctions);
      TimestampCheck.checkClasses(
          table,
          exchange,
          column,
          visitor ->
              IntStream.range(0, rows.length)
                  .forEach(i -> visitor.accept(encodeLabel(labels[i]), rows[i])));
      for (int range = 0; range < rangeCount; range++) {
        try (MemoryAccount rangeMemory = memory.openChild()) {
          int[] members = selectMembers(range, rangeCount);
          List<int[]> valueRanges = rangeCount == 1 ? List.of(members) : splitByValue(members);
          applyWinners(members, aggregateClasses(valueRanges, states, rangeMemory), states);
        }
      }
    }
  }

  /** Returns the number of hash ranges whose values and keys fit on every worker. Collective. */
  private int countRanges(List<ClassLabeler.KeyFunction> keyFunctions, long limitBytes) {
    long byteCount = 0;
    for (int i = 0; i < rows.length; i++) {
      long entryBytes = estimateEntryBytes(table.getValue(rows[i], column));
      for (ClassLabeler.KeyFunction keyFunction : keyFunctions) {
        entryBytes = Math.max(entryBytes, estimateEntryBytes(keyFunction.getKey(i)));
      }
      byteCount += entryBytes;
    }
    long[] rangeCount = {Math.ceilDiv(byteCount, computeRangeBytes(limitBytes))};
    return (int) exchange.reduceLongs(rangeCount, Math::max)[0];
  }

  private static long computeRangeBytes(long limitBytes) {
    return Math.clamp(limitBytes / RANGE_MEMORY_DIVISOR, 1, MAX_RANGE_BYTES);
  }

  static long estimateEntryBytes(@Nullable Value value) {
    return BYTES_PER_ENTRY + (value == null ? 0 : VALUE_COPY_COUNT * value.getLength());
  }

  private int[] listLiveRows() {
    Snapshot snapshot = table.getSnapshot();
    return IntStream.range(0, snapshot.getRowLimit()).filter(snapshot::isLive).toArray();
  }

  private int[] findViolatingRows() {
    return counter.findViolations(List.of(column), RowSelection.ALL).localGroups().stream()
        .filter(group -> group.determinant().rules().contains(rules.getFirst()))
        .flatMapToInt(group -> Arrays.stream(group.rows()))
        .toArray();
  }

  private List<ClassLabeler.KeyFunction> createKeyFunctions() {
    List<ClassLabeler.KeyFunction> keyFunctions = new ArrayList<>();
    for (Rule rule : rules) {
      keyFunctions.add(i -> {
        List<Value> key = table.getKey(rows[i], rule);
        return key == null ? null : GroupIds.encodeGroup(rule.index(), key);
      });
    }
    return keyFunctions;
  }

  /** Returns the indexes into {@link #rows} of the classes in one hash range. */
  private int[] selectMembers(int range, int rangeCount) {
    return IntStream.range(0, rows.length)
        .filter(i -> Hashes.getBucket(Hashes.mixBits(labels[i]), rangeCount) == range)
        .toArray();
  }

  /**
   * Divides {@code members} into hash ranges of their class and value, because the distinct values
   * of one class can exceed the memory of a range. Collective.
   */
  private List<int[]> splitByValue(int[] members) {
    WorkerResources resources = exchange.getResources();
    long maxBytes = computeRangeBytes(resources.limitBytes());
    long rangeBytes =
        Math.clamp(
            resources.availableBytes() / VALUE_RANGE_MEMORY_DIVISOR,
            maxBytes / MAX_VALUE_RANGE_DIVISOR,
            maxBytes);
    // Each entry is a hash above a member.
    long[] entries =
        Arrays.stream(members)
            .mapToLong(member -> (hashClassAndValue(member) << Integer.SIZE) | member)
            .toArray();
    Arrays.sort(entries);
    List<int[]> ranges = new ArrayList<>();
    int end = 0;
    for (long endHash = 0; endHash != Long.MAX_VALUE; ) {
      int start = end;
      long[] localEndHash = {findEndHash(entries, start, rangeBytes)};
      endHash = exchange.reduceLongs(localEndHash, Math::min)[0];
      while (end < entries.length && (entries[end] >> Integer.SIZE) < endHash) {
        end++;
      }
      ranges.add(Arrays.stream(entries, start, end).mapToInt(entry -> (int) entry).toArray());
    }
    return ranges;
  }

  /**
   * Returns the first hash after {@code rangeBytes} of distinct entries, or {@link Long#MAX_VALUE}.
   * It exceeds the hash at {@code start}, so each range has an entry of at least one worker.
   */
  private long findEndHash(long[] entries, int start, long rangeBytes) {
    long byteCount = 0;
    for (int index = start; index < entries.length; index++) {
      long hash = entries[index] >> Integer.SIZE;
      if (index == start || hash != (entries[index - 1] >> Integer.SIZE)) {
        if (byteCount > rangeBytes) {
          return hash;
        }
        byteCount += estimateEntryBytes(table.getValue(rows[(int) entries[index]], column));
      }
    }
    return Long.MAX_VALUE;
  }

  private long hashClassAndValue(int member) {
    return Hashes.mixBits(
        Hashes.mixBits(labels[member]) + Objects.hashCode(table.getValue(rows[member], column)));
  }

  /** Returns the complete aggregate of each member's class, by encoded label. */
  private Map<Value, ClassAggregate> aggregateClasses(
      List<int[]> valueRanges, CellStates states, MemoryAccount memory) {
    Map<Value, ClassAggregate> aggregatesByClass = new HashMap<>();
    for (int[] members : valueRanges) {
      try (MemoryAccount valueMemory = memory.openChild()) {
        aggregateValues(members, states, valueMemory, aggregatesByClass);
      }
      memory.resizeTo(
          aggregatesByClass.values().stream()
              .mapToLong(aggregate -> BYTES_PER_ENTRY + aggregate.countValueBytes())
              .sum());
    }
    new Reduction<>(ClassAggregate.CODEC, ClassAggregate::addOtherValues)
        .reduceByKey(exchange, aggregatesByClass);
    aggregatesByClass.replaceAll((_, aggregate) -> aggregate.mergeCopies(table.getDomain(column)));
    return aggregatesByClass;
  }

  /** Adds the classes of {@code members}, and the values of their range that this worker owns. */
  private void aggregateValues(
      int[] members,
      CellStates states,
      MemoryAccount memory,
      Map<Value, ClassAggregate> aggregatesByClass) {
    Map<Value, ClassAggregate> aggregatesByValue = new HashMap<>();
    var keyWriter = new MessageWriter();
    for (int member : members) {
      int row = rows[member];
      Value value = table.getValue(row, column);
      keyWriter.writeFixedLong(labels[member]);
      keyWriter.writeValue(value);
      long recency =
          switch (states.getState(row, column)) {
            case FORCED -> ClassAggregate.FORCED_RECENCY;
            case CLEARED -> ClassAggregate.DETACHED_RECENCY;
            case FREE, ASSIGNED -> getRecency(row);
          };
      int entryCount = aggregatesByValue.size();
      aggregatesByValue.merge(
          Value.wrap(keyWriter.drainBytes()),
          ClassAggregate.ofCell(
              value,
              table.isIgnored(column, value),
              table.getWeight(row),
              table.hashPrimaryKey(row),
              recency),
          ClassAggregate::addSameValue);
      if (aggregatesByValue.size() > entryCount) {
        memory.reserveBytes(estimateEntryBytes(value));
      }
      aggregatesByClass.putIfAbsent(encodeLabel(labels[member]), ClassAggregate.EMPTY);
    }
    new Reduction<>(ClassAggregate.CODEC, ClassAggregate::addSameValue)
        .reduceAtOwners(exchange, aggregatesByValue)
        .forEach((key, aggregate) -> {
          long label = new MessageReader(key.getBytes()).readFixedLong();
          aggregatesByClass.merge(encodeLabel(label), aggregate, ClassAggregate::addOtherValues);
        });
  }

  /** A rewritten cell no longer holds the value that its timestamp or edit time refers to. */
  private long getRecency(int row) {
    return table.getCause(row, column) == null ? table.getRecency(row, column) : Recency.NONE;
  }

  private void applyWinners(
      int[] members, Map<Value, ClassAggregate> aggregatesByClass, CellStates states) {
    Map<List<Value>, RewriteCause> causesByClassAndGroup = new HashMap<>();
    for (int member : members) {
      Value label = encodeLabel(labels[member]);
      ClassAggregate aggregate = Objects.requireNonNull(aggregatesByClass.get(label));
      if (!Objects.equals(table.getValue(rows[member], column), aggregate.getWinner())
          && states.tryAdvanceState(
              rows[member],
              column,
              CellState.forValue(
                  aggregate.getWinner(),
                  aggregate.preferred().recency() == ClassAggregate.FORCED_RECENCY))) {
        int row = rows[member];
        Rule rule = findRule(row);
        List<Value> key = Objects.requireNonNullElse(table.getKey(row, rule), List.of());
        RewriteCause cause =
            causesByClassAndGroup.computeIfAbsent(
                List.of(label, GroupIds.encodeGroup(rule.index(), key)),
                _ -> aggregate.createCause(rules, rule, key));
        table.setValue(row, column, aggregate.getWinner(), cause);
      }
    }
  }

  /** Returns the first rule that applies to {@code row}, unless the row has left all groups. */
  private Rule findRule(int row) {
    return rules.stream()
        .filter(rule -> table.getKey(row, rule) != null)
        .findFirst()
        .orElse(rules.getFirst());
  }

  private static Value encodeLabel(long label) {
    return Value.wrap(Longs.toByteArray(label));
  }
}
