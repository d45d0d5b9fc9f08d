package dev.fdrepair.rpc.exchange;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.proto.WorkerCall;
import java.util.ArrayList;
import java.util.List;

/**
 * What one logical worker has sent in its rounds, and its calls to and from other nodes. The logs
 * of the surviving workers are the whole input of a lost one.
 *
 * <p>A log must never make a job exceed its budget. So it reserves nothing, and is dropped instead
 * when it reaches its limit or the job's pool fills up. Thread-safe.
 */
final class WorkerLog {
  private final int worker;
  private final long maxBytes;
  private final MemoryAccount memory;
  private final List<Round> rounds = new ArrayList<>();
  private final ListMultimap<CallKey, WorkerCall> calls =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private int roundCount;
  private long byteCount;
  private boolean isDropped;

  /**
   * @param outgoing by receiver, or empty for only a reduction
   * @param digest the hash of this worker's input
   * @param totalDigest the sum of all workers' digests
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Round(byte[][] outgoing, long digest, byte[] reduced, long totalDigest) {}

  private record CallKey(int interval, int peer) {}

  WorkerLog(int worker, long maxBytes, MemoryAccount memory) {
    this.worker = worker;
    this.maxBytes = maxBytes;
    this.memory = memory;
    isDropped = maxBytes == 0;
  }

  synchronized boolean isDropped() {
    return isDropped;
  }

  /** Returns the number of rounds that the worker has completed. */
  synchronized int getRoundCount() {
    return roundCount;
  }

  synchronized void addRound(Round round) {
    roundCount++;
    long roundBytes = round.reduced.length;
    for (byte[] payload : round.outgoing) {
      roundBytes += payload.length;
    }
    if (tryAddBytes(roundBytes)) {
      rounds.add(round);
    }
  }

  synchronized void addCall(WorkerCall call) {
    if (tryAddBytes(call.getSerializedSize())) {
      int peer = call.getCaller() == worker ? call.getCallee() : call.getCaller();
      calls.put(new CallKey(call.getInterval(), peer), call);
    }
  }

  synchronized Round getRound(int round) {
    checkRetained();
    return rounds.get(round);
  }

  /** Returns the calls to and from {@code peer}, in order. */
  synchronized List<WorkerCall> listCalls(int interval, int peer) {
    checkRetained();
    return List.copyOf(calls.get(new CallKey(interval, peer)));
  }

  private void checkRetained() {
    if (isDropped) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "the messages of worker " + worker + " did not fit into its log");
    }
  }

  private boolean tryAddBytes(long addedBytes) {
    byteCount += addedBytes;
    if (!isDropped && (byteCount > maxBytes || memory.isPoolNearlyFull())) {
      isDropped = true;
      rounds.clear();
      calls.clear();
    }
    return !isDropped;
  }
}
