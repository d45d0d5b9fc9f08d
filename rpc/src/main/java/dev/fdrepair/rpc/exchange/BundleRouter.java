package dev.fdrepair.rpc.exchange;

import com.google.common.math.IntMath;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.rpc.FanOut;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.proto.ExchangeBundle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  private final List<List<Bundle>> bundlesByHop;

  /** The slots that move by {@code distance} in one hop. */
  private record Bundle(int distance, ImmutableIntArray slots) {}

  BundleRouter(WorkerGroup workers, MessageSender sender, Mailbox mailbox) {
    this.workers = workers;
    this.sender = sender;
    this.mailbox = mailbox;
    this.bundlesByHop = planHops(workers.getWorkerCount());
  }

  int getHopCount() {
    return bundlesByHop.size();
  }

  /**
   * Starts to connect to the receivers of all hops. Each hop would otherwise find its broken links,
   * by a timeout, only after the previous one has.
   */
  void connectReceivers() {
    if (getHopCount() > 1) {
      List<Bundle> bundles = bundlesByHop.stream().flatMap(List::stream).toList();
      FanOut.startCalls(
          bundles.size(),
          index -> sender.connectWorker(workers.getPeerIndex(bundles.get(index).distance())));
    }
  }

  /**
   * Replaces {@code slots[d]}, the payload for the worker at distance d, by the payload from the
   * worker at distance -d. A null slot arrives as null. Hop i uses the tag {@code firstTag + i}.
   */
  CompletableFuture<?> routePayloads(@Nullable ByteString[] slots, int firstTag) {
    CompletableFuture<?> previousHop = CompletableFuture.allOf();
    for (int hop = 0; hop < getHopCount(); hop++) {
      List<Bundle> bundles = bundlesByHop.get(hop);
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
    return Bundles.createBundle(bundle.slots().length(), index -> slots[bundle.slots().get(index)])
        .toByteArray();
  }

  private static void decodeBundle(byte[] bytes, Bundle bundle, @Nullable ByteString[] slots) {
    ExchangeBundle message =
        Messages.parseMessage(ExchangeBundle.parser(), UnsafeByteOperations.unsafeWrap(bytes));
    for (int index = 0; index < bundle.slots().length(); index++) {
      slots[bundle.slots().get(index)] = Bundles.getPayload(message, index);
    }
  }

  private static List<List<Bundle>> planHops(int workerCount) {
    int radix = chooseRadix(workerCount);
    List<List<Bundle>> hops = new ArrayList<>();
    for (int stride = 1; stride < workerCount; stride *= radix) {
      hops.add(planHop(workerCount, radix, stride));
    }
    return hops;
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

  /** Returns the smallest radix that needs no more hops than {@link #MAX_RADIX} does. */
  private static int chooseRadix(int workerCount) {
    int hopCount = 1;
    while (IntMath.saturatedPow(MAX_RADIX, hopCount) < workerCount) {
      hopCount++;
    }
    int radix = 2;
    while (IntMath.saturatedPow(radix, hopCount) < workerCount) {
      radix++;
    }
    return radix;
  }
}
