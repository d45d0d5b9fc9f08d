package dev.fdrepair.cli.run;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.ForwardingRows;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Appends a column that numbers the rows of a source from 1, to serve as its key. */
final class NumberedRows extends ForwardingRows {
  private static final String PREFERRED_COLUMN_NAME = "row";

  private final List<String> columnNames;

  /** For each split, the number of rows in the splits before it. */
  private final long[] precedingRowCounts;

  /** Reads all but the last split once, to count their rows. */
  NumberedRows(RowSource source) {
    super(source);
    columnNames =
        Stream.concat(
                source.getColumnNames().stream(),
                Stream.of(chooseColumnName(source.getColumnNames())))
            .toList();
    precedingRowCounts =
        IntStream.range(0, source.getSplitCount())
            .parallel()
            .mapToLong(split -> split == 0 ? 0 : countRows(source, split - 1))
            .toArray();
    Arrays.parallelPrefix(precedingRowCounts, Long::sum);
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    var row = new RowBuilder(columnNames.size());
    var rowNumber = new AtomicLong(precedingRowCounts[split]);
    source.readSplit(
        split,
        (buffer, offsets, lengths, position) -> {
          for (int cell = 0; cell < lengths.length; cell++) {
            row.addCell(buffer, offsets[cell], lengths[cell]);
          }
          row.addCell(Value.of(Long.toString(rowNumber.incrementAndGet())));
          row.emitRow(sink, position);
        });
  }

  private static String chooseColumnName(List<String> usedNames) {
    String name = PREFERRED_COLUMN_NAME;
    while (usedNames.stream().anyMatch(name::equalsIgnoreCase)) {
      name = "_" + name;
    }
    return name;
  }

  private static long countRows(RowSource source, int split) {
    var rowCount = new AtomicLong();
    source.readSplit(split, (_, _, _, _) -> rowCount.incrementAndGet());
    return rowCount.get();
  }
}
