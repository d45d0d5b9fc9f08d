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
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Fsyncs a file of one byte periodically, because idle replicas do not notice that their disk
 * hangs, is slow, fails or has been emptied. Thread-safe.
 */
final class DiskProbe {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(10);
  private static final int LATENCY_SAMPLE_COUNT = 5;

  /** Smaller differences do not matter, and would change the status of a healthy node. */
  private static final long LATENCY_RESOLUTION_MILLIS = 100;

  private final Scheduler scheduler;
  private final Disk disk;
  private final Path identityFile;
  private final BooleanSupplier hasStoppedReplica;
  private final Duration rebuildDelay;
  private final Executor executor;
  private volatile long resultNanos;
  private volatile long successNanos;
  private volatile boolean isNearlyFull;
  private volatile long medianLatencyMillis;

  /** Confined to the executor. */
  private final Queue<Long> recentLatencies =
      new ArrayDeque<>(Collections.nCopies(LATENCY_SAMPLE_COUNT, 0L));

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
      return status.toBuilder()
          .setHasNearlyFullDisk(isNearlyFull)
          .setFsyncMillis(medianLatencyMillis)
          .build();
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

  /** {@code latency} includes the delay of the probe's start, so a starved process is slow too. */
  private void recordLatency(Duration latency) {
    recentLatencies.remove();
    recentLatencies.add(
        Math.max(0, latency.toMillis()) / LATENCY_RESOLUTION_MILLIS * LATENCY_RESOLUTION_MILLIS);
    medianLatencyMillis = recentLatencies.stream().sorted().toList().get(LATENCY_SAMPLE_COUNT / 2);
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
    long nowNanos = scheduler.getNanoTime();
    recordLatency(Duration.ofNanos(nowNanos - resultNanos).minus(PROBE_INTERVAL));
    resultNanos = nowNanos;
    if (failureMessage.isEmpty()) {
      successNanos = resultNanos;
    }
    scheduler.schedule(PROBE_INTERVAL, () -> executor.execute(this::probeDisk));
  }
}
