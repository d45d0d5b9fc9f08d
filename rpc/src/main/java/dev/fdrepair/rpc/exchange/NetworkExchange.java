package dev.fdrepair.rpc.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.proto.ExchangeBundle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;

/** One worker's collective operations. Any thread may call {@link #close}. */
public final class NetworkExchange implements Exchange, AutoCloseable {
  /** Up to this worker count, a second hop costs more than the messages that it saves. */
  private static final int MAX_WORKERS_WITHOUT_GRID = 24;

  /** A relayed payload crosses the network twice, so only small ones use the grid. */
  private static final int MAX_RELAYED_BYTES = 2_048;

  private static final int REDUCTION_FAN_IN = 20;

  // The steps of a round. Each has its own message tag.
  private static final int DIRECT_STEP = 0;
  private static final int GATHER_STEP = 1;
  private static final int SCATTER_STEP = 2;
  private static final int STEP_COUNT = 3;

  private final int workerIndex;
  private final int workerCount;
  private final WorkerGrid grid;
  private final MessageSender sender;
  private final Mailbox mailbox;
  private int roundCount;

  NetworkExchange(WorkerGroup workers, MessageSender sender, Mailbox mailbox) {
    this.workerIndex = workers.localIndex();
    this.workerCount = workers.nodeIds().size();
    this.grid = WorkerGrid.create(workerCount);
    this.sender = sender;
    this.mailbox = mailbox;
  }

  @Override
  public int getWorkerIndex() {
    return workerIndex;
  }

  @Override
  public int getWorkerCount() {
    return workerCount;
  }

  @Override
  public int getRoundCount() {
    return roundCount;
  }

  @Override
  public byte[][] exchangeAll(byte[][] outgoing) {
    mailbox.checkOpen();
    byte[][] incoming = new byte[workerCount][];
    // Each worker starts at its successor, so that the senders spread over the receivers.
    for (int distance = 1; distance < workerCount; distance++) {
      int receiver = (workerIndex + distance) % workerCount;
      if (isDirect(outgoing[receiver])) {
        sender.sendMessage(receiver, getTag(DIRECT_STEP), outgoing[receiver]);
      }
    }
    if (workerCount > MAX_WORKERS_WITHOUT_GRID) {
      sendToRelays(outgoing);
      forwardAlongColumn();
      receiveFromRelays(incoming);
    }
    incoming[workerIndex] = outgoing[workerIndex];
    for (int peer = 0; peer < workerCount; peer++) {
      if (incoming[peer] == null) {
        incoming[peer] = mailbox.receiveMessage(getTag(DIRECT_STEP), peer);
      }
    }
    finishRound();
    return incoming;
  }

  /** Reduces along a tree whose subtrees are ranges of workers, then broadcasts along it. */
  @Override
  public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
    mailbox.checkOpen();
    List<Integer> children = new ArrayList<>();
    int subtreeSize = 1;
    while (subtreeSize < workerCount && workerIndex % (subtreeSize * REDUCTION_FAN_IN) == 0) {
      int subtreeEnd = Math.min(workerCount, workerIndex + subtreeSize * REDUCTION_FAN_IN);
      for (int child = workerIndex + subtreeSize; child < subtreeEnd; child += subtreeSize) {
        children.add(child);
      }
      subtreeSize *= REDUCTION_FAN_IN;
    }
    byte[] result = contribution;
    for (int child : children) {
      result = combiner.apply(result, mailbox.receiveMessage(getTag(GATHER_STEP), child));
    }
    if (workerIndex > 0) {
      int parent = workerIndex - workerIndex % (subtreeSize * REDUCTION_FAN_IN);
      sender.sendMessage(parent, getTag(GATHER_STEP), result);
      result = mailbox.receiveMessage(getTag(SCATTER_STEP), parent);
    }
    for (int child : children.reversed()) {
      sender.sendMessage(child, getTag(SCATTER_STEP), result);
    }
    finishRound();
    return result;
  }

  /** Releases the received messages, and makes a blocked or later call throw ABORTED. */
  @Override
  public void close() {
    mailbox.close(new FdRepairException(ErrorCode.ABORTED, "the exchange was closed"));
  }

  private boolean isDirect(byte[] payload) {
    return workerCount <= MAX_WORKERS_WITHOUT_GRID || payload.length > MAX_RELAYED_BYTES;
  }

  private void sendToRelays(byte[][] outgoing) {
    for (int column = 0; column < grid.columnCount(); column++) {
      ExchangeBundle.Builder bundle = ExchangeBundle.newBuilder();
      for (int receiver : grid.getColumnWorkers(column)) {
        boolean isDirect = isDirect(outgoing[receiver]);
        bundle.addIsDirect(isDirect);
        bundle.addPayloads(
            isDirect ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(outgoing[receiver]));
      }
      sender.sendMessage(
          grid.getRelay(workerIndex, column), getTag(GATHER_STEP), bundle.build().toByteArray());
    }
  }

  private void forwardAlongColumn() {
    List<ExchangeBundle> receivedBundles =
        grid.sendersByRelay().get(workerIndex).stream()
            .map(peer -> receiveBundle(GATHER_STEP, peer))
            .toList();
    int[] receivers = grid.getColumnWorkers(grid.getColumn(workerIndex));
    for (int row = 0; row < receivers.length; row++) {
      ExchangeBundle.Builder bundle = ExchangeBundle.newBuilder();
      for (ExchangeBundle receivedBundle : receivedBundles) {
        bundle
            .addIsDirect(receivedBundle.getIsDirect(row))
            .addPayloads(receivedBundle.getPayloads(row));
      }
      sender.sendMessage(receivers[row], getTag(SCATTER_STEP), bundle.build().toByteArray());
    }
  }

  private void receiveFromRelays(byte[][] incoming) {
    for (int relay : grid.getColumnWorkers(grid.getColumn(workerIndex))) {
      ExchangeBundle bundle = receiveBundle(SCATTER_STEP, relay);
      List<Integer> senders = grid.sendersByRelay().get(relay);
      for (int i = 0; i < senders.size(); i++) {
        if (!bundle.getIsDirect(i)) {
          incoming[senders.get(i)] = bundle.getPayloads(i).toByteArray();
        }
      }
    }
  }

  private ExchangeBundle receiveBundle(int step, int peer) {
    byte[] message = mailbox.receiveMessage(getTag(step), peer);
    return Messages.parseMessage(ExchangeBundle.parser(), UnsafeByteOperations.unsafeWrap(message));
  }

  private int getTag(int step) {
    return roundCount * STEP_COUNT + step;
  }

  private void finishRound() {
    roundCount++;
    mailbox.discardMessagesBefore(getTag(DIRECT_STEP));
  }
}
