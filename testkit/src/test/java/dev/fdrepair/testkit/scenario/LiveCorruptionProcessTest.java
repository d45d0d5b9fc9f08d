package dev.fdrepair.testkit.scenario;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.storage.file.FileKind;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Like {@link LiveCorruptionTest}, on the files and mappings of node processes. */
class LiveCorruptionProcessTest {
  private static final int POSITION_COUNT = Integer.getInteger("corruption.positionCount", 2);
  private static final int NODE_COUNT = 3;
  private static final NodeOptions NODE_OPTIONS = NodeOptions.SHORT_LIVED.withHeapBytes(384 << 20);

  private final SplittableRandom random = new SplittableRandom(Long.getLong("corruption.seed", 1));

  @Test
  void flippedBitNeverLeavesItsNode(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = LocalCluster.create(directory, NODE_COUNT, OptionalInt.empty())) {
      cluster.start(NODE_OPTIONS);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        var workload = new CorruptionWorkload(client, random.split());
        workload.createTables();
        for (int position = 0; position < POSITION_COUNT; position++) {
          runWithFlippedBit(cluster, cluster.getNode(random.nextInt(NODE_COUNT)), workload);
        }
      }
    }
  }

  /** The node is then rebuilt from the others, which verify each file that they send. */
  private void runWithFlippedBit(LocalCluster cluster, LocalNode node, CorruptionWorkload workload)
      throws IOException {
    workload.runSteps(1);
    CompletableFuture<String> flip =
        CompletableFuture.supplyAsync(
            () -> flipBit(node),
            CompletableFuture.delayedExecutor(random.nextInt(300), TimeUnit.MILLISECONDS));
    workload.runSteps(CorruptionWorkload.STEPS_PER_COMPACTION);
    String position = flip.join();
    node.checkRunning();
    cluster.start(NODE_OPTIONS);
    node.kill();
    workload.checkRows();
    System.out.printf("%s, detected: %b%n", position, hasLoggedCorruption(node));

    MoreFiles.deleteRecursively(node.getDataDirectory());
    Files.delete(node.getLogFile());
    cluster.start(NODE_OPTIONS);
    for (LocalNode other : cluster.getNodes()) {
      assertThat(hasLoggedCorruption(other))
          .as("node %d after %s", other.nodeId(), position)
          .isFalse();
    }
  }

  private static boolean hasLoggedCorruption(LocalNode node) throws IOException {
    return Files.readString(node.getLogFile()).contains("has a corrupt file");
  }

  /**
   * Describes the bit that it has flipped. Most files are small and obsolete, so half of the
   * positions are drawn from the segments.
   */
  private String flipBit(LocalNode node) {
    boolean selectsSegment = random.nextBoolean();
    while (true) {
      // Unlike Files.walk, this traversal tolerates files that the node deletes meanwhile.
      List<File> files =
          Streams.stream(fileTraverser().breadthFirst(node.getDataDirectory().toFile()))
              .filter(File::isFile)
              .filter(file -> !selectsSegment || FileKind.SEGMENT.matchesName(file.getName()))
              .toList();
      long offset = random.nextLong(files.stream().mapToLong(File::length).sum());
      for (File file : files) {
        long length = file.length();
        if (offset >= 0 && offset < length && tryFlipBit(file.toPath(), offset)) {
          return "a flip at offset %d of %s".formatted(offset, file);
        }
        offset -= length;
      }
    }
  }

  /** Writes in place, so that the node's mapping changes. False if the byte no longer exists. */
  private boolean tryFlipBit(Path file, long offset) {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      if (channel.read(buffer, offset) != 1) {
        return false;
      }
      buffer.put(0, (byte) (buffer.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
      return channel.write(buffer.flip(), offset) == 1;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
