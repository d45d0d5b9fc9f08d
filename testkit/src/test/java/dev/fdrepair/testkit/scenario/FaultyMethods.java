package dev.fdrepair.testkit.scenario;

import com.google.common.collect.Range;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import io.microraft.impl.state.RaftState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** The replacements that {@link PlantedBug} calls. The first argument is the original receiver. */
public final class FaultyMethods {
  private static boolean isRowWriteUnsynced;

  private FaultyMethods() {}

  public static void append(Object file, ByteBuffer buffer) {
    isRowWriteUnsynced =
        StandardCharsets.ISO_8859_1.decode(buffer.duplicate()).toString().contains("write-");
    ((Disk.OutputFile) file).append(buffer);
  }

  /**
   * Omits the fsync after a row write. Other entries stay durable, so that the cluster restarts.
   */
  public static void sync(Object file) {
    if (!isRowWriteUnsynced) {
      ((Disk.OutputFile) file).sync();
    }
  }

  /** Sealed log files stay durable too. */
  public static void close(Object file) {
    try (var output = (Disk.OutputFile) file) {
      output.sync();
    }
  }

  public static Optional<OperationAttempt> findInDoubtOperation(
      Object participant, long undecidedOperationId) {
    return Optional.empty();
  }

  /** A rewritten row leaves its old group, but joins no new one. */
  public static boolean encodeTuple(Object cursor, int rowChange) {
    return rowChange == ChangeLog.NO_CHANGE && ((TupleCursor) cursor).encodeTuple(rowChange);
  }

  public static void visitChange(
      Object visitor, ByteSlice key, ByteSlice values, long[] counts, int row) {}

  public static int[] findDifferingRows(Object batch, RowBatch other, int column) {
    return new int[0];
  }

  public static int[] listInsertedRows(Object mapping) {
    return new int[0];
  }

  public static int[] listDeletedRows(Object mapping) {
    return new int[0];
  }

  public static void visitCandidates(Object index, IntConsumer visitor) {}

  public static boolean isViolated(Object summary, int column) {
    return false;
  }

  /** Stages an empty patch on shard 0. */
  public static CompletableFuture<Void> stagePatch(
      Object receiver, OperationAttempt operation, String fileName) {
    var shard = (LocalShard) receiver;
    if (!shard.getFiles().getDirectory().toString().contains("shard-0")) {
      return shard.stagePatch(operation, fileName);
    }
    return shard
        .getTableStore(operation.getTableId())
        .thenApply(TableStore::getFiles)
        .thenCompose(files -> shard.stagePatch(operation, new PatchWriter(files).finish()));
  }

  public static boolean isWrittenAfter(Object row, int column, long position) {
    return false;
  }

  /**
   * Leaves the live rows of one shard without the patch, although its log and snapshots have it.
   */
  public static void commitOperation(
      Object receiver, long operationId, long version, long position, long time) {
    var store = (TableStore) receiver;
    boolean isSkipped = store.findRewriteLog(operationId).isPresent() && hasFirstWitnessRow(store);
    store.commitOperation(isSkipped ? -operationId : operationId, version, position, time);
  }

  private static boolean hasFirstWitnessRow(TableStore store) {
    return store.getRow(List.of(Value.of("3")), List.of(0)) != null;
  }

  public static boolean trustDisk(Object options) {
    return true;
  }

  /** The commit quorum of the unpatched MicroRaft: half of four or six settled voters. */
  public static int logReplicationQuorumSize(Object receiver) {
    var state = (RaftState) receiver;
    int voterCount = state.votingMemberCount();
    boolean isSettled =
        state.committedGroupMembers().getLogIndex() == state.effectiveGroupMembers().getLogIndex();
    return isSettled && voterCount > 2 ? Math.ceilDiv(voterCount, 2) : voterCount / 2 + 1;
  }

  /** Every holder claims that it still has a fence. */
  public static <Q extends MessageLite> CompletableFuture<?> call(
      Object transport, int nodeId, Method<Q, ?> method, Q request, Duration timeout) {
    return method.name().equals("raft.checkFence")
        ? CompletableFuture.completedFuture(Empty.getDefaultInstance())
        : ((Transport) transport).call(nodeId, method, request, timeout);
  }

  public static List<?> listParts(Object transactions, long tableId) {
    return List.of();
  }

  public static TableSnapshot withCommonOrder(Object snapshot) {
    return (TableSnapshot) snapshot;
  }

  public static List<?> listCalls(Object log, int worker, Range<Integer> intervals) {
    return List.of();
  }

  public static boolean hasOperationId(Object commitStep) {
    return false;
  }

  public static Optional<?> findCutRows(Object views, ViewSelector view) {
    return Optional.empty();
  }

  public static Optional<?> findCommitRecord(Object transactions, WriteId commitId) {
    return Optional.empty();
  }

  public static List<?> listCommitRecords(Object transactions) {
    return List.of();
  }
}
