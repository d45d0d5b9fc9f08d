package dev.fdrepair.server.raft.instance;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.log.Command;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A command, and the future through which its proposer learns the outcome. */
public record Proposal<R>(Command command, CompletableFuture<R> result) {
  public static <R> void failAll(List<Proposal<R>> proposals, FdRepairException failure) {
    proposals.forEach(proposal -> proposal.result().completeExceptionally(failure));
  }
}
