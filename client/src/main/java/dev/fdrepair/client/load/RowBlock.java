package dev.fdrepair.client.load;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.load.proto.AppendBlockRequest;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.ZstdFrames;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Rows for one shard in the block format of this package. Not thread-safe. */
public final class RowBlock {
  /** Only a block of one row is larger. That is never compressed. */
  static final int MAX_ORDINARY_BYTES = 256 << 10;

  /** Setting up zstd costs more than sending this many bytes. */
  private static final int MIN_COMPRESSED_BYTES = 2 << 10;

  private static final int SPARE_CAPACITY_DIVISOR = 8;
  private static final int MAX_TAG_BYTES = 10;
  private static final int MAX_LENGTH_BYTES = 5;
  private static final long GROWTH_FACTOR = 2;

  private final long blockId;
  private final int capacity;
  private byte[] bytes;
  private int size;
  private boolean isBufferShared;

  /**
   * Unless {@code isPreallocated}, the buffer grows on demand, because a small load has few rows
   * for each of many shards.
   */
  RowBlock(long blockId, int capacity, boolean isPreallocated) {
    this(blockId, capacity, new byte[isPreallocated ? capacity : 0]);
  }

  /** Creates a block that starts with the result of an earlier one's {@link #getSpareBuffer}. */
  RowBlock(long blockId, int capacity, byte[] buffer) {
    bytes = buffer;
    this.blockId = blockId;
    this.capacity = capacity;
  }

  /** Whether the rows of {@code plan} end with a cell that is NULL unless the row is a deletion. */
  public static boolean hasActionCell(LoadPlan plan) {
    return plan.getSettings().getDeleteConditionsCount() > 0;
  }

  /** Returns the size of the rows of {@code request} once they are decompressed. */
  public static int getDecodedSize(AppendBlockRequest request) {
    int size = request.getUncompressedSize();
    if (size < 0 || size > MAX_ORDINARY_BYTES) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected an uncompressed_size of at most %d, but got %d"
              .formatted(MAX_ORDINARY_BYTES, size));
    }
    return size > 0 ? size : request.getRows().size();
  }

  /**
   * Passes each row of {@code request} to {@code sink}, with its source tag as its position.
   *
   * @param buffer has at least {@link #getDecodedSize} bytes
   */
  public static void decodeRows(
      AppendBlockRequest request, byte[] buffer, int columnCount, RowSink sink) {
    int size = getDecodedSize(request);
    if (request.getUncompressedSize() == 0) {
      request.getRows().copyTo(buffer, 0);
    } else if (!ZstdFrames.tryDecompressFrame(request.getRows().toByteArray(), buffer, size)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "a row block is no zstd frame of " + size + " bytes");
    }
    CodedInputStream input = CodedInputStream.newInstance(buffer, 0, size);
    int[] offsets = new int[columnCount];
    int[] lengths = new int[columnCount];
    try {
      while (!input.isAtEnd()) {
        long sourceTag = input.readRawVarint64();
        for (int cell = 0; cell < columnCount; cell++) {
          int length = input.readRawVarint32() - 1;
          lengths[cell] = length;
          offsets[cell] = input.getTotalBytesRead();
          if (length > 0) {
            input.skipRawBytes(length);
          }
        }
        sink.addRow(buffer, offsets, lengths, sourceTag);
      }
    } catch (IOException failure) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "malformed row block", failure);
    }
  }

  /** Returns an upper bound on the encoded size of a row whose cells have {@code cellBytes}. */
  static int getMaxEncodedSize(int columnCount, int cellBytes) {
    return MAX_TAG_BYTES + MAX_LENGTH_BYTES * columnCount + cellBytes;
  }

  int getFreeBytes() {
    return capacity - size;
  }

  /** Appends a row of at most {@code maxSize} encoded bytes, which must be free. */
  void addRow(byte[] buffer, int[] offsets, int[] lengths, long sourceTag, int maxSize) {
    if (bytes.length - size < maxSize) {
      bytes = Arrays.copyOf(bytes, (int) Math.min(capacity, GROWTH_FACTOR * (size + maxSize)));
    }
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, size, maxSize);
    try {
      output.writeUInt64NoTag(sourceTag);
      for (int cell = 0; cell < lengths.length; cell++) {
        output.writeUInt32NoTag(lengths[cell] + 1);
        if (lengths[cell] > 0) {
          output.writeRawBytes(buffer, offsets[cell], lengths[cell]);
        }
      }
    } catch (IOException failure) {
      throw new IllegalStateException("the row does not fit in the block", failure);
    }
    size += output.getTotalBytesWritten();
  }

  /**
   * After {@link #createRequest}, returns the buffer if it is ordinary and the request has a copy.
   */
  byte @Nullable [] getSpareBuffer() {
    return isBufferShared || bytes.length > MAX_ORDINARY_BYTES ? null : bytes;
  }

  /** Returns a request with the block's id and rows, which retains little spare capacity. */
  AppendBlockRequest.Builder createRequest(boolean compresses) {
    AppendBlockRequest.Builder request = AppendBlockRequest.newBuilder().setBlockId(blockId);
    if (compresses
        && size >= MIN_COMPRESSED_BYTES
        && size <= MAX_ORDINARY_BYTES
        && ZstdFrames.hasNativeLibrary()) {
      return request
          .setUncompressedSize(size)
          .setRows(UnsafeByteOperations.unsafeWrap(ZstdFrames.compressBytes(bytes, size)));
    }
    isBufferShared = bytes.length - size <= size / SPARE_CAPACITY_DIVISOR;
    return request.setRows(
        isBufferShared
            ? UnsafeByteOperations.unsafeWrap(bytes, 0, size)
            : ByteString.copyFrom(bytes, 0, size));
  }
}
