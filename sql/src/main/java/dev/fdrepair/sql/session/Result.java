package dev.fdrepair.sql.session;

import dev.fdrepair.sql.copy.CopyFormat;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.Field;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToLongFunction;

/** What the protocol exchanges with the client after a statement has started. */
public sealed interface Result {
  /** Releases the source of the unread rows, if there are any. */
  default void closeRows() {
    if (this instanceof Rows rows) {
      rows.stream().close();
    } else if (this instanceof CopyOut copy) {
      copy.rows().closeRows();
    }
  }

  /** The statement is complete. {@code tag} is empty for an empty query. */
  record Completion(String tag) implements Result {}

  /** Rows, after which the tag is {@code command} and the row count. */
  record Rows(String command, List<Field> fields, RowStream stream) implements Result {}

  /** Rows in a COPY format. */
  record CopyOut(Rows rows, CopyFormat format) implements Result {}

  /** A request for COPY data. {@code consumer} reads all of it and returns the row count. */
  record CopyIn(int columnCount, ToLongFunction<Iterator<ByteBuffer>> consumer) implements Result {}
}
