package dev.fdrepair.sql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.client.table.wire.ShortCopies;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Buffers the server's messages. One buffer is sent while the session's thread fills the next, so a
 * client that does not read blocks that thread.
 */
final class MessageWriter implements AutoCloseable {
  private static final int FLUSH_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int INITIAL_BYTES = 2 << 10;
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int MAX_ERROR_LENGTH = 2_000;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Channel channel;
  private final Duration timeout;
  private final ByteBuf buffer = Unpooled.buffer(INITIAL_BYTES, FLUSH_BYTES + MAX_MESSAGE_BYTES);
  private ChannelFuture previousWrite;

  /** The connection ends if the client reads nothing for {@code timeout}. */
  MessageWriter(Channel channel, Duration timeout) {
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
      flush();
    }
    int lengthIndex = buffer.writeByte(response.getType()).writerIndex();
    try {
      bodyWriter.accept(buffer.writeInt(0));
    } catch (IndexOutOfBoundsException _) {
      buffer.writerIndex(lengthIndex - 1);
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a result row exceeds %d bytes", MAX_MESSAGE_BYTES);
    }
    buffer.setInt(lengthIndex, buffer.writerIndex() - lengthIndex);
  }

  /**
   * Writes plain rows of {@code batch} from {@code firstRow} on directly into the buffer's array.
   * Returns their number, which is 0 if the first one is too long.
   */
  int writePlainRows(Response response, PlainBatch batch, int firstRow, int endRow) {
    if (buffer.writerIndex() >= FLUSH_BYTES) {
      flush();
    }
    int maxLength = 0;
    int row = firstRow;
    for (;
        row < endRow
            && buffer.writerIndex() + maxLength < FLUSH_BYTES
            && batch.maxLengths()[row] < FLUSH_BYTES / 2;
        row++) {
      maxLength += HEADER_BYTES + batch.maxLengths()[row];
    }
    byte[] bytes = buffer.ensureWritable(maxLength + ShortCopies.PADDING_BYTES).array();
    byte type = (byte) response.getType();
    int start = buffer.writerIndex();
    for (int index = firstRow; index < row; index++) {
      int end = batch.encoder().encodePlainRow(batch.columns(), index, bytes, start + HEADER_BYTES);
      bytes[start] = type;
      RowEncoder.INT_VIEW.set(bytes, start + 1, end - start - 1);
      start = end;
    }
    buffer.writerIndex(start);
    return row - firstRow;
  }

  /** {@code severity} is ERROR, or FATAL if the connection then ends. */
  void writeError(String severity, SqlException error) {
    writeDiagnostic(
        Response.ERROR,
        severity,
        error.getState().getCode(),
        Abbreviations.truncateText(error.getMessage(), MAX_ERROR_LENGTH));
  }

  void writeNotice(String notice) {
    writeDiagnostic(
        Response.NOTICE, "NOTICE", "00000", Abbreviations.truncateText(notice, MAX_ERROR_LENGTH));
  }

  private void writeDiagnostic(
      Response response, String severity, String sqlState, String message) {
    writeMessage(
        response,
        body -> {
          writeString(body.writeByte('S'), severity);
          writeString(body.writeByte('V'), severity);
          writeString(body.writeByte('C'), sqlState);
          writeString(body.writeByte('M'), message);
          body.writeByte(0);
        });
  }

  void flush() {
    try {
      if (Thread.interrupted()) {
        throw SqlException.ofCancellation();
      }
      if (!previousWrite.await(timeout.toMillis()) || !previousWrite.isSuccess()) {
        throw new SqlException(SqlState.CONNECTION_FAILURE, "cannot send to the client");
      }
    } catch (InterruptedException _) {
      throw SqlException.ofCancellation();
    }
    sendBuffer();
  }

  @Override
  public void close() {
    sendBuffer();
    previousWrite.awaitUninterruptibly(CLOSE_TIMEOUT.toMillis());
    var _ = channel.close();
  }

  private void sendBuffer() {
    previousWrite =
        channel.writeAndFlush(channel.alloc().ioBuffer(buffer.readableBytes()).writeBytes(buffer));
    buffer.clear();
    if (buffer.capacity() > 2 * FLUSH_BYTES) {
      buffer.capacity(2 * FLUSH_BYTES);
    }
  }
}
