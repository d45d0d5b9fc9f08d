package dev.fdrepair.rpc.exchange;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.proto.HubMessage;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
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
  private final int groupSize;
  private final List<Integer> hubs;
  private int hub;

  /**
   * @param payloads by sender, and null for those that are empty or take another route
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
    groupSize = chooseGroupSize(workers.getWorkerCount());
    groups =
        List.copyOf(
            Lists.partition(
                IntStream.range(0, workers.getWorkerCount()).boxed().toList(), groupSize));
    // Among equals the last one, because the first nodes also run the controller.
    Comparator<Integer> speedOrder =
        Comparator.<Integer>comparingDouble(speeds::applyAsDouble).thenComparing(index -> index);
    hubs = new ArrayList<>(Lists.transform(groups, group -> Collections.max(group, speedOrder)));
    members = groups.get(workers.localIndex() / groupSize);
    hub = hubs.get(workers.localIndex() / groupSize);
    election = new HubElection(members.size());
  }

  /** Returns the limit on the sum of one worker's payloads in a round. */
  int getMaxPayloadBytes() {
    return MAX_GROUP_BYTES / groupSize;
  }

  /** See {@link BundleRouter#connectReceivers}. */
  void connectReceivers() {
    if (groups.size() > MAX_UNGROUPED_COUNT) {
      sender.connectWorkers(isHub() ? listHubReceivers() : List.of(hub));
    }
  }

  /** Returns the workers to which this one sends if it is the hub. */
  private List<Integer> listHubReceivers() {
    List<Integer> receivers = new ArrayList<>(members);
    receivers.addAll(hubs);
    receivers.remove(Integer.valueOf(hub));
    receivers.removeIf(peer -> peer == workers.localIndex());
    return receivers;
  }

  /**
   * Blocks until all workers have called it with {@code firstTag}.
   *
   * @param payloads by receiver, or on all workers empty for only a reduction. Null ones are
   *     omitted.
   */
  Result runRound(
      @Nullable ByteString[] payloads,
      boolean usesBundles,
      long busyNanos,
      byte[] contribution,
      BinaryOperator<byte[]> combiner,
      int firstTag) {
    var bundle = new PayloadBundle();
    for (int receiver = 0; receiver < payloads.length; receiver++) {
      bundle.addPayload(payloads[receiver], receiver);
    }
    HubMessage.Builder request =
        HubMessage.newBuilder()
            .setUsesBundles(usesBundles)
            .setMaxBusyNanos(busyNanos)
            .setContribution(UnsafeByteOperations.unsafeWrap(contribution))
            .setBundle(UnsafeByteOperations.unsafeWrap(bundle.toByteArray()));
    HubMessage response;
    if (isHub()) {
      response = forwardMessages(request.build(), combiner, firstTag);
    } else {
      if (groups.size() > MAX_UNGROUPED_COUNT) {
        request.setMissingConnectionCount(sender.listUnconnectedWorkers(listHubReceivers()).size());
      }
      sender.sendMessage(hub, firstTag, request.build().toByteArray());
      response = parseMessage(mailbox.awaitMessage(firstTag + 2, hub));
    }
    response.getNewHubsList().forEach(newHub -> hubs.set(newHub / groupSize, newHub));
    hub = hubs.get(workers.localIndex() / groupSize);
    @Nullable ByteString[] incoming = new ByteString[payloads.length];
    PayloadBundle.visitPayloads(response.getBundle(), (payload, peer) -> incoming[peer] = payload);
    return new Result(
        incoming,
        response.getUsesBundles(),
        response.getMaxBusyNanos(),
        response.getContribution().toByteArray());
  }

  /** Runs the hub's three steps, and returns its message to itself as a member. */
  private HubMessage forwardMessages(
      HubMessage ownRequest, BinaryOperator<byte[]> combiner, int firstTag) {
    List<HubMessage> requests = receiveMessages(members, firstTag, ownRequest);
    HubMessage.Builder groupTotal = combineMessages(requests, combiner);
    int nextHub =
        members.get(
            election.electHub(
                members.indexOf(hub),
                requests.stream().mapToLong(HubMessage::getMaxBusyNanos).toArray(),
                member -> requests.get(member).getMissingConnectionCount()));
    if (nextHub != hub) {
      groupTotal.addNewHubs(nextHub);
    }
    HubMessage ownTransfer = sendMessages(hubs, firstTag + 1, groupTotal, splitByGroup(requests));
    List<HubMessage> transfers = receiveMessages(hubs, firstTag + 1, ownTransfer);
    return sendMessages(
        members, firstTag + 2, combineMessages(transfers, combiner), splitByMember(transfers));
  }

  /** Returns, by the receivers' group, the payloads in the {@code requests} of all members. */
  private List<PayloadBundle> splitByGroup(List<HubMessage> requests) {
    List<PayloadBundle> bundles = groups.stream().map(_ -> new PayloadBundle()).toList();
    for (int member = 0; member < requests.size(); member++) {
      int firstPair = member * groupSize;
      PayloadBundle.visitPayloads(
          requests.get(member).getBundle(),
          (payload, receiver) ->
              bundles
                  .get(receiver / groupSize)
                  .addPayload(payload, firstPair + receiver % groupSize));
    }
    return bundles;
  }

  /** Returns, by the receiving member, the payloads in the {@code transfers} of all hubs. */
  private List<PayloadBundle> splitByMember(List<HubMessage> transfers) {
    List<PayloadBundle> bundles = members.stream().map(_ -> new PayloadBundle()).toList();
    for (int group = 0; group < transfers.size(); group++) {
      int firstSender = group * groupSize;
      PayloadBundle.visitPayloads(
          transfers.get(group).getBundle(),
          (payload, pair) ->
              bundles.get(pair % groupSize).addPayload(payload, firstSender + pair / groupSize));
    }
    return bundles;
  }

  /** Sends {@code total} with the bundle of each position, and returns this hub's own message. */
  private HubMessage sendMessages(
      List<Integer> receivers, int tag, HubMessage.Builder total, List<PayloadBundle> bundles) {
    IntFunction<HubMessage> messages =
        position ->
            total
                .setBundle(UnsafeByteOperations.unsafeWrap(bundles.get(position).toByteArray()))
                .build();
    int ownPosition = receivers.indexOf(hub);
    // Each hub starts at its successor, so that the senders spread over the receivers.
    for (int distance = 1; distance < receivers.size(); distance++) {
      int position = (ownPosition + distance) % receivers.size();
      sender.sendMessage(receivers.get(position), tag, messages.apply(position).toByteArray());
    }
    return messages.apply(ownPosition);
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

  /** Returns a message without a bundle. */
  private static HubMessage.Builder combineMessages(
      List<HubMessage> messages, BinaryOperator<byte[]> combiner) {
    byte[] reduced =
        messages.stream()
            .map(message -> message.getContribution().toByteArray())
            .reduce(combiner)
            .orElseThrow();
    return HubMessage.newBuilder()
        .setUsesBundles(messages.stream().anyMatch(HubMessage::getUsesBundles))
        .addAllNewHubs(Iterables.concat(Lists.transform(messages, HubMessage::getNewHubsList)))
        .setMaxBusyNanos(
            messages.stream().mapToLong(HubMessage::getMaxBusyNanos).max().orElseThrow())
        .setContribution(UnsafeByteOperations.unsafeWrap(reduced));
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
