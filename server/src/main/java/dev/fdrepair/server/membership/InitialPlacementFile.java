package dev.fdrepair.server.membership;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.Int32Value;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.server.raft.log.FrameFile;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A checksum of the initial placement with which a data directory has been used. Under another
 * placement, a group would start again on nodes that lack its data.
 */
public final class InitialPlacementFile {
  private InitialPlacementFile() {}

  /** Stores the checksum for {@code config}, or throws INVALID_INPUT if another one is stored. */
  public static void checkPlacement(Disk disk, Path dataDirectory, ClusterConfig config) {
    Path path = dataDirectory.resolve("initial-placement");
    var file = new FrameFile(disk, path);
    Int32Value checksum = computeChecksum(ShardMap.createInitial(config));
    Optional<Int32Value> storedChecksum = file.readRecoverableMessage(Int32Value.parser());
    if (storedChecksum.isEmpty()) {
      file.writeMessage(checksum);
    } else if (!storedChecksum.get().equals(checksum)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "cluster.properties places the shards differently than at the last start. Keep each zone, and for each changed host add node.K.initial_host=OLD_HOST."
              + " If it does describe the cluster as it was created and all other nodes run, move this data directory aside and start the node with an empty one;"
              + " if they refuse that correct file too, delete "
              + path);
    }
  }

  private static Int32Value computeChecksum(ShardMap shardMap) {
    Hasher hasher = Hashing.crc32c().newHasher();
    shardMap
        .streamGroups()
        .forEach(group -> shardMap.getReplicas(group).stream().sorted().forEach(hasher::putInt));
    return Int32Value.of(hasher.hash().asInt());
  }
}
