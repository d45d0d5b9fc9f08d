package dev.fdrepair.sql.relation;

import dev.fdrepair.core.Value;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows that the session's node computes on demand. */
public record MemoryRelation(Columns columns, Supplier<List<List<@Nullable Value>>> rows)
    implements Relation {
  @Override
  public Columns getColumns() {
    return columns;
  }

  @Override
  public RowStream readRows(Selection selection, List<Integer> selectedColumns, long limit) {
    return RowStream.of(
            columns.scanRows(rows.get().iterator(), selectedColumns, selection.filter()))
        .limitRows(limit);
  }
}
