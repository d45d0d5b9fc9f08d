package dev.fdrepair.rpc.exchange;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.rpc.FanOut;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.proto.ExchangeBundle;
import dev.fdrepair.rpc.proto.HubMessage;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a reduction and delivers small payloads through a few fast workers. Any other worker sends
 * and receives one message, so a slow machine hardly delays the round.
 *
 * <p>The workers form groups of consecutive indexes, and the fastest member of a group is its
 * <em>hub</em>, which each round {@linkplain HubElection chooses} for the next. The members send to
 * their hub, the hubs to each other, and each hub to its members. Among 400 workers, a hub sends
 * and receives 38 messages. The worker's task owns an instance.
 */
final class HubRouter {
  static final int TAG_COUNT = 3;

  /** Up to this many workers, each is a hub, so that a round has one hop. */
  private static final int MAX_UNGROUPED_COUNT = 4;

  /** Up to this many messages cost less than the latency of one more hop. */
  private static final int MAX_SINGLE_GROUP_SIZE = 24;

  /** A hub receives and sends these bytes twice, which then costs about as much as its messages. */
  private static final int MAX_GROUP_BYTES = 512 << 10;

  private final WorkerGroup workers;
  private final MessageSender sender;
  private final Mailbox mailbox;
  private final List<List<Integer>> groups;
  private final List<Integer> members;
  private final HubElection election;
  private List<Integer> hubs;
  private int hub;

  /**
   * @param payloads by sender, and null for those that take another route
   * @param usesBundles whether any worker has passed payloads to the {@link BundleRouter}
   */
  record Result(
      @Nullable ByteString[] payloads, boolean usesBundles, long maxBusyNanos, byte[] reduced) {}

  /** All workers pass the same {@code speeds}, by worker index. */
  HubRouter(
      WorkerGroup workers, MessageSender sender, Mailbox mailbox, IntToDoubleFunction speeds) {
    this.workers = workers;
    this.sender = sender;
    this.mailbox = mailbox;
    int groupSize = chooseGroupSize(workers.getWorkerCount());
    groups =
        List.copyOf(
            Lists.partition(
                IntStream.range(0, workers.getWorkerCount()).boxed().toList(), groupSize));
    // Among equals the last one, because the first nodes also run the controller.
    Comparator<Integer> speedOrder =
        Comparator.<Integer>comparingDouble(speeds::applyAsDouble).thenComparing(index -> index);
    hubs = groups.stream().map(group -> group.stream().max(speedOrder).orElseThrow()).toList();
    members = groups.get(workers.localIndex() / groupSize);
    hub = hubs.get(workers.localIndex() / groupSize);
    election = new HubElection(members.size());
  }

  /** Returns the limit on the sum of one worker's payloads in a round. */
  int getMaxPayloadBytes() {
    return MAX_GROUP_BYTES / groups.getFirst().size();
  }

  /** See {@link BundleRouter#connectReceivers}. */
  void connectReceivers() {
    List<Integer> receivers =
        isHub()
            ? Stream.concat(members.stream(), hubs.stream()).filter(peer -> peer != hub).toList()
            : List.of(hub);
    if (groups.size() > MAX_UNGROUPED_COUNT) {
      FanOut.startCalls(receivers.size(), index -> sender.connectWorker(receivers.get(index)));
    }
  }

  /**
   * Blocks until all workers have called it with {@code firstTag}.
   *
   * @param payloads by receiver, or on all workers empty for only a reduction
   */
  Result runRound(
      @Nullable ByteString[] payloads,
      boolean usesBundles,
      long busyNanos,
      byte[] contribution,
      BinaryOperator<byte[]> combiner,
      int firstTag) {
    HubMessage.Builder request =
        HubMessage.newBuilder()
            .setUsesBundles(usesBundles)
            .setMaxBusyNanos(busyNanos)
            .setContribution(UnsafeByteOperations.unsafeWrap(contribution));
    for (List<Integer> group : payloads.length == 0 ? List.<List<Integer>>of() : groups) {
      request.addBundles(
          Bundles.createBundle(group.size(), index -> payloads[group.get(index)]).toByteString());
    }
    HubMessage response;
    if (isHub()) {
      response = forwardMessages(request.build(), combiner, firstTag);
    } else {
      sender.sendMessage(hub, firstTag, request.build().toByteArray());
      response = parseMessage(mailbox.awaitMessage(firstTag + 2, hub));
    }
    hubs = response.getNextHubsList();
    hub = hubs.get(workers.localIndex() / groups.getFirst().size());
    @Nullable ByteString[] incoming = new ByteString[payloads.length];
    for (ExchangeBundle bundle : parseBundles(List.of(response))) {
      for (int peer = 0; peer < incoming.length; peer++) {
        incoming[peer] = Bundles.getPayload(bundle, peer);
      }
    }
    return new Result(
        incoming,
        response.getUsesBundles(),
        response.getMaxBusyNanos(),
        response.getContribution().toByteArray());
  }

