package dev.fdrepair.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.IOException;

/**
 * Refuses a request whose objects would not fit in the heap, before it is parsed. A field of two
 * bytes can become an object.
 */
final class FieldCountLimit {
  private static final long MAX_FIELD_COUNT = Runtime.getRuntime().maxMemory() / 400;

  /** The parser refuses deeper messages. */
  private static final int MAX_DEPTH = 100;

  private final CodedInputStream input;
  private long fieldCount;

  private FieldCountLimit(ByteString payload) {
    input = payload.newCodedInput();
  }

  /** Throws LIMIT_EXCEEDED, or INVALID_INPUT for a malformed {@code payload}. */
  static void checkRequest(Parser<?> parser, ByteString payload) {
    if (payload.size() > MAX_FIELD_COUNT
        && Messages.parseMessage(parser, ByteString.EMPTY) instanceof Message type) {
      try {
        new FieldCountLimit(payload).countFields(type.getDescriptorForType(), 0);
      } catch (IOException failure) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, "malformed message: " + failure.getMessage(), failure);
      }
    }
  }

  /** A single number is stored in its message. The parser retains a field of the wrong type. */
  private static boolean needsAllocation(FieldDescriptor field, int wireType) {
    return field.isRepeated()
        || wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
        || wireType != field.getLiteType().getWireType();
  }

  private void countFields(Descriptor type, int depth) throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (field == null || wireType == WireFormat.WIRETYPE_START_GROUP) {
        throw new IOException("%s has no field with the tag %d".formatted(type.getName(), tag));
      }
      if (needsAllocation(field, wireType) && ++fieldCount > MAX_FIELD_COUNT) {
        throw new FdRepairException(
            ErrorCode.LIMIT_EXCEEDED,
            "the request has more than the limit of %d keys, values and other fields; split it, or start the nodes with a larger --memory"
                .formatted(MAX_FIELD_COUNT));
      }
      if (field.getType() == FieldDescriptor.Type.MESSAGE
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
          && depth < MAX_DEPTH) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        countFields(field.getMessageType(), depth + 1);
        input.popLimit(outerLimit);
      } else {
        var _ = input.skipField(tag);
      }
    }
  }
}
