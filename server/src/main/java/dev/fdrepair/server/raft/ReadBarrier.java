package dev.fdrepair.server.raft;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.files.Quorums;
import dev.fdrepair.server.raft.proto.TermCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Confirms leadership for linearizable reads, without the log and without clocks. Thread-safe.
 *
 * <p>A leader applies a command before it acknowledges it. So its state is current if, after the
 * read arrived, a majority had not seen a later term. Followers answer that on a network thread,
 * whereas MicroRaft's own queries wait for their fsyncs. The reads that arrive during one round
 * share the next.
 */
final class ReadBarrier {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

  private final GroupContext context;
  private final Supplier<GroupStatus> statusSupplier;
  private List<CompletableFuture<Void>> waitingReads = new ArrayList<>();
  private boolean isRoundRunning;

  ReadBarrier(GroupContext context, Supplier<GroupStatus> statusSupplier) {
    this.context = context;
    this.statusSupplier = statusSupplier;
  }

  CompletableFuture<Void> confirmLeadership() {
    var read = new CompletableFuture<Void>();
    synchronized (this) {
      waitingReads.add(read);
    }
    startRound();
    return read;
  }

  private void startRound() {
    List<CompletableFuture<Void>> reads;
    synchronized (this) {
      if (isRoundRunning || waitingReads.isEmpty()) {
        return;
      }
      isRoundRunning = true;
      reads = waitingReads;
      waitingReads = new ArrayList<>();
    }
    GroupStatus status = statusSupplier.get();
    Futures.onCompletion(
        checkTerm(status),
        (_, failure) -> {
          context.executor().execute(() -> completeReads(reads, status.term(), failure == null));
          synchronized (this) {
            isRoundRunning = false;
          }
          startRound();
        });
  }

  private CompletableFuture<Void> checkTerm(GroupStatus status) {
    if (!status.isLeader()) {
      return CompletableFuture.failedFuture(context.createNotLeaderError());
    }
    TermCheck request =
        TermCheck.newBuilder().setGroup(context.group().value()).setTerm(status.term()).build();
    return Quorums.awaitMajority(
        status.voters(),
        context.localNode(),
        node -> context.transport().call(node, RaftMethods.CHECK_TERM, request, CHECK_TIMEOUT));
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
