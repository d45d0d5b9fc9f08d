package dev.fdrepair.rpc.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes indexed payloads that share a message. An index without a payload takes no space, and
 * equal payloads at consecutive indexes, such as those of a broadcast, are written once. Not
 * thread-safe.
 *
 * <p>Each <em>run</em> of equal payloads starts with a varint: the number of skipped indexes,
 * shifted left, above a flag for a run of several. The length of such a run follows as a varint,
 * and then the payload as a protobuf byte string.
 */
final class PayloadBundle {
  private static final byte[] NO_BYTES = {};

  private final List<Run> runs = new ArrayList<>();
  private int nextIndex;

  private static final class Run {
    final int skippedCount;
    final ByteString payload;
    int length = 1;

    Run(int skippedCount, ByteString payload) {
      this.skippedCount = skippedCount;
      this.payload = payload;
    }

    int getHeader() {
      return skippedCount << 1 | (length > 1 ? 1 : 0);
    }
  }

  /** Adds {@code payload} unless it is null. {@code index} exceeds those of all earlier calls. */
  void addPayload(@Nullable ByteString payload, int index) {
    if (payload == null) {
      return;
    }
    if (index == nextIndex && !runs.isEmpty() && runs.getLast().payload.equals(payload)) {
      runs.getLast().length++;
    } else {
      runs.add(new Run(index - nextIndex, payload));
    }
    nextIndex = index + 1;
  }

  byte[] toByteArray() {
    if (runs.isEmpty()) {
      return NO_BYTES;
    }
    long byteCount = 0;
    for (Run run : runs) {
      byteCount += CodedOutputStream.computeUInt32SizeNoTag(run.getHeader());
      byteCount += run.length > 1 ? CodedOutputStream.computeUInt32SizeNoTag(run.length) : 0;
      byteCount += CodedOutputStream.computeBytesSizeNoTag(run.payload);
    }
    byte[] bytes = new byte[Math.toIntExact(byteCount)];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (Run run : runs) {
        output.writeUInt32NoTag(run.getHeader());
        if (run.length > 1) {
          output.writeUInt32NoTag(run.length);
        }
        output.writeBytesNoTag(run.payload);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes;
  }

  /**
   * Passes each payload of {@code bundle} and its index to {@code visitor}, in order. The indexes
   * of a run get the same instance, which is a view of {@code bundle}.
   */
  static void visitPayloads(ByteString bundle, ObjIntConsumer<ByteString> visitor) {
    if (bundle.isEmpty()) {
      return;
    }
    CodedInputStream input = bundle.newCodedInput();
    input.enableAliasing(true);
    try {
      for (int index = 0; !input.isAtEnd(); ) {
        int header = input.readUInt32();
        index += header >>> 1;
        int endIndex = index + ((header & 1) == 0 ? 1 : input.readUInt32());
        for (ByteString payload = input.readBytes(); index < endIndex; index++) {
          visitor.accept(payload, index);
        }
      }
    } catch (IOException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "a bundle of " + bundle.size() + " bytes is malformed", failure);
    }
  }
}
