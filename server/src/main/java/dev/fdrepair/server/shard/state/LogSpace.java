package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.server.raft.RaftGroup;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Refuses a shard's row writes and backup cuts before they fill the disks of a majority. Its
 * replicas would stop, and then nothing could be read or dropped. Thread-safe.
 */
final class LogSpace {
  /** The writes in flight are in no measurement yet, and about six replicas share each disk. */
  private static final int REPLICAS_PER_DISK = 6;

  private final RaftGroup<?> group;
  private final AtomicLong pendingBytes = new AtomicLong();

  LogSpace(RaftGroup<?> group) {
    this.group = group;
  }

  /** Throws ABORTED unless every replica of a disk can flush {@code byteCount} bytes. */
  void checkFlush(long byteCount) {
    OptionalLong freeBytes = group.findMajorityFreeBytes();
    if (freeBytes.isPresent()
        && REPLICAS_PER_DISK * byteCount > DiskReserve.getCutBytes(freeBytes.getAsLong())) {
      throw new FdRepairException(ErrorCode.ABORTED, describeFullDisks(freeBytes.getAsLong()));
    }
  }

  /** Calls {@code proposer}, which appends {@code request}, or throws OVERLOADED. */
  <T> CompletableFuture<T> admitWrite(
      WriteRequest request, Supplier<CompletableFuture<T>> proposer) {
    OptionalLong freeBytes = group.findMajorityFreeBytes();
    if (freeBytes.isEmpty()) {
      return proposer.get();
    }
    long byteCount = request.getSerializedSize();
    if (REPLICAS_PER_DISK * pendingBytes.getAndAdd(byteCount) + byteCount
        > DiskReserve.getRowWriteBytes(freeBytes.getAsLong())) {
      pendingBytes.addAndGet(-byteCount);
      throw new FdRepairException(ErrorCode.OVERLOADED, describeFullDisks(freeBytes.getAsLong()));
    }
    return CompletableFuture.completedFuture(proposer)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> pendingBytes.addAndGet(-byteCount));
  }

  private String describeFullDisks(long freeBytes) {
    return "the disks of %s are full, with %d MiB free; add space or drop a table"
        .formatted(group.getId(), freeBytes >> 20);
  }
}
