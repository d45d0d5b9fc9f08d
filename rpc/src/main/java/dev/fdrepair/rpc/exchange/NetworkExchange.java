package dev.fdrepair.rpc.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.FanOut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One worker's collective operations. Its task calls them, and any thread may call {@link #close}.
 *
 * <p>A round ends on one worker only after all workers have started it. Each step of a round has
 * its own message tag, and the tags grow from round to round.
 */
public final class NetworkExchange implements Exchange, AutoCloseable {
  /** A bundled payload is sent once per hop, which up to this size costs less than a message. */
  private static final int MAX_BUNDLED_BYTES = 16 << 10;

  private static final int REDUCTION_FAN_IN = 20;

  /** One tag for the way up the tree, and one for the way down. */
  private static final int REDUCTION_TAG_COUNT = 2;

  private static final Duration PING_INTERVAL = Duration.ofSeconds(10);

  private final Mailbox mailbox;

  private WorkerGroup workers;
  private volatile MessageSender sender;
  private BundleRouter router;
  private int roundCount;

  /** The first tag of the current round. */
  private int roundTag;

  NetworkExchange(WorkerGroup workers, MessageSender sender, Mailbox mailbox) {
    this.workers = workers;
    this.sender = sender;
    this.mailbox = mailbox;
    this.router = new BundleRouter(workers, sender, mailbox);
  }

  @Override
  public int getWorkerIndex() {
    return workers.localIndex();
  }

  @Override
  public int getWorkerCount() {
    return workers.getWorkerCount();
  }

  @Override
  public int getRoundCount() {
    return roundCount;
  }

  @Override
  public void throwIfCancelled() {
    mailbox.checkOpen();
  }

  @Override
  public MemoryAccount getMemory() {
    return mailbox.getMemory();
  }

  /** Makes a blocked or later call, and any later reservation, throw {@code reason}. */
  public void abort(FdRepairException reason) {
    mailbox.close(reason);
  }

  @Override
  public long getWaitNanos() {
    return mailbox.getWaitNanos();
  }

  /**
   * Continues among only {@code workerIndexes}, which are renumbered in that order. Each of them
   * calls this after the same round, and the other workers start no further round.
   */
  public void retainWorkers(List<Integer> workerIndexes) {
    if (workerIndexes.size() < getWorkerCount()) {
      workers =
          new WorkerGroup(
              workers.exchangeId(),
              workerIndexes.stream().map(workers.nodeIds()::get).toList(),
              workerIndexes.indexOf(getWorkerIndex()));
      // No later round confirms a message to a worker that has left, so the old sender repeats it.
      sender = sender.withWorkers(workers);
      router = new BundleRouter(workers, sender, mailbox);
    }
  }

  /**
   * Starts to connect to every worker if a round in which this one sends {@code roundBytes} will
   * need that. The handshakes, and the search for routes around broken links, then overlap the
   * computation before that round.
   */
  public void prepareConnections(long roundBytes) {
    if (needsDirectMessages(roundBytes, getWorkerCount())) {
      FanOut.startCalls(
          getWorkerCount() - 1, index -> sender.connectWorker(workers.getPeerIndex(index + 1)));
    }
  }

  void connectBundleReceivers() {
    router.connectReceivers();
  }

  /**
   * Pings the senders of awaited messages until the exchange closes. The coordinator does not poll
   * a worker that has ended, and its node may die before it has repeated a lost message.
   */
  void scheduleSenderPings(Scheduler scheduler) {
    scheduler.schedule(
        PING_INTERVAL,
        () -> {
          // Read first, because retainWorkers makes the range of valid indexes smaller.
          MessageSender currentSender = sender;
          mailbox.listAwaitedSenders().forEach(currentSender::pingWorker);
          if (!mailbox.isClosed()) {
            scheduleSenderPings(scheduler);
          }
        });
  }

  static boolean needsDirectMessages(long roundBytes, int workerCount) {
    return roundBytes / workerCount > MAX_BUNDLED_BYTES;
  }

  @Override
  public byte[][] exchangeAll(byte[][] outgoing) {
    byte[][] incoming = startExchange(outgoing).get();
    finishRound(getExchangeTagCount());
    return incoming;
  }

