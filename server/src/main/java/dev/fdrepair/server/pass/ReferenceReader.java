package dev.fdrepair.server.pass;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.ReferenceColumns;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Scans the reference tables of one job. One task uses an instance. */
final class ReferenceReader {
  /** Every node holds the values during a job. */
  static final int MAX_VALUE_COUNT = 500_000;

  static final int MAX_BYTE_COUNT = 16 << 20;

  private static final long VALUE_OVERHEAD_BYTES = 150;

  /** A cell is in a map, in a growing message and in a copy of it. */
  private static final long CELL_COPY_COUNT = 4;

  private final FdRepairClient client;
  private final MemoryAccount memory;
  private final Schema schema;
  private final RuleSet rules;
  private final Map<Integer, Map<List<Value>, Value>> valuesByRule = new TreeMap<>();
  private int valueCount;
  private long byteCount;

  private ReferenceReader(
      FdRepairClient client, Schema schema, RuleSet rules, MemoryAccount memory) {
    this.memory = memory;
    this.client = client;
    this.schema = schema;
    this.rules = rules;
  }

  /**
   * Returns the argument of {@link RuleSet#withReferenceValues}, from one version of each table.
   * That is the current one, unless {@code viewsByName} has the table.
   */
  static Map<Integer, Map<List<Value>, Value>> readValues(
      FdRepairClient client, Schema schema, RuleSet rules, Map<String, ViewSelector> viewsByName) {
    try (MemoryAccount memory = client.getEnvironment().memory().openAccount(MemoryPool.JOBS)) {
      var reader = new ReferenceReader(client, schema, rules, memory);
      rules.listReferenceTables().forEach(name -> reader.readTable(name, viewsByName.get(name)));
      return reader.valuesByRule;
    }
  }

  /** Returns the heap of one value, which has {@code cellBytes} together with its key. */
  static long estimateHeapBytes(long cellBytes) {
    return VALUE_OVERHEAD_BYTES + CELL_COPY_COUNT * cellBytes;
  }

  private void readTable(String name, @Nullable ViewSelector view) {
    Optional<Table> table = client.getAdminClient().findTable(name).map(client::openTable);
    Map<Rule, ReferenceColumns> columnsByRule =
        Maps.toMap(
            Iterables.filter(rules.rules(), rule -> name.equals(rule.referenceTable())),
            rule ->
                ReferenceColumns.resolveColumns(
                    rule, schema, table.map(Table::getSchema).orElse(null)));
    Schema referenceSchema = table.orElseThrow().getSchema();
    List<Integer> scannedColumns =
        columnsByRule.values().stream()
            .flatMap(ReferenceColumns::streamColumns)
            .distinct()
            .toList();
    Scan scan =
        Scan.ALL.withColumns(Lists.transform(scannedColumns, referenceSchema::getColumnName));
    try (var rows =
        view == null
            ? table.orElseThrow().scan(scan)
            : table.orElseThrow().openView(view).scan(scan)) {
      for (Row row : rows) {
        columnsByRule.forEach((rule, columns) ->
            addValue(rule, columns, column -> row.values().get(scannedColumns.indexOf(column))));
      }
    }
  }

  private void addValue(Rule rule, ReferenceColumns columns, IntFunction<@Nullable Value> cells) {
    List<Value> key =
        columns.determinant().stream()
            .flatMap(column -> Stream.ofNullable(cells.apply(column)))
            .toList();
    Value value = cells.apply(columns.dependent());
    if (value == null
        || key.size() < columns.determinant().size()
        || key.stream().anyMatch(NullMarkers::isMissingValue)
        || Streams.zip(rule.determinant().stream(), key.stream(), Condition::new)
            .anyMatch(rules.ignoredValues()::contains)
        || NullMarkers.isMissingValue(value)
        || rules.ignoredValues().contains(new Condition(rule.dependent(), value))
        || !columns.conditions().stream()
            .allMatch(condition -> condition.matchesCell(cells.apply(condition.column())))) {
      return;
    }
    Value previous =
        valuesByRule.computeIfAbsent(rule.index(), _ -> new HashMap<>()).putIfAbsent(key, value);
    if (previous == null) {
      checkLimits(rule, key, value);
    } else if (!previous.equals(value)) {
      throw ReferenceColumns.createError(
          rule,
          "has both '%s' and '%s' for the key %s; correct or delete one of these rows"
              .formatted(Comparators.min(previous, value), Comparators.max(previous, value), key));
    }
  }

  private void checkLimits(Rule rule, List<Value> key, Value value) {
    valueCount++;
    long cellBytes = value.getLength() + key.stream().mapToLong(Value::getLength).sum();
    byteCount += cellBytes;
    memory.reserveBytes(estimateHeapBytes(cellBytes));
    if (valueCount > MAX_VALUE_COUNT || byteCount > MAX_BYTE_COUNT) {
      throw ReferenceColumns.createError(
          rule,
          String.format(
              Locale.ROOT,
              "is too large; the rules of a table may use %,d reference values, counting one per key and rule, of %d MiB in all",
              MAX_VALUE_COUNT,
              MAX_BYTE_COUNT >> 20));
    }
  }
}
