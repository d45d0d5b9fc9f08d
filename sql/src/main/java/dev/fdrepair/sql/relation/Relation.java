package dev.fdrepair.sql.relation;

import com.google.common.collect.Streams;
import java.util.List;

/** What a SELECT reads. Methods block. */
public interface Relation {
  Columns getColumns();

  /** Returns {@code columns}, which is not empty, of at most {@code limit} selected rows. */
  RowStream readRows(Selection selection, List<Integer> columns, long limit);

  default long countRows(Selection selection) {
    try (RowStream rows =
        readRows(selection, getColumns().getSchema().keyColumns(), Long.MAX_VALUE)) {
      return Streams.stream(rows.iterator()).count();
    }
  }
}
