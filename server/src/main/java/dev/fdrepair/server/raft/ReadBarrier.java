package dev.fdrepair.server.raft;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.files.Quorums;
import dev.fdrepair.server.raft.proto.TermCheck;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Confirms leadership for linearizable reads, without the log and without clocks. Thread-safe.
 *
 * <p>A leader applies a command before it acknowledges it. So its state is current if, after the
 * read arrived, a majority had not seen a later term. Followers answer that on a network thread,
 * whereas MicroRaft's own queries wait for their fsyncs.
 */
final class ReadBarrier {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

  private final GroupContext context;
  private final Supplier<GroupStatus> statusSupplier;
  private final HedgeTimer hedgeTimer;
  private final PreferredQuorum<Integer> quorum = new PreferredQuorum<>();

  ReadBarrier(GroupContext context, Supplier<GroupStatus> statusSupplier) {
    this.context = context;
    this.statusSupplier = statusSupplier;
    this.hedgeTimer = new HedgeTimer(context.environment().scheduler());
  }

  /** Starts one round trip for all of {@code reads}, and returns its future. */
  CompletableFuture<?> confirmLeadership(List<CompletableFuture<Void>> reads) {
    GroupStatus status = statusSupplier.get();
    CompletableFuture<Void> confirmation = checkTerm(status);
    context.onCompletion(
        confirmation, (_, failure) -> completeReads(reads, status.term(), failure == null));
    return confirmation;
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
  private void completeReads(List<CompletableFuture<Void>> reads, int term, boolean isConfirmed) {
    GroupStatus status = statusSupplier.get();
    if (isConfirmed && status.isLeader() && status.term() == term) {
      reads.forEach(read -> read.complete(null));
    } else {
      FdRepairException failure = context.createNotLeaderError();
      reads.forEach(read -> read.completeExceptionally(failure));
    }
  }
}
