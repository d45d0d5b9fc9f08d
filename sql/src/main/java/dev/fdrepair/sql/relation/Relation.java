package dev.fdrepair.sql.relation;

import com.google.common.collect.Streams;
import dev.fdrepair.sql.type.SqlException;
import java.util.List;
import java.util.Optional;

/** What one statement reads. Methods block. */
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

  /** Whether this is a table, which has a primary key and may be of any size. */
  default boolean isTable() {
    return false;
  }

  /** Whether this relation and {@code other} both have rows of one table. */
  default boolean hasSameTable(Relation other) {
    return false;
  }

  /** Returns nothing if {@code selection} has few rows, or if only {@link #readRows} sees them. */
  default Optional<ShardedTable> findShardedTable(Selection selection) {
    return Optional.empty();
  }

  /**
   * Makes all further reads, however late, see the statement's cut and the present pending writes.
   */
  default void retainVersion() {}

  /** Ends the statement's reads. */
  default void close() {}

  /** Returns the part of this relation that {@code fdrepair.in_split(token)} selects. */
  default Relation openSplit(String token) {
    throw SqlException.ofUnsupported("fdrepair.in_split on a view");
  }
}
