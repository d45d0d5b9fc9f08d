package dev.fdrepair.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.client.table.proto.ColumnChunk;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of {@link EngineMessage}s on a query's socket. Reading a message first sends what
 * has been written. One thread at a time uses it, whose interrupt closes the socket.
 */
final class EngineChannel {
  static final int NULL_LENGTH = -1;

  private static final int BUFFER_BYTES = 32 << 10;
  private static final List<EngineMessage> MESSAGES = List.of(EngineMessage.values());

  private final SocketChannel socket;
  private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES).flip();
  private final ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES);
  private boolean isInMessage;

  EngineChannel(SocketChannel socket) {
    this.socket = socket;
  }

  void writeMessage(EngineMessage message) throws IOException {
    isInMessage = true;
    writeInt(MESSAGES.indexOf(message));
  }

  EngineMessage readMessage() throws IOException {
    sendMessages();
    return MESSAGES.get(readInt());
  }

  /** Declares the last message complete, and sends it. */
  void sendMessages() throws IOException {
    flushOutput();
    isInMessage = false;
  }

  /** Whether the other side could mistake further output for the rest of a message. */
  boolean isInMessage() {
    return isInMessage;
  }

  void writeInt(int value) throws IOException {
    if (output.remaining() < Integer.BYTES) {
      flushOutput();
    }
    output.putInt(value);
  }

  int readInt() throws IOException {
    while (input.remaining() < Integer.BYTES) {
      fillInput();
    }
    return input.getInt();
  }

  void writeIntegers(List<Integer> values) throws IOException {
    writeInt(values.size());
    for (int value : values) {
      writeInt(value);
    }
  }

  List<Integer> readIntegers() throws IOException {
    List<Integer> values = new ArrayList<>();
    for (int count = readInt(); count > 0; count--) {
      values.add(readInt());
    }
    return values;
  }

  void writeBytes(MemorySegment source, long offset, int length) throws IOException {
    writeInt(length);
    for (int writtenBytes = 0; writtenBytes < length; ) {
      if (!output.hasRemaining()) {
        flushOutput();
      }
      int byteCount = Math.min(length - writtenBytes, output.remaining());
      MemorySegment.copy(
          source,
          ValueLayout.JAVA_BYTE,
          offset + writtenBytes,
          output.array(),
          output.position(),
          byteCount);
      output.position(output.position() + byteCount);
      writtenBytes += byteCount;
    }
  }

  /** Reads what follows the {@code length} that {@link #writeBytes} has written. */
  byte[] readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      if (!input.hasRemaining()) {
        fillInput();
      }
      int byteCount = Math.min(length - offset, input.remaining());
      input.get(bytes, offset, byteCount);
      offset += byteCount;
    }
    return bytes;
  }

  void writeText(@Nullable String text) throws IOException {
    if (text == null) {
      writeInt(NULL_LENGTH);
    } else {
      byte[] bytes = text.getBytes(UTF_8);
      writeBytes(MemorySegment.ofArray(bytes), 0, bytes.length);
    }
  }

  @Nullable String readNullableText() throws IOException {
    int length = readInt();
    return length == NULL_LENGTH ? null : new String(readBytes(length), UTF_8);
  }

  String readText() throws IOException {
    return requireNonNull(readNullableText());
  }

  void writeBatch(BatchReader.Batch batch) throws IOException {
    writeInt(batch.rowCount());
    writeInt(batch.columns().size());
    for (ColumnCells cells : batch.columns()) {
      writeInt(cells.getEntryCount());
      byte[] bytes = cells.getBytes();
      writeBytes(MemorySegment.ofArray(bytes), 0, bytes.length - ColumnCells.PADDING_BYTES);
      byte[] entries = new byte[cells.hasSharedEntries() ? batch.rowCount() : 0];
      for (int row = 0; row < entries.length; row++) {
        entries[row] = (byte) cells.getEntry(row);
      }
      writeBytes(MemorySegment.ofArray(entries), 0, entries.length);
    }
  }

  BatchReader.Batch readBatch() throws IOException {
    int rowCount = readInt();
    List<ColumnCells> columns = new ArrayList<>();
    for (int count = readInt(); count > 0; count--) {
      columns.add(
          new ColumnCells(
              ColumnChunk.newBuilder()
                  .setCellCount(readInt())
                  .setCells(UnsafeByteOperations.unsafeWrap(readBytes(readInt())))
                  .setCellIndexes(UnsafeByteOperations.unsafeWrap(readBytes(readInt())))
                  .build()));
    }
    return new BatchReader.Batch(rowCount, columns);
  }

  private void flushOutput() throws IOException {
    output.flip();
    while (output.hasRemaining()) {
      socket.write(output);
    }
    output.clear();
  }

  /** Ends the output, and discards the input until the other side has closed the socket. */
  void awaitClose() throws IOException {
    socket.shutdownOutput();
    while (socket.read(input.clear()) >= 0) {
      // These are the unread rows of a chunk.
    }
  }

  private void fillInput() throws IOException {
    int byteCount = socket.read(input.compact());
    input.flip();
    if (byteCount < 0) {
      throw new EOFException();
    }
  }
}
