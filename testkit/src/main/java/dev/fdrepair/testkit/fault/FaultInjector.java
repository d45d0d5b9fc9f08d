package dev.fdrepair.testkit.fault;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.storage.file.FileKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;

/** Starts and ends one {@link Fault} at a time. */
final class FaultInjector {
  private final ProxiedCluster cluster;
  private final RandomGenerator random;

  FaultInjector(ProxiedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Copies the data directory for {@link Fault#OLD_DISK}, with the node paused meanwhile. */
  void backUpDisk(LocalNode node) throws IOException {
    sendSignal(node, "STOP");
    DiskDamage.deleteDirectory(getBackupDirectory(node));
    DiskDamage.copyDirectory(node.getDataDirectory(), getBackupDirectory(node));
    sendSignal(node, "CONT");
  }

  void startFault(Fault fault, LocalNode node) throws IOException {
    switch (fault) {
      case KILL, EMPTY_DISK, OLD_DISK, TORN_LOG_TAIL, CORRUPT_SEGMENTS, CORRUPT_ALL_FILES ->
          node.kill();
      case PAUSE -> sendSignal(node, "STOP");
      case PARTITION, OUTBOUND_PARTITION, INBOUND_PARTITION -> partitionNode(fault, node.nodeId());
      case FULL_DISK -> setFileSizeLimit(node, "0");
      case CLUSTER_RESTART -> cluster.killNodes();
    }
  }

  void endFault(Fault fault, LocalNode node) throws IOException {
    switch (fault) {
      case PAUSE -> sendSignal(node, "CONT");
      case PARTITION, OUTBOUND_PARTITION, INBOUND_PARTITION -> cluster.getNetwork().unblockAll();
      case FULL_DISK -> setFileSizeLimit(node, "unlimited");
      case KILL, CLUSTER_RESTART -> cluster.startNodes();
      case EMPTY_DISK, OLD_DISK, TORN_LOG_TAIL, CORRUPT_SEGMENTS, CORRUPT_ALL_FILES -> {
        damageDisk(fault, node);
        cluster.startNodes();
      }
    }
  }

  private void damageDisk(Fault fault, LocalNode node) throws IOException {
    Path dataDirectory = node.getDataDirectory();
    if (fault == Fault.TORN_LOG_TAIL) {
      DiskDamage.tearLogTails(dataDirectory, random);
    } else if (fault == Fault.CORRUPT_SEGMENTS) {
      DiskDamage.corruptFiles(dataDirectory, FileKind.SEGMENT.getSuffix(), random);
    } else if (fault == Fault.CORRUPT_ALL_FILES) {
      DiskDamage.corruptFiles(dataDirectory.resolve("groups"), "", random);
    } else {
      DiskDamage.deleteDirectory(dataDirectory);
      if (fault == Fault.OLD_DISK) {
        DiskDamage.copyDirectory(getBackupDirectory(node), dataDirectory);
      }
    }
  }

  private void partitionNode(Fault fault, int nodeId) {
    for (LocalNode peer : cluster.getNodes()) {
      if (fault != Fault.INBOUND_PARTITION) {
        cluster.getNetwork().blockDirection(nodeId, peer.nodeId());
      }
      if (fault != Fault.OUTBOUND_PARTITION) {
        cluster.getNetwork().blockDirection(peer.nodeId(), nodeId);
      }
    }
  }

  private static Path getBackupDirectory(LocalNode node) {
    return node.getDataDirectory().resolveSibling("backup");
  }

  private static void sendSignal(LocalNode node, String signal) throws IOException {
    runCommand(List.of("sh", "-c", "kill -" + signal + " " + ProxiedCluster.getPid(node)));
  }

  private static void setFileSizeLimit(LocalNode node, String softLimit) throws IOException {
    runCommand(
        List.of(
            "prlimit",
            "--pid",
            Long.toString(ProxiedCluster.getPid(node)),
            "--fsize=" + softLimit + ":"));
  }

  private static void runCommand(List<String> command) throws IOException {
    int exitCode =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
            .onExit()
            .join()
            .exitValue();
    checkState(exitCode == 0, "%s exited with code %s", command, exitCode);
  }
}