  @Override
  public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
    byte[] reduced = reduceAlongTree(contribution, combiner, roundTag);
    finishRound(REDUCTION_TAG_COUNT);
    return reduced;
  }

  @Override
  public RoundResult exchangeAndReduce(
      byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {
    Supplier<byte[][]> incoming = startExchange(outgoing);
    byte[] reduced = reduceAlongTree(contribution, combiner, roundTag + getExchangeTagCount());
    var result = new RoundResult(incoming.get(), reduced);
    finishRound(getExchangeTagCount() + REDUCTION_TAG_COUNT);
    return result;
  }

  /**
   * Releases the received messages, stops repeating lost ones, and makes a blocked or later call
   * throw ABORTED. A job that succeeds calls this only after all of its workers have ended.
   */
  @Override
  public void close() {
    mailbox.close(new FdRepairException(ErrorCode.ABORTED, "the exchange was closed"));
  }

  private int getExchangeTagCount() {
    return 1 + router.getHopCount();
  }

  /** Sends the payloads. The returned supplier blocks until those of all senders have arrived. */
  private Supplier<byte[][]> startExchange(byte[][] outgoing) {
    mailbox.checkOpen();
    boolean usesBundles = router.getHopCount() > 1;
    @Nullable ByteString[] slots = new ByteString[getWorkerCount()];
    // Each worker starts at its successor, so that the senders spread over the receivers.
    for (int distance = 1; distance < slots.length; distance++) {
      int receiver = workers.getPeerIndex(distance);
      if (usesBundles && outgoing[receiver].length <= MAX_BUNDLED_BYTES) {
        slots[distance] = UnsafeByteOperations.unsafeWrap(outgoing[receiver]);
      } else {
        sender.sendMessage(receiver, roundTag, outgoing[receiver]);
      }
    }
    CompletableFuture<?> bundles =
        usesBundles ? router.routePayloads(slots, roundTag + 1) : CompletableFuture.allOf();
    return () -> {
      mailbox.awaitUnlessClosed(bundles);
      byte[][] incoming = receivePayloads(slots);
      incoming[getWorkerIndex()] = outgoing[getWorkerIndex()];
      return incoming;
    };
  }

  /** Reduces along a tree whose subtrees are ranges of workers, then broadcasts along it. */
  private byte[] reduceAlongTree(byte[] contribution, BinaryOperator<byte[]> combiner, int tag) {
    mailbox.checkOpen();
    int workerIndex = getWorkerIndex();
    List<Integer> children = new ArrayList<>();
    int subtreeSize = 1;
    while (subtreeSize < getWorkerCount() && workerIndex % (subtreeSize * REDUCTION_FAN_IN) == 0) {
      int subtreeEnd = Math.min(getWorkerCount(), workerIndex + subtreeSize * REDUCTION_FAN_IN);
      for (int child = workerIndex + subtreeSize; child < subtreeEnd; child += subtreeSize) {
        children.add(child);
      }
      subtreeSize *= REDUCTION_FAN_IN;
    }
    int broadcastTag = tag + 1;
    byte[] result = contribution;
    for (int child : children) {
      result = combiner.apply(result, mailbox.awaitMessage(tag, child));
    }
    if (workerIndex > 0) {
      int parent = workerIndex - workerIndex % (subtreeSize * REDUCTION_FAN_IN);
      sender.sendMessage(parent, tag, result);
      result = mailbox.awaitMessage(broadcastTag, parent);
    }
    for (int child : children.reversed()) {
      sender.sendMessage(child, broadcastTag, result);
    }
    return result;
  }

  /** Returns the payloads by sender. Those with a null slot arrive in messages of their own. */
  private byte[][] receivePayloads(@Nullable ByteString[] slots) {
    byte[][] incoming = new byte[slots.length][];
    // The most distant worker sends last, so this order blocks least often.
    for (int distance = slots.length - 1; distance > 0; distance--) {
      int peer = workers.getPeerIndex(-distance);
      ByteString bundledPayload = slots[distance];
      incoming[peer] =
          bundledPayload == null
              ? mailbox.awaitMessage(roundTag, peer)
              : bundledPayload.toByteArray();
    }
    return incoming;
  }

  private void finishRound(int tagCount) {
    sender.confirmMessagesBefore(roundTag);
    roundCount++;
    roundTag += tagCount;
    mailbox.discardMessagesBefore(roundTag);
  }
}
