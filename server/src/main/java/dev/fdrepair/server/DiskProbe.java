package dev.fdrepair.server;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Fsyncs a file of one byte periodically, because idle replicas do not notice that their disk
 * hangs, fails or has been emptied. Thread-safe.
 */
final class DiskProbe {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Disk disk;
  private final Path identityFile;
  private final BooleanSupplier hasStoppedReplica;
  private final Duration rebuildDelay;
  private final Executor executor;
  private volatile long resultNanos;
  private volatile long successNanos;
  private volatile boolean isNearlyFull;

  /** Empty if the last probe succeeded. */
  private volatile String failureMessage = "";

  /** Probes the directory of {@code identityFile} until the scheduler is closed. */
  static DiskProbe start(
      Environment environment,
      Path identityFile,
      BooleanSupplier hasStoppedReplica,
      Duration rebuildDelay) {
    var probe = new DiskProbe(environment, identityFile, hasStoppedReplica, rebuildDelay);
    probe.executor.execute(probe::probeDisk);
    return probe;
  }

  private DiskProbe(
      Environment environment,
      Path identityFile,
      BooleanSupplier hasStoppedReplica,
      Duration rebuildDelay) {
    this.hasStoppedReplica = hasStoppedReplica;
    this.rebuildDelay = rebuildDelay;
    this.scheduler = environment.scheduler();
    this.disk = environment.disk();
    this.identityFile = identityFile;
    this.executor = scheduler.createSerialExecutor("disk-probe");
    this.resultNanos = scheduler.getNanoTime();
    this.successNanos = resultNanos;
  }

  /** Returns {@code status}, but without an active replica unless the disk works. */
  NodeStatus applyResult(NodeStatus status) {
    String detail =
        isOverdueBy(Duration.ZERO)
            ? "the disk has completed no fsync for " + MAX_RESULT_AGE.toSeconds() + " s"
            : failureMessage;
    if (detail.isEmpty()) {
      return isNearlyFull ? status.toBuilder().setHasNearlyFullDisk(true).build() : status;
    }
    NodeStatus.Builder result =
        status.toBuilder()
            .setState(NodeStatus.State.RECOVERING)
            .setDiskFailureMillis(
                Math.max(1, Duration.ofNanos(scheduler.getNanoTime() - successNanos).toMillis()));
    result.getReplicasBuilderList().stream()
        .filter(ReplicaStatus.Builder::getActive)
        .forEach(replica -> replica.setActive(false).setDetail(detail));
    return result.build();
  }

  /** Whether the disk has counted as hung for more than {@code delay}. */
  boolean isOverdueBy(Duration delay) {
    return scheduler.getNanoTime() - resultNanos > MAX_RESULT_AGE.plus(delay).toNanos();
  }

  /** The probe's byte fits on a full disk too, in the block that its truncation has freed. */
  private String describeDirectoryFailure() {
    if (!disk.exists(identityFile)) {
      return identityFile + " has been deleted; restart the node";
    }
    // Replicas that have been rebuilt must not move back before there is space.
    boolean isLost = scheduler.getNanoTime() - successNanos > rebuildDelay.toNanos();
    return (isLost || hasStoppedReplica.getAsBoolean()) && DiskReserve.isFull(disk, identityFile)
        ? "the disk is full"
        : "";
  }

  private void probeDisk() {
    try (Disk.OutputFile file = disk.openForAppend(identityFile.resolveSibling("disk-probe"), 0)) {
      file.append(ByteBuffer.allocate(1));
      file.sync();
      failureMessage = describeDirectoryFailure();
      isNearlyFull = failureMessage.isEmpty() && DiskReserve.isNearlyFull(disk, identityFile);
    } catch (UncheckedIOException failure) {
      failureMessage = "cannot write to the data directory: " + failure.getMessage();
    }
    resultNanos = scheduler.getNanoTime();
    if (failureMessage.isEmpty()) {
      successNanos = resultNanos;
    }
    scheduler.schedule(PROBE_INTERVAL, () -> executor.execute(this::probeDisk));
  }
}
