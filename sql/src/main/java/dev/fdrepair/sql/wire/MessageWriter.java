package dev.fdrepair.sql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.relation.EncodedBatch;
import dev.fdrepair.sql.session.ChangedResultException;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the server's messages. One buffer is sent while the session's thread fills the next, so a
 * client that does not read blocks that thread.
 */
final class MessageWriter implements AutoCloseable {
  private static final int FLUSH_BYTES = 64 << 10;

  /** Each write costs several wake-ups of threads, so a long result takes fewer and larger ones. */
  private static final int LARGE_WRITE_BYTES = 512 << 10;

  private static final int INITIAL_BYTES = 2 << 10;
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int MAX_ERROR_LENGTH = 2_000;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Channel channel;
  private final Duration timeout;
  private final ByteBuf buffer = Unpooled.buffer(INITIAL_BYTES, FLUSH_BYTES + MAX_MESSAGE_BYTES);
  private final MemoryAccount largeWriteMemory;
  private ChannelFuture previousWrite;

  /** Collects the contents of {@link #buffer} for one large write. */
  private @Nullable ByteBuf largeWrite;

  /** The connection ends if the client reads nothing for {@code timeout}. */
  MessageWriter(Channel channel, Duration timeout, MemoryAccount memory) {
    this.largeWriteMemory = memory.openChild();
    this.channel = channel;
    this.timeout = timeout;
    this.previousWrite = channel.newSucceededFuture();
  }

  static void writeString(ByteBuf body, String text) {
    body.writeCharSequence(text.replace("\0", "\\0"), UTF_8);
    body.writeByte(0);
  }

  void writeMessage(Response response) {
    writeMessage(response, _ -> {});
  }

  void writeMessage(Response response, Consumer<ByteBuf> bodyWriter) {
    if (buffer.writerIndex() >= FLUSH_BYTES) {
      drainBuffer();
    }
    int lengthIndex = buffer.writeByte(response.getType()).writerIndex();
    boolean isComplete = false;
    try {
      writeBody(buffer.writeInt(0), bodyWriter);
      buffer.setInt(lengthIndex, buffer.writerIndex() - lengthIndex);
      isComplete = true;
    } finally {
      if (!isComplete) {
        // The client would take the following error for the rest of this message.
        buffer.writerIndex(lengthIndex - 1);
      }
    }
  }

  /** Throws what {@link #writeMessage(Response, Consumer)} could throw for {@code bodyWriter}. */
  static void checkMessage(Consumer<ByteBuf> bodyWriter) {
    writeBody(Unpooled.buffer(0, MAX_MESSAGE_BYTES - EncodedBatch.HEADER_BYTES), bodyWriter);
  }

  private static void writeBody(ByteBuf body, Consumer<ByteBuf> bodyWriter) {
    try {
      bodyWriter.accept(body);
    } catch (IndexOutOfBoundsException _) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a result row exceeds %d bytes", MAX_MESSAGE_BYTES);
    }
  }

  /** Writes some plain rows of {@code batch} from {@code firstRow} on, and returns their number. */
  int writePlainRows(EncodedBatch batch, int firstRow, long maxRowCount) {
    if (buffer.writerIndex() >= FLUSH_BYTES) {
      drainBuffer();
    }
    int rowCount =
        (int)
            Math.min(
                maxRowCount, batch.countPlainRows(firstRow, FLUSH_BYTES - buffer.writerIndex()));
    if (rowCount > 0) {
      int offset = batch.getOffset(firstRow);
      buffer.writeBytes(batch.getBytes(), offset, batch.getOffset(firstRow + rowCount) - offset);
    }
    return rowCount;
  }

  /** {@code severity} is ERROR, or FATAL if the connection then ends. */
  void writeError(String severity, SqlException error) {
    writeDiagnostic(
        Response.ERROR,
        severity,
        error.getState().getCode(),
        Abbreviations.truncateText(error.getMessage(), MAX_ERROR_LENGTH),
        error instanceof ChangedResultException ? ChangedResultException.ROUTINE : null);
  }

  void writeNotice(String notice) {
    writeDiagnostic(
        Response.NOTICE,
        "NOTICE",
        "00000",
        Abbreviations.truncateText(notice, MAX_ERROR_LENGTH),
        /* routine= */ null);
  }

  private void writeDiagnostic(
      Response response,
      String severity,
      String sqlState,
      String message,
      @Nullable String routine) {
    writeMessage(
        response,
        body -> {
          writeString(body.writeByte('S'), severity);
          writeString(body.writeByte('V'), severity);
          writeString(body.writeByte('C'), sqlState);
          writeString(body.writeByte('M'), message);
          if (routine != null) {
            writeString(body.writeByte('R'), routine);
          }
          body.writeByte(0);
        });
  }

  void flush() {
    awaitPreviousWrite();
    sendBuffer();
    largeWriteMemory.forceResizeTo(0);
  }

  /** Empties the buffer in the middle of a result, whose first rows it sends at once. */
  private void drainBuffer() {
    if (largeWrite != null
        && largeWrite.writableBytes() >= buffer.readableBytes() + 2 * FLUSH_BYTES) {
      checkInterruption();
      largeWrite.writeBytes(buffer);
      buffer.clear();
      return;
    }
    awaitPreviousWrite();
    sendBuffer();
    // One large write is being sent while the next is collected.
    if (largeWriteMemory.getReservedBytes() > 0
        || (!largeWriteMemory.isPoolNearlyFull()
            && largeWriteMemory.tryReserveBytes(2L * LARGE_WRITE_BYTES))) {
      largeWrite = channel.alloc().ioBuffer(LARGE_WRITE_BYTES);
    }
  }

  private static void checkInterruption() {
    if (Thread.interrupted()) {
      throw SqlException.ofCancellation();
    }
  }

  private void awaitPreviousWrite() {
    checkInterruption();
    try {
      if (!previousWrite.await(timeout.toMillis()) || !previousWrite.isSuccess()) {
        throw new SqlException(SqlState.CONNECTION_FAILURE, "cannot send to the client");
      }
    } catch (InterruptedException _) {
      throw SqlException.ofCancellation();
    }
  }

  @Override
  public void close() {
    sendBuffer();
    previousWrite.awaitUninterruptibly(CLOSE_TIMEOUT.toMillis());
    var _ = channel.close();
  }

  private void sendBuffer() {
    ByteBuf bytes =
        largeWrite != null ? largeWrite : channel.alloc().ioBuffer(buffer.readableBytes());
    largeWrite = null;
    previousWrite = channel.writeAndFlush(bytes.writeBytes(buffer));
    buffer.clear();
    if (buffer.capacity() > 2 * FLUSH_BYTES) {
      buffer.capacity(2 * FLUSH_BYTES);
    }
  }
}
