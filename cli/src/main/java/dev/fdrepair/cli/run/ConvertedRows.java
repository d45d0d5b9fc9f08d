package dev.fdrepair.cli.run;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.ForwardingRows;
import dev.fdrepair.formats.TypedColumns;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of a reference file, with the text that their values have in the input's columns. */
final class ConvertedRows extends ForwardingRows {
  private final List<UnaryOperator<String>> converters;

  ConvertedRows(RowSource source, TypedColumns inputColumns) {
    super(source);
    converters = source.getColumnNames().stream().map(inputColumns::createConverter).toList();
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    var row = new RowBuilder(converters.size());
    source.readSplit(
        split,
        (buffer, offsets, lengths, position) -> {
          List<@Nullable Value> cells = RowBuilder.copyCells(buffer, offsets, lengths);
          for (int column = 0; column < cells.size(); column++) {
            Value cell = cells.get(column);
            row.addCell(
                cell == null ? null : Value.of(converters.get(column).apply(cell.toString())));
          }
          row.emitRow(sink, position);
        });
  }
}
