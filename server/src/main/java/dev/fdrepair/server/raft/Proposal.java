package dev.fdrepair.server.raft;

import dev.fdrepair.core.FdRepairException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A command, and the future through which its proposer learns the outcome. */
record Proposal<R>(Command command, CompletableFuture<R> result) {
  static <R> void failAll(List<Proposal<R>> proposals, FdRepairException failure) {
    proposals.forEach(proposal -> proposal.result().completeExceptionally(failure));
  }
}
