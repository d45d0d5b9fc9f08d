package dev.fdrepair.rpc.exchange;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.exchange.RoundTimes.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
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

  /** These bytes of every worker delay a round at the hubs less than one more TLS handshake. */
  private static final long HUB_BYTES_PER_MISSING_CONNECTION = 4 << 10;

  private static final Duration PING_INTERVAL = Duration.ofSeconds(10);

  /** A missing message is requested again after between one and two of these intervals. */
  private static final Duration REPEAT_INTERVAL = Duration.ofMillis(400);

  /** A worker may await a message from every other one, and then requests up to 200 per second. */
  private static final Duration REPEAT_INTERVAL_PER_WORKER = Duration.ofMillis(5);

  private static final byte[] NO_BYTES = {};

  /** Takes the place of a payload that is sent directly. No other routed payload is empty. */
  private static final ByteString DIRECT_MARKER = ByteString.EMPTY;

  private final ExchangeService service;
  private final Scheduler scheduler;
  private final Transport transport;
  private final Mailbox mailbox;
  private final PayloadCodec codec;
  private final RoundTimes roundTimes;
  private final RoundTrace trace;

  private final NetworkRequests requests;
  private final List<NetworkExchange> subsets = new CopyOnWriteArrayList<>();
  private volatile @Nullable LogicalWorkers logicalWorkers;
  private volatile Membership membership = Membership.INITIAL;
  private volatile MembershipListener membershipListener = MembershipListener.NONE;
  private final SetupResults setup = new SetupResults();
  private final WorkerGroup workers;
  private final MessageSender sender;
  private final BundleRouter router;
  private final HubRouter hubs;

  /** The first tag of the current round, which its direct messages have. */
  private int roundTag;

  NetworkExchange(
      ExchangeService service,
      Scheduler scheduler,
      Transport transport,
      WorkerGroup workers,
      MessageSender sender,
      Mailbox mailbox,
      PayloadCodec codec,
      RoundTrace trace,
      IntToDoubleFunction speedsByNode) {
    this.service = service;
    this.codec = codec;
    this.trace = trace;
    this.roundTimes = new RoundTimes(scheduler);
    this.scheduler = scheduler;
    this.workers = workers;
    this.sender = sender;
    this.mailbox = mailbox;
    this.router = new BundleRouter(workers, sender, mailbox);
    this.hubs =
        new HubRouter(
            workers, sender, mailbox, index -> speedsByNode.applyAsDouble(getNodeId(index)));
    this.transport = transport;
    this.requests = new NetworkRequests(scheduler, transport, mailbox, codec, trace, sender);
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
  public PeerRequests getRequests() {
    return requests;
  }

  @Override
  public int getRoundCount() {
    return roundTimes.getRoundCount()
        + subsets.stream().mapToInt(NetworkExchange::getRoundCount).sum();
  }

  @Override
  public RoundTrace getTrace() {
    return trace;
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
    LogicalWorkers current = logicalWorkers;
    return mailbox.getWaitNanos()
        + (current == null ? 0 : current.getRequestWaitNanos())
        + requests.getWaitNanos()
        + subsets.stream().mapToLong(NetworkExchange::getWaitNanos).sum();
  }

  /**
   * Calls {@code function} for each logical worker of this node, on a task of its own, and combines
   * the results of all workers in order. The first failure aborts this exchange, and is thrown once
   * all tasks have ended. The nodes on which a worker starts call it, instead of a further round.
   * If the plan has logs, so do the others, on which it blocks until they get a worker or are
   * closed.
   *
   * @param function may run again on another node, if its own is lost or late. That helps only if
   *     what it sends is a function of what it has received.
   */
  public byte[] runLogicalWorkers(
      WorkerPlan plan, Function<LogicalWorker, byte[]> function, BinaryOperator<byte[]> combiner) {
    var started =
        new LogicalWorkers(this, plan, function, combiner, membershipListener, setup.toMessage());
    logicalWorkers = started;
    started.mergeMembership(membership);
    return started.runWorkers();
  }

  /** Whether this node hosts logical workers, and so ends with the result of all of them. */
  public boolean hasLogicalWorkers() {
    return logicalWorkers != null;
  }

  /**
   * Moves logical workers as {@code latest} requires, or else aborts this exchange after a loss.
   * Every remaining node must be told of each change. Any one thread at a time may call it.
   */
  public void setMembership(Membership latest) {
    membership = latest;
    LogicalWorkers current = logicalWorkers;
    if (current != null) {
      current.mergeMembership(latest);
    } else if (!latest.listLostNodes().isEmpty() && !hasRejoined()) {
      abort(new FdRepairException(ErrorCode.UNAVAILABLE, "its work cannot be replayed"));
    }
  }

  /** Precedes {@link #runLogicalWorkers}. */
  public void setMembershipListener(MembershipListener listener) {
    membershipListener = listener;
  }

  /**
   * Like {@link #reduceAll}, but also works on a node that has rejoined the job, where it returns
   * the original result. A job that can replay its logical workers runs no other round before them.
   */
  public byte[] reduceForSetup(byte[] contribution, BinaryOperator<byte[]> combiner) {
    if (!hasRejoined()) {
      return setup.addResult(reduceAll(contribution, combiner));
    }
    List<Integer> nodes =
        listNodes().stream()
            .filter(node -> !membership.isLost(node) && node != getNodeId(getWorkerIndex()))
            .sorted(Comparator.comparingInt(membership.changedNodes()::count))
            .toList();
    return setup.takeResult(transport, mailbox, workers.exchangeId(), nodes);
  }

  private boolean hasRejoined() {
    int localNode = getNodeId(getWorkerIndex());
    return membership.changedNodes().contains(localNode) && !membership.isLost(localNode);
  }

  /** Calls {@code listener}, which must not block, with the reason for an abort or the close. */
  void addCloseListener(Consumer<FdRepairException> listener) {
    mailbox.addCloseListener(listener);
  }

  /** Returns the nodes that have no logical worker, and so do not learn of the job's end. */
  public List<Integer> listSpareNodes() {
    LogicalWorkers current = logicalWorkers;
    return current == null ? List.of() : current.listSpareNodes();
  }

  HostContext createHostContext(WorkerPlan plan, HostState state, IntConsumer pinger) {
    return new HostContext(
        scheduler,
        transport,
        mailbox,
        codec,
        trace,
        workers.exchangeId(),
        getNodeId(getWorkerIndex()),
        plan,
        state,
        new HostLog(plan.logLimits()),
        pinger);
  }

  /**
   * Opens an exchange among some of the nodes, which closes with this one. Each of them calls it,
   * at most once for the same {@code subsetId}.
   */
  NetworkExchange openSubset(
      long subsetId,
      List<Integer> nodes,
      IntToDoubleFunction speedsByNode,
      RoundTrace subsetTrace) {
    long exchangeId = Hashes.combineHashes(workers.exchangeId(), subsetId);
    NetworkExchange subset =
        service.openExchange(
            exchangeId,
            nodes,
            nodes.indexOf(getNodeId(getWorkerIndex())),
            speedsByNode,
            subsetTrace);
    subsets.add(subset);
    mailbox.addCloseListener(subset::abort);
    return subset;
  }

  /** Blocks until {@code step} completes or this exchange closes. The time counts as busy. */
  <T> T awaitLocalStep(CompletableFuture<T> step) {
    return mailbox.awaitConcurrently(step.copy());
  }

  /** Fails this exchange if {@code node} belongs to it and stays unreachable. */
  void pingNode(int node) {
    if (listNodes().contains(node)) {
      sender.pingWorker(listNodes().indexOf(node));
    }
  }

  List<Integer> listNodes() {
    return workers.nodeIds();
  }

  /** Returns the node of a worker. */
  public int getNodeId(int worker) {
    return workers.nodeIds().get(worker);
  }

  /** Returns the number and the times of the rounds so far, for a log. */
  public String formatRoundTimes() {
    return subsets.isEmpty() ? roundTimes.formatTimes() : subsets.getLast().formatRoundTimes();
  }

  /**
   * Starts to open the connections for a round in which this worker sends {@code roundBytes}. The
   * handshakes, and the search for routes around broken links, then overlap the computation before
   * that round.
   */
  public void prepareConnections(long roundBytes) {
    if (needsDirectMessages(roundBytes, getWorkerCount())) {
      sender.connectWorkers(
          IntStream.range(1, getWorkerCount()).mapToObj(workers::getPeerIndex).toList());
    } else if (roundBytes > hubs.getMaxPayloadBytes()) {
      router.connectReceivers();
    }
  }

  void connectHubs() {
    hubs.connectReceivers();
  }

  /** Starts to open the connections for rounds that are too large for the hubs. */
  void connectBundleReceivers() {
    router.connectReceivers();
  }

  /**
   * Pings the senders of awaited messages until the exchange closes. The coordinator does not poll
   * a worker that has ended, and its node may die before it has repeated a lost message.
   */
  void scheduleSenderPings() {
    scheduler.schedule(
        PING_INTERVAL,
        () -> {
          mailbox.listAwaitedSenders().forEach(sender::pingWorker);
          if (!mailbox.isClosed()) {
            scheduleSenderPings();
          }
        });
  }

  /** Requests overdue messages, which may have been lost, until the exchange closes. */
  void scheduleRepeatRequests() {
    scheduler.schedule(
        Comparators.max(REPEAT_INTERVAL, REPEAT_INTERVAL_PER_WORKER.multipliedBy(getWorkerCount())),
        () -> {
          mailbox
              .listOverdueMessages()
              .forEach(id -> sender.requestMessage(id.senderIndex(), id.tag()));
          if (!mailbox.isClosed()) {
            scheduleRepeatRequests();
          }
        });
  }

  static boolean needsDirectMessages(long roundBytes, int workerCount) {
    return roundBytes / workerCount > MAX_BUNDLED_BYTES;
  }

  @Override
  public byte[][] exchangeAll(byte[][] outgoing) {
    return exchangeAndReduce(outgoing, NO_BYTES, (left, _) -> left).incoming();
  }

  @Override
  public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
    mailbox.checkOpen();
    HubRouter.Result result =
        hubs.runRound(new ByteString[0], false, startRound(), contribution, combiner, getHubTag());
    finishRound(Route.HUBS, 0, result);
    trace.finishRound("reduce");
    return result.reduced();
  }

  /**
   * Each worker chooses the routes of its own payloads. One without payloads for the bundles learns
   * from the first bundle, or else from the hubs, that it must forward those of others.
   */
  @Override
  public RoundResult exchangeAndReduce(
      byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {
    mailbox.checkOpen();
    long busyNanos = startRound();
    byte[][] encoded = sendLargePayloads(outgoing);
    Route smallRoute = chooseSmallRoute(encoded);
    @Nullable ByteString[] hubPayloads = new ByteString[getWorkerCount()];
    @Nullable ByteString[] slots = new ByteString[getWorkerCount()];
    int directCount = 0;
    for (int distance = 1; distance < slots.length; distance++) {
      int receiver = workers.getPeerIndex(distance);
      byte[] payload = encoded[distance];
      if (payload.length == 0) {
        continue;
      }
      boolean isLarge = payload.length > MAX_BUNDLED_BYTES;
      directCount += isLarge ? 1 : 0;
      if (smallRoute == Route.DIRECT && !isLarge) {
        sender.sendMessage(receiver, roundTag, payload);
      }
      ByteString routed =
          isLarge || smallRoute == Route.DIRECT
              ? DIRECT_MARKER
              : UnsafeByteOperations.unsafeWrap(payload);
      if (smallRoute == Route.BUNDLES) {
        slots[distance] = routed;
      } else {
        hubPayloads[receiver] = routed;
      }
    }
    boolean usesBundles = smallRoute == Route.BUNDLES;
    int bundleTag = getBundleTag();
    CompletableFuture<Boolean> bundleStart = mailbox.getFirstChunk(bundleTag).copy();
    CompletableFuture<?> bundles =
        bundleStart.thenCompose(_ -> router.routePayloads(slots, bundleTag));
    if (usesBundles) {
      bundleStart.complete(true);
    }
    HubRouter.Result result =
        hubs.runRound(hubPayloads, usesBundles, busyNanos, contribution, combiner, getHubTag());
    if (result.usesBundles()) {
      bundleStart.complete(true);
      mailbox.awaitUnlessClosed(bundles);
    }
    byte[][] incoming =
        codec.decodePayloads(receivePayloads(result.payloads(), slots), getMemory());
    incoming[getWorkerIndex()] = outgoing[getWorkerIndex()];
    Route route = 2 * directCount > slots.length ? Route.DIRECT : smallRoute;
    finishRound(route, Arrays.stream(encoded).mapToLong(payload -> payload.length).sum(), result);
    trace.finishRound(Ascii.toLowerCase(route.name()));
    return new RoundResult(incoming, result.reduced());
  }

  /**
   * Releases the received messages, stops repeating lost ones, and makes a blocked or later call
   * throw ABORTED. A job that succeeds calls this only after all of its workers have ended.
   */
  @Override
  public void close() {
    mailbox.close(new FdRepairException(ErrorCode.ABORTED, "the exchange was closed"));
  }

  /**
   * Returns all encoded payloads, by the distance of their receivers. Each worker starts at its
   * successor, so that the senders spread over the receivers.
   */
  private byte[][] sendLargePayloads(byte[][] outgoing) {
    byte[][] payloads = new byte[outgoing.length][];
    Arrays.setAll(
        payloads, distance -> distance == 0 ? NO_BYTES : outgoing[workers.getPeerIndex(distance)]);
    byte[][] encoded = new byte[outgoing.length][];
    codec.encodePayloads(
        payloads,
        (payload, distance) -> {
          encoded[distance] = payload;
          if (payload.length > MAX_BUNDLED_BYTES) {
            sender.sendMessage(workers.getPeerIndex(distance), roundTag, payload);
          }
        });
    return encoded;
  }

  /** Returns the route of the payloads of up to {@link #MAX_BUNDLED_BYTES}. */
  private Route chooseSmallRoute(byte[][] payloads) {
    long byteCount = 0;
    List<Integer> receivers = new ArrayList<>();
    for (int distance = 1; distance < payloads.length; distance++) {
      int length = payloads[distance].length;
      if (length > 0 && length <= MAX_BUNDLED_BYTES) {
        byteCount += length;
        receivers.add(workers.getPeerIndex(distance));
      }
    }
    if (byteCount <= hubs.getMaxPayloadBytes()) {
      return Route.HUBS;
    }
    // Bundles would cost this worker more messages, and every other one as many.
    if (router.getHopCount() == 1
        || (receivers.size() <= router.getMessageCount()
            && sender.listUnconnectedWorkers(receivers).isEmpty())) {
      return Route.DIRECT;
    }
    return byteCount <= HUB_BYTES_PER_MISSING_CONNECTION * router.countMissingConnections()
        ? Route.HUBS
        : Route.BUNDLES;
  }

  /** Returns the payloads by sender, after the direct ones. Those that no router has are empty. */
  private ByteString[] receivePayloads(
      @Nullable ByteString[] hubPayloads, @Nullable ByteString[] slots) {
    var incoming = new ByteString[slots.length];
    Arrays.fill(incoming, ByteString.EMPTY);
    Map<Integer, CompletableFuture<byte[]>> directMessages = new HashMap<>();
    for (int distance = 1; distance < slots.length; distance++) {
      int peer = workers.getPeerIndex(-distance);
      ByteString payload = hubPayloads[peer] != null ? hubPayloads[peer] : slots[distance];
      if (DIRECT_MARKER.equals(payload)) {
        directMessages.put(peer, mailbox.receiveMessage(roundTag, peer));
      } else if (payload != null) {
        incoming[peer] = payload;
      }
    }
    mailbox.awaitUnlessClosed(
        CompletableFuture.allOf(directMessages.values().toArray(CompletableFuture<?>[]::new)));
    directMessages.forEach(
        (peer, message) -> incoming[peer] = UnsafeByteOperations.unsafeWrap(message.resultNow()));
    return incoming;
  }

  private int getHubTag() {
    return roundTag + 1;
  }

  private int getBundleTag() {
    return getHubTag() + HubRouter.TAG_COUNT;
  }

  /** Returns the nanoseconds since the end of the previous round. */
  private long startRound() {
    trace.recordSite();
    trace.enterRound();
    return roundTimes.startRound();
  }

  private void finishRound(Route route, long sentBytes, HubRouter.Result result) {
    requests.getServer().finishInterval();
    sender.confirmMessagesBefore(roundTag);
    roundTag = getBundleTag() + router.getHopCount();
    mailbox.discardMessagesBefore(roundTag);
    roundTimes.finishRound(route, result.maxBusyNanos(), sentBytes, result.reduced().length);
  }
}
