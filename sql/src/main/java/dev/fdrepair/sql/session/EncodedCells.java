package dev.fdrepair.sql.session;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.Value;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Cells of one row, without an object per cell, of which a transaction can have over a million.
 *
 * @param values a cell list with one cell per element of {@code columns}
 */
public record EncodedCells(ImmutableIntArray columns, ByteString values) {
  static EncodedCells encodeCells(Map<Integer, @Nullable Value> valuesByColumn) {
    return new EncodedCells(
        ImmutableIntArray.copyOf(valuesByColumn.keySet()),
        CellWriter.encodeCells(valuesByColumn.values()));
  }

  void forEachCell(BiConsumer<Integer, @Nullable Value> action) {
    var reader = new CellReader(values);
    columns.forEach(column -> action.accept(column, reader.readCell()));
  }
}
