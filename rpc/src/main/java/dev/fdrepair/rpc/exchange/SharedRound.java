package dev.fdrepair.rpc.exchange;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.Exchange.RoundResult;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.proto.PartialReduction;
import dev.fdrepair.rpc.proto.RoundTotals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * Runs one round of a host's logical workers as one round of the hosts, so that the number of
 * messages does not depend on the number of logical workers.
 */
final class SharedRound {
  private static final byte[] NO_BYTES = {};

  private final Exchange hosts;
  private final WorkerPlacement placement;
  private final ImmutableIntArray localWorkers;
  private final List<Input> inputs;

  /**
   * One logical worker's arguments.
   *
   * @param outgoing by receiver, or on all workers empty for only a reduction
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Input(byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {}

  /**
   * @param incoming by local worker and sender
   * @param totals the sums over all hosts
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Result(byte[][][] incoming, byte[] reduced, RoundTotals totals) {}

  /** {@code inputs} are those of the local workers, of which there is at least one, in order. */
  SharedRound(Exchange hosts, WorkerPlacement placement, List<Input> inputs) {
    this.hosts = hosts;
    this.placement = placement;
    this.inputs = inputs;
    localWorkers = placement.getWorkers(hosts.getWorkerIndex());
  }

  /** Every host calls it. */
  Result runRound(RoundTotals localTotals) {
    List<PartialReduction.Range> ranges = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      int worker = localWorkers.get(index);
      ranges.add(createRange(worker, worker + 1, inputs.get(index).contribution));
    }
    byte[] contribution = combineRanges(ranges, localTotals);
    BinaryOperator<byte[]> combiner = this::combineReductions;
    RoundResult result =
        inputs.getFirst().outgoing.length == 0
            ? new RoundResult(new byte[0][], hosts.reduceAll(contribution, combiner))
            : hosts.exchangeAndReduce(joinPayloads(), contribution, combiner);
    PartialReduction reduction = parseReduction(result.reduced());
    return new Result(
        splitPayloads(result.incoming()),
        reduction.getRanges(0).getValue().toByteArray(),
        reduction.getTotals());
  }

  /** Returns the message to each host. Consecutive hosts share that of a broadcast. */
  private byte[][] joinPayloads() {
    var messages = new byte[placement.getHostCount()][];
    for (int host = 0; host < messages.length; host++) {
      byte[] message = host == hosts.getWorkerIndex() ? NO_BYTES : joinPayloads(host);
      messages[host] =
          host > 0 && Arrays.equals(message, messages[host - 1]) ? messages[host - 1] : message;
    }
    return messages;
  }

  /** Returns a {@link PayloadBundle} that is ordered by sender and then by receiver. */
  private byte[] joinPayloads(int host) {
    ImmutableIntArray receivers = placement.getWorkers(host);
    var bundle = new PayloadBundle();
    for (int sender = 0; sender < inputs.size(); sender++) {
      for (int receiver = 0; receiver < receivers.length(); receiver++) {
        byte[] payload = inputs.get(sender).outgoing[receivers.get(receiver)];
        if (payload.length > 0) {
          bundle.addPayload(
              UnsafeByteOperations.unsafeWrap(payload), sender * receivers.length() + receiver);
        }
      }
    }
    return bundle.toByteArray();
  }

  /** Returns the payloads by local worker and sender, and releases {@code messages}. */
  private byte[][][] splitPayloads(byte[][] messages) {
    int localCount = inputs.size();
    var incoming = new byte[localCount][inputs.getFirst().outgoing.length][];
    if (messages.length == 0) {
      return incoming;
    }
    for (int receiver = 0; receiver < localCount; receiver++) {
      Arrays.fill(incoming[receiver], NO_BYTES);
      for (int sender = 0; sender < localCount; sender++) {
        incoming[receiver][localWorkers.get(sender)] =
            inputs.get(sender).outgoing[localWorkers.get(receiver)];
      }
    }
    for (int host = 0; host < messages.length; host++) {
      if (messages[host].length > 0) {
        ImmutableIntArray senders = placement.getWorkers(host);
        PayloadBundle.visitPayloads(
            UnsafeByteOperations.unsafeWrap(messages[host]),
            (payload, pair) ->
                incoming[pair % localCount][senders.get(pair / localCount)] =
                    payload.toByteArray());
        messages[host] = NO_BYTES;
      }
    }
    return incoming;
  }

  private byte[] combineReductions(byte[] leftBytes, byte[] rightBytes) {
    PartialReduction left = parseReduction(leftBytes);
    PartialReduction right = parseReduction(rightBytes);
    List<PartialReduction.Range> ranges = new ArrayList<>(left.getRangesList());
    ranges.addAll(right.getRangesList());
    return combineRanges(ranges, addTotals(left.getTotals(), right.getTotals()));
  }

  private static RoundTotals addTotals(RoundTotals left, RoundTotals right) {
    return (left.hasLoggedAvailableBytes() ? left : right)
        .toBuilder()
            .setAvailableBytes(Math.min(left.getAvailableBytes(), right.getAvailableBytes()))
            .setDigest(left.getDigest() + right.getDigest())
            .setBusyNanos(left.getBusyNanos() + right.getBusyNanos())
            .setDroppedLogCount(left.getDroppedLogCount() + right.getDroppedLogCount())
            .build();
  }

  /** A combiner need not be commutative, so only adjacent ranges of workers are combined. */
  private byte[] combineRanges(List<PartialReduction.Range> ranges, RoundTotals totals) {
    ranges.sort(Comparator.comparingInt(PartialReduction.Range::getStartWorker));
    List<PartialReduction.Range> combined = new ArrayList<>();
    for (PartialReduction.Range range : ranges) {
      if (combined.isEmpty() || combined.getLast().getEndWorker() != range.getStartWorker()) {
        combined.add(range);
      } else {
        PartialReduction.Range left = combined.removeLast();
        byte[] value =
            inputs
                .getFirst()
                .combiner
                .apply(left.getValue().toByteArray(), range.getValue().toByteArray());
        combined.add(createRange(left.getStartWorker(), range.getEndWorker(), value));
      }
    }
    return PartialReduction.newBuilder()
        .addAllRanges(combined)
        .setTotals(totals)
        .build()
        .toByteArray();
  }

  private static PartialReduction.Range createRange(int startWorker, int endWorker, byte[] value) {
    return PartialReduction.Range.newBuilder()
        .setStartWorker(startWorker)
        .setEndWorker(endWorker)
        .setValue(UnsafeByteOperations.unsafeWrap(value))
        .build();
  }

  private static PartialReduction parseReduction(byte[] bytes) {
    return Messages.parseMessage(PartialReduction.parser(), UnsafeByteOperations.unsafeWrap(bytes));
  }
}
