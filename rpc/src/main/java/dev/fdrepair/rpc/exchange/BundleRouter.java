package dev.fdrepair.rpc.exchange;

import com.google.common.base.Suppliers;
import com.google.common.math.IntMath;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one payload of medium size between every pair of n workers with few messages, by Bruck's
 * algorithm.
 *
 * <p>A payload's <em>slot</em> is the distance on the ring from its sender to its receiver. Written
 * in base r, that distance has h digits, and hop i moves the payload by the value of digit i. In a
 * hop, a worker sends one bundle per nonzero digit and receives the same slots from the opposite
 * direction. A round costs it at most h(r - 1) messages: 38 among 400 workers.
 *
 * <p>The network thread that completes a hop starts the next one, so no hop waits until the
 * worker's low-priority task is scheduled. One hop runs at a time, and it owns the slots.
 */
final class BundleRouter {
  /** Up to this many messages cost less than the latency of one more hop. */
  private static final int MAX_RADIX = 24;

  private final WorkerGroup workers;
  private final MessageSender sender;
  private final Mailbox mailbox;
  private final int hopCount;

  /** A job without large rounds never needs the plan. */
  private final Supplier<List<List<Bundle>>> bundlesByHop;

  /** The slots that move by {@code distance} in one hop. */
  private record Bundle(int distance, ImmutableIntArray slots) {}

  BundleRouter(WorkerGroup workers, MessageSender sender, Mailbox mailbox) {
    this.workers = workers;
    this.sender = sender;
    this.mailbox = mailbox;
    hopCount = countHops(workers.getWorkerCount());
    bundlesByHop = Suppliers.memoize(this::planHops);
  }

  int getHopCount() {
    return hopCount;
  }

  /**
   * Starts to connect to the receivers of all hops. Each hop would otherwise find its broken links,
   * by a timeout, only after the previous one has.
   */
  void connectReceivers() {
    if (getHopCount() > 1) {
      sender.connectWorkers(listReceivers());
    }
  }

  /** Returns the number of messages that each worker sends in all hops. */
  int getMessageCount() {
    return bundlesByHop.get().stream().mapToInt(List::size).sum();
  }

  int countMissingConnections() {
    return sender.listUnconnectedWorkers(listReceivers()).size();
  }

  private List<Integer> listReceivers() {
    return bundlesByHop.get().stream()
        .flatMap(List::stream)
        .map(bundle -> workers.getPeerIndex(bundle.distance()))
        .toList();
  }

  /**
   * Replaces {@code slots[d]}, the payload for the worker at distance d, by the payload from the
   * worker at distance -d. A null slot arrives as null. Hop i uses the tag {@code firstTag + i}.
   */
  CompletableFuture<?> routePayloads(@Nullable ByteString[] slots, int firstTag) {
    CompletableFuture<?> previousHop = CompletableFuture.allOf();
    for (int hop = 0; hop < getHopCount(); hop++) {
      List<Bundle> bundles = bundlesByHop.get().get(hop);
      int tag = firstTag + hop;
      previousHop = previousHop.thenCompose(_ -> runHop(bundles, slots, tag));
    }
    return previousHop;
  }

  private CompletableFuture<Void> runHop(
      List<Bundle> bundles, @Nullable ByteString[] slots, int tag) {
    var arrivals = new CompletableFuture<?>[bundles.size()];
    for (int index = 0; index < arrivals.length; index++) {
      Bundle bundle = bundles.get(index);
      sender.sendMessage(workers.getPeerIndex(bundle.distance()), tag, encodeBundle(bundle, slots));
      arrivals[index] =
          mailbox
              .receiveMessage(tag, workers.getPeerIndex(-bundle.distance()))
              .thenAccept(message -> decodeBundle(message, bundle, slots));
    }
    return CompletableFuture.allOf(arrivals);
  }

  private static byte[] encodeBundle(Bundle bundle, @Nullable ByteString[] slots) {
    var payloads = new PayloadBundle();
    for (int index = 0; index < bundle.slots().length(); index++) {
      int slot = bundle.slots().get(index);
      payloads.addPayload(slots[slot], index);
      slots[slot] = null;
    }
    return payloads.toByteArray();
  }

  private static void decodeBundle(byte[] bytes, Bundle bundle, @Nullable ByteString[] slots) {
    PayloadBundle.visitPayloads(
        UnsafeByteOperations.unsafeWrap(bytes),
        (payload, index) -> slots[bundle.slots().get(index)] = payload);
  }

  private List<List<Bundle>> planHops() {
    int workerCount = workers.getWorkerCount();
    int radix = chooseRadix(workerCount, hopCount);
    return IntStream.range(0, hopCount)
        .mapToObj(hop -> planHop(workerCount, radix, IntMath.pow(radix, hop)))
        .toList();
  }

  private static List<Bundle> planHop(int workerCount, int radix, int stride) {
    return IntStream.range(1, Math.min(radix, Math.ceilDiv(workerCount, stride)))
        .mapToObj(digit -> {
          IntStream slots =
              IntStream.range(0, workerCount).filter(slot -> slot / stride % radix == digit);
          return new Bundle(digit * stride, ImmutableIntArray.copyOf(slots));
        })
        .toList();
  }

  private static int countHops(int workerCount) {
    int hopCount = 1;
    while (IntMath.saturatedPow(MAX_RADIX, hopCount) < workerCount) {
      hopCount++;
    }
    return hopCount;
  }

  /** Returns the smallest radix that needs no more than {@code hopCount} hops. */
  private static int chooseRadix(int workerCount, int hopCount) {
    int radix = 2;
    while (IntMath.saturatedPow(radix, hopCount) < workerCount) {
      radix++;
    }
    return radix;
  }
}
