package dev.fdrepair.rpc.exchange;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.ScratchBuffer;
import dev.fdrepair.rpc.proto.WorkerCall;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one logical worker has sent in its rounds, and its calls to and from other nodes. The logs
 * of the surviving workers are the whole input of a lost one.
 *
 * <p>A log must never make a job fail. So it reserves no memory, spills the rounds that exceed its
 * limit, and is dropped if that is impossible. The host's task owns the rounds, and any thread may
 * use the other methods.
 */
final class WorkerLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerLog.class);

  /** A smaller round is not worth a file. */
  private static final int MIN_SPILLED_BYTES = 128 << 10;

  private final int worker;
  private final WorkerPlan.LogLimits limits;
  private final List<Supplier<Round>> rounds = new ArrayList<>();
  private final Queue<Integer> spillableRounds = new ArrayDeque<>();
  private long spillableBytes;
  private int roundCount;
  private volatile boolean isDropped;

  @GuardedBy("this")
  private final ListMultimap<CallKey, WorkerCall> calls =
      MultimapBuilder.hashKeys().arrayListValues().build();

  @GuardedBy("this")
  private long callBytes;

  /**
   * @param outgoing by receiver, or empty for only a reduction
   * @param digest the hash of this worker's input
   * @param totalDigest the sum of all workers' digests
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Round(byte[][] outgoing, long digest, byte[] reduced, long totalDigest) {
    long countPayloadBytes() {
      return Arrays.stream(outgoing).mapToLong(payload -> payload.length).sum();
    }

    Round withOutgoing(byte[][] payloads) {
      return new Round(payloads, digest, reduced, totalDigest);
    }
  }

  private record CallKey(int interval, int peer) {}

  WorkerLog(int worker, WorkerPlan.LogLimits limits) {
    this.worker = worker;
    this.limits = limits;
    isDropped = limits.maxHeapBytes() == 0;
  }

  boolean isDropped() {
    return isDropped;
  }

  /** Returns the number of rounds that the worker has completed. */
  int getRoundCount() {
    return roundCount;
  }

  void addRound(Round round) {
    roundCount++;
    if (isDropped) {
      rounds.clear();
      return;
    }
    if (round.countPayloadBytes() >= MIN_SPILLED_BYTES) {
      spillableRounds.add(rounds.size());
      spillableBytes += round.countPayloadBytes();
    }
    rounds.add(() -> round);
    try {
      while (spillableBytes > limits.maxHeapBytes()) {
        spillRound(spillableRounds.remove());
      }
    } catch (FdRepairException | UncheckedIOException | ArithmeticException failure) {
      dropLog(String.valueOf(failure.getMessage()));
      rounds.clear();
    }
  }

  synchronized void addCall(WorkerCall call) {
    callBytes += call.getSerializedSize();
    if (callBytes > limits.maxHeapBytes()) {
      dropLog("its calls exceed " + limits.maxHeapBytes() + " bytes");
    } else if (!isDropped) {
      int peer = call.getCaller() == worker ? call.getCallee() : call.getCaller();
      calls.put(new CallKey(call.getInterval(), peer), call);
    }
  }

  Round getRound(int round) {
    checkRetained();
    return rounds.get(round).get();
  }

  /** Returns the calls to and from {@code peer}, in order. */
  synchronized List<WorkerCall> listCalls(int interval, int peer) {
    checkRetained();
    return List.copyOf(calls.get(new CallKey(interval, peer)));
  }

  private void spillRound(int index) {
    Round round = rounds.get(index).get();
    ScratchBuffer buffer = limits.space().allocateBytes(Math.toIntExact(round.countPayloadBytes()));
    int[] offsets = new int[round.outgoing.length + 1];
    for (int receiver = 0; receiver < round.outgoing.length; receiver++) {
      byte[] payload = round.outgoing[receiver];
      buffer.putBytes(offsets[receiver], payload, 0, payload.length);
      offsets[receiver + 1] = offsets[receiver] + payload.length;
    }
    spillableBytes -= buffer.getLength();
    Round header = round.withOutgoing(new byte[0][]);
    rounds.set(index, () -> header.withOutgoing(readPayloads(buffer, offsets)));
  }

  private static byte[][] readPayloads(ScratchBuffer buffer, int[] offsets) {
    var payloads = new byte[offsets.length - 1][];
    for (int receiver = 0; receiver < payloads.length; receiver++) {
      payloads[receiver] = new byte[offsets[receiver + 1] - offsets[receiver]];
      buffer.getBytes().get(offsets[receiver], payloads[receiver]);
    }
    buffer.verifyChecksum();
    return payloads;
  }

  private synchronized void dropLog(String reason) {
    if (!isDropped) {
      LOGGER.info(
          "Worker {} keeps no log, so a lost node will cost the attempt: {}", worker, reason);
    }
    isDropped = true;
    calls.clear();
  }

  private void checkRetained() {
    if (isDropped) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "worker " + worker + " has kept no log");
    }
  }
}
