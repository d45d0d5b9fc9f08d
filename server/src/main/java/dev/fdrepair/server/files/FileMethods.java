package dev.fdrepair.server.files;

import com.google.protobuf.Empty;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.server.files.proto.Chunk;
import dev.fdrepair.server.files.proto.ChunkRequest;
import dev.fdrepair.server.files.proto.FetchProgress;
import dev.fdrepair.server.files.proto.FileList;
import java.time.Duration;

/** The remote procedures of file transfer, and the constants on which both sides agree. */
final class FileMethods {
  /** The size of every chunk but a file's last. */
  static final int CHUNK_BYTES = 128 << 10;

  /**
   * A compressed response joins this many chunks. It is then under twice as large as an
   * uncompressed one, and a night's feeds take half as many packets.
   */
  static final int COMPRESSED_CHUNK_COUNT = 3;

  /** The longest time for which {@link #FETCH} withholds its response. */
  static final Duration FETCH_POLL_INTERVAL = Duration.ofSeconds(1);

  static final Method<FileList, FetchProgress> FETCH =
      Method.of("files.fetch", Role.NODE, FileList.parser(), FetchProgress.parser());
  static final Method<FileList, Empty> RELEASE =
      Method.of("files.release", Role.NODE, FileList.parser(), Empty.parser());
  static final Method<ChunkRequest, Chunk> READ_CHUNK =
      Method.of("files.readChunk", Role.NODE, ChunkRequest.parser(), Chunk.parser())
          .withTrafficClass(TrafficClass.BULK);
  static final Method<ChunkRequest, Chunk> READ_PATCH_CHUNK =
      Method.of("files.readPatchChunk", Role.NODE, ChunkRequest.parser(), Chunk.parser())
          .withTrafficClass(TrafficClass.PASS);

  private FileMethods() {}

  static Method<ChunkRequest, Chunk> getReadMethod(String name) {
    return isUrgent(name) ? READ_PATCH_CHUNK : READ_CHUNK;
  }

  /** A pass waits for its patch, so that transfer yields to no other work. */
  static boolean isUrgent(String name) {
    return name.endsWith("." + ReplicatedFiles.PATCH_EXTENSION);
  }
}
