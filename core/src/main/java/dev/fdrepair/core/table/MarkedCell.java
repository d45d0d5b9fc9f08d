package dev.fdrepair.core.table;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cell of a live row that has an {@link ExemptionMark}. */
public record MarkedCell(RowBatch batch, int row, int column, long exceptionId) {
  /** Returns the marked cells of {@code batches}, ordered by batch, row and column. */
  public static Stream<MarkedCell> findCells(List<RowBatch> batches) {
    return batches.stream()
        .flatMap(batch ->
            batch.findRowsWithHistory(RowHistory.Feature.EXCEPTION).stream()
                .filter(row -> !batch.getDeletedRows().get(row))
                .boxed()
                .flatMap(row -> findCellsOfRow(batch, row)));
  }

  public List<Value> getKey(Schema schema) {
    return schema.keyColumns().stream()
        .map(keyColumn -> requireNonNull(batch.getColumn(keyColumn).getValue(row)))
        .toList();
  }

  public @Nullable Value getValue() {
    return batch.getColumn(column).getValue(row);
  }

  private static Stream<MarkedCell> findCellsOfRow(RowBatch batch, int row) {
    return batch.getHistory(row).cellsByColumn().entrySet().stream()
        .flatMap(cell ->
            Stream.ofNullable(cell.getValue().exception())
                .map(mark -> new MarkedCell(batch, row, cell.getKey(), mark.id())));
  }
}
