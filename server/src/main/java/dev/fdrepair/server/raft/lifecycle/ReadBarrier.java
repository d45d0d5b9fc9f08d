package dev.fdrepair.server.raft.lifecycle;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.files.Quorums;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftMethods;
import dev.fdrepair.server.raft.proto.TermCheck;
import dev.fdrepair.server.raft.transport.HedgeTimer;
import dev.fdrepair.server.raft.transport.PreferredQuorum;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms leadership for linearizable reads, without the log and without clocks. Thread-safe.
 *
 * <p>A leader applies a command before it acknowledges it. So its state is current if, after the
 * read arrived, a majority had not seen a later term. Followers answer that on a network thread,
 * whereas MicroRaft's own queries wait for their fsyncs.
 */
final class ReadBarrier {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

  /** A longer concurrent read has probably waited for the disk, and stalled the network thread. */
  private static final Duration MAX_CONCURRENT_READ_TIME = Duration.ofMillis(1);

  /** After such a stall, reads use the executor for this many times its length. */
  private static final int STALL_BACKOFF_FACTOR = 50;

  private final GroupContext context;
  private final IntPredicate acceptsTerm;
  private final Supplier<GroupStatus> statusSupplier;
  private final HedgeTimer hedgeTimer;
  private final PreferredQuorum<Integer> quorum = new PreferredQuorum<>();

  private volatile long stallBackoffEndNanos;

  /** The arguments and the result of {@link RaftGroup#readLinearizably(Supplier, Supplier)}. */
  record Read<T>(
      Supplier<@Nullable T> concurrentReader, Supplier<T> reader, CompletableFuture<T> result) {}

  /** {@code acceptsTerm} tests whether the local replica runs and has seen no later term. */
  ReadBarrier(
      GroupContext context, Supplier<GroupStatus> statusSupplier, IntPredicate acceptsTerm) {
    this.acceptsTerm = acceptsTerm;
    this.stallBackoffEndNanos = context.getNanoTime();
    this.context = context;
    this.statusSupplier = statusSupplier;
    this.hedgeTimer = new HedgeTimer(context.transport()::scheduleAction);
  }

  /**
   * Starts one round trip for all of {@code reads}, and returns its future. Empties {@code reads},
   * because a completed read holds its response, which is no longer reserved.
   */
  CompletableFuture<?> confirmLeadership(List<Read<?>> reads) {
    Queue<Read<?>> pendingReads = new ArrayDeque<>(reads);
    reads.clear();
    GroupStatus status = statusSupplier.get();
    CompletableFuture<Void> confirmation = checkTerm(status);
    Futures.onCompletion(
        confirmation,
        (_, failure) -> {
          Queue<Read<?>> remainingReads = new ArrayDeque<>();
          for (Read<?> read : Iterables.consumingIterable(pendingReads)) {
            if (failure != null || !tryReadConcurrently(read, status.term())) {
              remainingReads.add(read);
            }
          }
          if (!remainingReads.isEmpty()) {
            context
                .executor()
                .execute(() -> completeReads(remainingReads, status.term(), failure == null));
          }
        });
    return confirmation;
  }

  /**
   * Sends the next checks to {@code node}, which gets the writes. The more calls share a
   * connection, the fewer responses need a TCP acknowledgement of their own.
   */
  void preferFollower(int node) {
    quorum.promoteFollower(node);
  }

  private CompletableFuture<Void> checkTerm(GroupStatus status) {
    if (!status.isLeader()) {
      return CompletableFuture.failedFuture(context.createNotLeaderError());
    }
    TermCheck request =
        TermCheck.newBuilder().setGroup(context.group().value()).setTerm(status.term()).build();
    var hedge = new CompletableFuture<Void>();

    Queue<Integer> responders = new ConcurrentLinkedQueue<>();
    IntFunction<CompletableFuture<Void>> check =
        node ->
            context
                .transport()
                .call(node, RaftMethods.CHECK_TERM, request, CHECK_TIMEOUT)
                .thenRun(() -> responders.add(node));
    CompletableFuture<Void> majority =
        Quorums.awaitMajority(
            status.voters(),
            context.localNode(),
            node ->
                quorum.isPreferred(node, status.voters())
                    ? check.apply(node)
                    : hedge.thenCompose(_ -> check.apply(node)));
    hedgeTimer.addRequest(majority, () -> hedge.complete(null));
    return majority.thenRun(() -> responders.forEach(quorum::promoteFollower));
  }

  /** The local replica counts towards the majority, so it too must still be in {@code term}. */
  private void completeReads(Queue<Read<?>> reads, int term, boolean isConfirmed) {
    if (isConfirmed && isLeaderInTerm(term)) {
      Iterables.consumingIterable(reads).forEach(ReadBarrier::runReader);
    } else {
      FdRepairException failure = context.createNotLeaderError();
      reads.forEach(read -> read.result().completeExceptionally(failure));
    }
  }

  /** The second check rejects the older state that a restart of the replica has restored. */
  private <T> boolean tryReadConcurrently(Read<T> read, int term) {
    long startNanos = context.getNanoTime();
    if (startNanos - stallBackoffEndNanos < 0 || !isLeaderInTerm(term)) {
      return false;
    }
    T value = read.concurrentReader().get();
    long elapsedNanos = context.getNanoTime() - startNanos;
    if (elapsedNanos > MAX_CONCURRENT_READ_TIME.toNanos()) {
      stallBackoffEndNanos = startNanos + STALL_BACKOFF_FACTOR * elapsedNanos;
    }
    return value != null && isLeaderInTerm(term) && read.result().complete(value);
  }

  private boolean isLeaderInTerm(int term) {
    GroupStatus status = statusSupplier.get();
    return status.isLeader() && status.term() == term && acceptsTerm.test(term);
  }

  private static <T> void runReader(Read<T> read) {
    var _ =
        read.result()
            .completeAsync(
                () -> UnreadablePageException.checkResult(read.reader().get()), Runnable::run);
  }
}
