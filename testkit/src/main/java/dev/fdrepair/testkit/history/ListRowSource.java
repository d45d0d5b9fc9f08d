package dev.fdrepair.testkit.history;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.Value;
import java.util.List;

/** The rows of a load, held in memory. */
public record ListRowSource(List<String> columnNames, List<List<String>> rows)
    implements RowSource {
  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public int getSplitCount() {
    return 1;
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    var builder = new RowBuilder(columnNames.size());
    for (int index = 0; index < rows.size(); index++) {
      rows.get(index).forEach(cell -> builder.addCell(Value.of(cell)));
      builder.emitRow(sink, index + 1L);
    }
  }
}
