package dev.fdrepair.server.raft.instance;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.raft.group.GroupContext;
import io.microraft.exception.CannotReplicateException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import java.util.ArrayList;
import java.util.List;

/** Appends batches of proposals to a leader's log. */
final class Proposer<R> {
  static final int MAX_UNCOMMITTED_ENTRIES = 10_000;

  private final GroupContext context;
  private final RaftNodeImpl node;

  Proposer(GroupContext context, RaftNodeImpl node) {
    this.context = context;
    this.node = node;
  }

  /**
   * Sends {@code proposals} in one append, so that they share each replica's fsync. MicroRaft would
   * send the first one alone, so idle followers are marked as busy until all are in the log.
   */
  void appendBatch(List<Proposal<R>> proposals) {
    List<FollowerState> idleFollowers = new ArrayList<>();
    for (FollowerState follower : node.state().leaderState().getFollowerStates().values()) {
      if (!follower.isRequestBackoffSet()) {
        follower.setRequestBackoff(1, 1);
        idleFollowers.add(follower);
      }
    }
    proposals.forEach(this::appendProposal);
    idleFollowers.forEach(FollowerState::resetRequestBackoff);
    node.broadcastAppendEntriesRequest();
  }

  private void appendProposal(Proposal<R> proposal) {
    Futures.onCompletion(
        node.<R>replicate(proposal.command()),
        (ordered, failure) -> {
          if (failure == null) {
            proposal.result().complete(ordered.getResult());
          } else {
            proposal.result().completeExceptionally(translateFailure(failure));
          }
        });
  }

  private FdRepairException translateFailure(FdRepairException failure) {
    if (failure.getCause() instanceof CannotReplicateException) {
      return new FdRepairException(
          ErrorCode.OVERLOADED,
          "%s has %d uncommitted entries".formatted(context.group(), MAX_UNCOMMITTED_ENTRIES));
    }
    return new FdRepairException(
        ErrorCode.OUTCOME_UNKNOWN,
        "the leader of " + context.group() + " stepped down before the command committed",
        failure);
  }
}
