package dev.fdrepair.rpc.exchange;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.Exchange.RoundResult;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.proto.ExchangeBundle;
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

  /** A host's message has the payloads by sender and then by receiver, or is empty if all are. */
  private byte[][] joinPayloads() {
    var messages = new byte[placement.getHostCount()][];
    Arrays.setAll(
        messages,
        host -> {
          ExchangeBundle.Builder bundle = ExchangeBundle.newBuilder();
          boolean isEmpty = true;
          for (int index = 0; host != hosts.getWorkerIndex() && index < inputs.size(); index++) {
            for (int receiver : placement.getWorkers(host).toArray()) {
              byte[] payload = inputs.get(index).outgoing[receiver];
              bundle.addPayloads(UnsafeByteOperations.unsafeWrap(payload));
              isEmpty &= payload.length == 0;
            }
          }
          return isEmpty ? NO_BYTES : bundle.build().toByteArray();
        });
    return messages;
  }

  /** Returns the payloads by local worker and sender, and releases {@code messages}. */
  private byte[][][] splitPayloads(byte[][] messages) {
    var incoming = new byte[inputs.size()][inputs.getFirst().outgoing.length][];
    for (int host = 0; host < messages.length; host++) {
      List<ByteString> payloads =
          Messages.parseMessage(
                  ExchangeBundle.parser(), UnsafeByteOperations.unsafeWrap(messages[host]))
              .getPayloadsList();
      messages[host] = NO_BYTES;
      ImmutableIntArray senders = placement.getWorkers(host);
      for (int sender = 0; sender < senders.length(); sender++) {
        for (int receiver = 0; receiver < inputs.size(); receiver++) {
          byte[] payload;
          if (host == hosts.getWorkerIndex()) {
            payload = inputs.get(sender).outgoing[localWorkers.get(receiver)];
          } else if (payloads.isEmpty()) {
            payload = NO_BYTES;
          } else {
            payload = payloads.get(sender * inputs.size() + receiver).toByteArray();
          }
          incoming[receiver][senders.get(sender)] = payload;
        }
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
