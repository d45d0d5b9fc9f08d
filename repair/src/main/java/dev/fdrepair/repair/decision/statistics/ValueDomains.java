package dev.fdrepair.repair.decision.statistics;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.table.ValueDomain;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Samples the columns whose missing values or codes a pass must know without an error model. */
public final class ValueDomains {
  private static final int SAMPLE_SIZE = 1024;

  /** Only this prefix of a value is sampled, which bounds the message. */
  private static final int MAX_VALUE_LENGTH = 32;

  private ValueDomains() {}

  /** Sets the {@link ValueDomain} of each of {@code columns}, in two rounds or none. Collective. */
  public static void sampleColumns(WorkingTable table, Exchange exchange, List<Integer> columns) {
    Map<Integer, Multiset<Value>> cellsByColumn = new TreeMap<>();
    columns.forEach(column -> cellsByColumn.put(column, HashMultiset.create()));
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
