package dev.fdrepair.server.raft.log;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.env.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of checksummed frames, in the format that the package documentation specifies. */
public final class FrameFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(FrameFile.class);
  private static final int LENGTH_OFFSET = 4;
  private static final int PAYLOAD_CHECKSUM_OFFSET = 8;
  private static final int HEADER_CHECKSUM_OFFSET = 12;
  private static final int HEADER_BYTES = 16;

  private final Disk disk;
  private final Path path;

  /** A log file's name is random, so that no cell value can pass for one of its frames. */
  private final byte[] checksumSeed;

  /**
   * The valid frames of a file.
   *
   * @param validBytes the offset at which they end
   * @param isTorn whether bytes that contain no valid frame follow them
   */
  record Content<M>(List<M> messages, int validBytes, boolean isTorn) {}

  public FrameFile(Disk disk, Path path) {
    this.disk = disk;
    this.path = path;
    this.checksumSeed =
        getNameStem(String.valueOf(path.getFileName())).getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the part of a file name that the checksums cover, and that a rename must keep. */
  static String getNameStem(String name) {
    return name.split("\\.", 2)[0];
  }

  byte[] encodeFrame(MessageLite message) {
    int length = message.getSerializedSize();
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + length);
    try {
      message.writeTo(CodedOutputStream.newInstance(frame.array(), HEADER_BYTES, length));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    frame.putInt(FormatVersion.RAFT_FRAME.getCurrent()).putInt(length);
    frame.putInt(computePayloadChecksum(slicePayload(frame, 0)));
    return frame.putInt(computeHeaderChecksum(frame, 0)).array();
  }

  /** Atomically and durably replaces the file with one frame. */
  public void writeMessage(MessageLite message) {
    disk.writeFileAtomically(path, encodeFrame(message));
  }

  /** Reads a message that other nodes can supply again, so a corrupt file counts as absent. */
  public <M> Optional<M> readRecoverableMessage(Parser<M> parser) {
    try {
      return disk.exists(path)
          ? Optional.of(readCompleteFile(parser).getFirst())
          : Optional.empty();
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      LOGGER.warn("{}; the other nodes will supply its content", failure.getMessage());
      return Optional.empty();
    }
  }

  /** Reads a file that was fsynced as a whole, so that a torn frame is corruption too. */
  <M> List<M> readCompleteFile(Parser<M> parser) {
    Content<M> content = readContent(parser);
    if (content.isTorn()) {
      throw createCorruptionError(content.validBytes());
    }
    return content.messages();
  }

  /** Reads at least one frame. Throws CORRUPT_DATA for any damage other than a torn last frame. */
  <M> Content<M> readContent(Parser<M> parser) {
    if (!disk.exists(path)) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, path + " is missing");
    }
    ByteBuffer file = ByteBuffer.wrap(disk.readFile(path));
    List<M> messages = new ArrayList<>();
    int offset = 0;
    while (isValidFrame(file, offset)) {
      messages.add(parseFrame(file, offset, parser));
      offset += HEADER_BYTES + file.getInt(offset + LENGTH_OFFSET);
    }
    if (messages.isEmpty()
        || IntStream.range(offset, file.limit()).anyMatch(later -> isValidFrame(file, later))) {
      throw createCorruptionError(offset);
    }
    return new Content<>(messages, offset, offset < file.limit());
  }

  private boolean isValidFrame(ByteBuffer file, int offset) {
    int availableBytes = file.limit() - offset - HEADER_BYTES;
    return availableBytes >= 0
        && file.getInt(offset) != 0
        && file.getInt(offset + HEADER_CHECKSUM_OFFSET) == computeHeaderChecksum(file, offset)
        && Integer.compareUnsigned(file.getInt(offset + LENGTH_OFFSET), availableBytes) <= 0
        && file.getInt(offset + PAYLOAD_CHECKSUM_OFFSET)
            == computePayloadChecksum(slicePayload(file, offset));
  }

  private <M> M parseFrame(ByteBuffer file, int offset, Parser<M> parser) {
    FormatVersion.RAFT_FRAME.checkReadable(file.getInt(offset), path);
    try {
      return parser.parseFrom(slicePayload(file, offset));
    } catch (InvalidProtocolBufferException _) {
      throw createCorruptionError(offset);
    }
  }

  private static ByteBuffer slicePayload(ByteBuffer file, int offset) {
    return file.slice(offset + HEADER_BYTES, file.getInt(offset + LENGTH_OFFSET));
  }

  private int computeHeaderChecksum(ByteBuffer file, int offset) {
    var checksum = new CRC32C();
    checksum.update(checksumSeed);
    checksum.update(file.slice(offset, HEADER_CHECKSUM_OFFSET));
    return (int) checksum.getValue();
  }

  private static int computePayloadChecksum(ByteBuffer payload) {
    var checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }

  private FdRepairException createCorruptionError(int offset) {
    return new FdRepairException(
        ErrorCode.CORRUPT_DATA, "%s has an invalid frame at offset %d".formatted(path, offset));
  }
}
