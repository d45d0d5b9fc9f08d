package dev.fdrepair.repair.decision.statistics;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.repair.table.ValueDomain;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Samples the columns under {@code prefer latest} before the first count, which must already know
 * which of their values are missing.
 */
public final class LatestValueDomains {
  private static final int SAMPLE_SIZE = 1024;

  /** Only this prefix of a value is sampled, which bounds the message. */
  private static final int MAX_VALUE_LENGTH = 32;

  private LatestValueDomains() {}

  /**
   * Sets the {@link ValueDomain} of each such column, in two rounds if there is one. Collective.
   */
  public static void sampleColumns(WorkingTable table, Exchange exchange) {
    Map<Integer, Multiset<Value>> cellsByColumn = new TreeMap<>();
    table.getRuleSet().preferences().stream()
        .filter(PreferLatest.class::isInstance)
        .forEach(preference -> cellsByColumn.put(preference.column(), HashMultiset.create()));
    if (cellsByColumn.isEmpty()) {
      return;
    }
    long tableRowCount = exchange.sumLongs(table.getSnapshot().getLiveRowCount())[0];
    int[] rows = TableSample.selectRows(table, tableRowCount, SAMPLE_SIZE);
    var writer = new MessageWriter();
    for (int row : rows) {
      for (int column : cellsByColumn.keySet()) {
        Value value = table.getValue(row, column);
        writer.writeValue(
            value == null || value.getLength() <= MAX_VALUE_LENGTH
                ? value
                : Value.wrap(Arrays.copyOf(value.getBytes(), MAX_VALUE_LENGTH)));
      }
    }
    var reader = new MessageReader(exchange.reduceAll(writer.toByteArray(), Bytes::concat));
    while (reader.hasRemaining()) {
      for (Multiset<Value> cells : cellsByColumn.values()) {
        Value value = reader.readValue();
        if (value != null) {
          cells.add(value);
        }
      }
    }
    cellsByColumn.forEach((column, cells) ->
        table.setDomainIfUnknown(column, new ValueDomain(cells.elementSet(), cells::count)));
  }
}
