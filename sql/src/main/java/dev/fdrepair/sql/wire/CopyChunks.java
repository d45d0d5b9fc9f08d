package dev.fdrepair.sql.wire;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The bodies of the client's CopyData messages, up to CopyDone. Iteration blocks. */
final class CopyChunks extends AbstractIterator<ByteBuffer> {
  private final MessageQueue input;

  CopyChunks(MessageQueue input) {
    this.input = input;
  }

  @Override
  protected @Nullable ByteBuffer computeNext() {
    Message message = input.takeMessage();
    // A driver sends these after Execute, before it knows that the statement is a COPY.
    while (message.type() == Message.SYNC || message.type() == Message.FLUSH) {
      message = input.takeMessage();
    }
    return switch (message.type()) {
      case Message.COPY_DATA -> message.body();
      case Message.COPY_DONE -> endOfData();
      case Message.COPY_FAIL ->
          throw new SqlException(
              SqlState.QUERY_CANCELED, "COPY from stdin failed: %s", message.readString());
      case Message.TERMINATE ->
          throw new SqlException(SqlState.CONNECTION_FAILURE, "the connection ended during COPY");
      default -> throw message.createTypeError();
    };
  }
}
