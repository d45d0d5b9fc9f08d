package dev.fdrepair.rpc.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.CompletableFuture;

/** What one host knows about its job's nodes, workers and progress. Thread-safe. */
final class HostState {
  @GuardedBy("this")
  private Membership membership = Membership.INITIAL;

  @GuardedBy("this")
  private WorkerAssignment assignment;

  @GuardedBy("this")
  private int nextRound;

  @GuardedBy("this")
  private CompletableFuture<Boolean> nextAssignment = new CompletableFuture<>();

  @GuardedBy("this")
  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

  HostState(WorkerAssignment assignment) {
    this.assignment = assignment;
  }

  /** The assignment follows the membership once all nodes have learned it. */
  synchronized Membership getMembership() {
    return membership;
  }

  synchronized WorkerAssignment getAssignment() {
    return assignment;
  }

  /** Returns the round that the host runs next. All earlier ones are complete. */
  synchronized int getNextRound() {
    return nextRound;
  }

  /** Completes with the next call of {@link #setAssignment}. */
  synchronized CompletableFuture<?> getNextAssignment() {
    return nextAssignment;
  }

  /** Completes with the next change of anything, or the next {@link #signalChange}. */
  synchronized CompletableFuture<?> getNextChange() {
    return nextChange;
  }

  void mergeMembership(Membership other) {
    synchronized (this) {
      membership = membership.merge(other);
    }
    signalChange();
  }

  void setAssignment(WorkerAssignment newAssignment) {
    CompletableFuture<Boolean> change;
    synchronized (this) {
      assignment = newAssignment;
      nextRound = newAssignment.firstRound();
      change = nextAssignment;
      nextAssignment = new CompletableFuture<>();
    }
    change.complete(true);
    signalChange();
  }

  void finishRound() {
    synchronized (this) {
      nextRound++;
    }
    signalChange();
  }

  /** Makes the waiting instances evaluate their conditions again. */
  void signalChange() {
    CompletableFuture<Boolean> change;
    synchronized (this) {
      change = nextChange;
      nextChange = new CompletableFuture<>();
    }
    change.complete(true);
  }
}