  /** Runs the hub's three steps, and returns its message to itself as a member. */
  private HubMessage forwardMessages(
      HubMessage ownRequest, BinaryOperator<byte[]> combiner, int firstTag) {
    boolean hasPayloads = ownRequest.getBundlesCount() > 0;
    List<HubMessage> requests = receiveMessages(members, firstTag, ownRequest);
    long[] busyNanos = requests.stream().mapToLong(HubMessage::getMaxBusyNanos).toArray();
    HubMessage groupTotal =
        combineMessages(requests, combiner).toBuilder()
            .addNextHubs(members.get(election.electHub(members.indexOf(hub), busyNanos)))
            .build();
    HubMessage ownTransfer =
        sendMessages(
            hubs,
            firstTag + 1,
            groupTotal,
            group ->
                hasPayloads
                    ? Lists.transform(requests, request -> request.getBundles(group))
                    : List.of());
    List<HubMessage> transfers = receiveMessages(hubs, firstTag + 1, ownTransfer);
    List<ExchangeBundle> bundlesBySender = parseBundles(transfers);
    return sendMessages(
        members,
        firstTag + 2,
        combineMessages(transfers, combiner),
        member -> hasPayloads ? List.of(selectPayloads(bundlesBySender, member)) : List.of());
  }

  private static ByteString selectPayloads(List<ExchangeBundle> bundlesBySender, int member) {
    return Bundles.createBundle(
            bundlesBySender.size(), peer -> Bundles.getPayload(bundlesBySender.get(peer), member))
        .toByteString();
  }

  /** Sends {@code total} with the bundles of each position, and returns this hub's own message. */
  private HubMessage sendMessages(
      List<Integer> receivers, int tag, HubMessage total, IntFunction<List<ByteString>> bundles) {
    int ownPosition = receivers.indexOf(hub);
    // Each hub starts at its successor, so that the senders spread over the receivers.
    for (int distance = 1; distance < receivers.size(); distance++) {
      int position = (ownPosition + distance) % receivers.size();
      HubMessage message = total.toBuilder().addAllBundles(bundles.apply(position)).build();
      sender.sendMessage(receivers.get(position), tag, message.toByteArray());
    }
    return total.toBuilder().addAllBundles(bundles.apply(ownPosition)).build();
  }

  /** Blocks only once, because each wake-up costs about as much as a message. */
  private List<HubMessage> receiveMessages(List<Integer> senders, int tag, HubMessage ownMessage) {
    mailbox.awaitUnlessClosed(
        CompletableFuture.allOf(
            senders.stream()
                .filter(peer -> peer != hub)
                .map(peer -> mailbox.receiveMessage(tag, peer))
                .toArray(CompletableFuture<?>[]::new)));
    return senders.stream()
        .map(peer -> peer == hub ? ownMessage : parseMessage(mailbox.awaitMessage(tag, peer)))
        .toList();
  }

  /** Returns a message without bundles. */
  private static HubMessage combineMessages(
      List<HubMessage> messages, BinaryOperator<byte[]> combiner) {
    byte[] reduced =
        messages.stream()
            .map(message -> message.getContribution().toByteArray())
            .reduce(combiner)
            .orElseThrow();
    return HubMessage.newBuilder()
        .setUsesBundles(messages.stream().anyMatch(HubMessage::getUsesBundles))
        .addAllNextHubs(Iterables.concat(Lists.transform(messages, HubMessage::getNextHubsList)))
        .setMaxBusyNanos(
            messages.stream().mapToLong(HubMessage::getMaxBusyNanos).max().orElseThrow())
        .setContribution(UnsafeByteOperations.unsafeWrap(reduced))
        .build();
  }

  private static List<ExchangeBundle> parseBundles(List<HubMessage> messages) {
    List<ExchangeBundle> bundles = new ArrayList<>();
    for (HubMessage message : messages) {
      for (ByteString bytes : message.getBundlesList()) {
        bundles.add(Messages.parseMessage(ExchangeBundle.parser(), bytes));
      }
    }
    return bundles;
  }

  private static HubMessage parseMessage(byte[] bytes) {
    return Messages.parseMessage(HubMessage.parser(), UnsafeByteOperations.unsafeWrap(bytes));
  }

  private boolean isHub() {
    return workers.localIndex() == hub;
  }

  private static int chooseGroupSize(int workerCount) {
    if (workerCount <= MAX_UNGROUPED_COUNT) {
      return 1;
    }
    return workerCount <= MAX_SINGLE_GROUP_SIZE
        ? workerCount
        : IntMath.sqrt(workerCount, RoundingMode.CEILING);
  }
}
