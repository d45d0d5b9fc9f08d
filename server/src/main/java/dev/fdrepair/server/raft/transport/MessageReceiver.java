package dev.fdrepair.server.raft.transport;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.server.files.FileStore;
import dev.fdrepair.server.raft.fence.StaleDiskGuard;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftClock;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.log.Endpoint;
import dev.fdrepair.server.raft.log.EntryCodec;
import dev.fdrepair.server.raft.log.EntryIds;
import dev.fdrepair.server.raft.proto.Append;
import dev.fdrepair.server.raft.proto.AppendFailure;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Snapshot;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.log.BaseLogEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands received messages to MicroRaft, after withholding or rewriting those that it mishandles.
 */
public final class MessageReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageReceiver.class);

  private final GroupContext context;
  private final FileStore files;
  private final RaftNodeImpl node;
  private final RaftClock clock;
  private final StaleDiskGuard guard;
  private final Consumer<Envelope> redelivery;
  private final Consumer<Snapshot> oversizedSnapshotListener;

  /** The newest message that waits for its files. */
  private @Nullable Envelope withheldMessage;

  private Optional<String> diskFailure = Optional.empty();

  public MessageReceiver(
      ReplicaParts<?> parts,
      RaftNodeImpl node,
      RaftClock clock,
      StaleDiskGuard guard,
      Consumer<Envelope> redelivery,
      Consumer<Snapshot> oversizedSnapshotListener) {
    this.oversizedSnapshotListener = oversizedSnapshotListener;
    this.context = parts.context();
    this.files = parts.files();
    this.node = node;
    this.clock = clock;
    this.guard = guard;
    this.redelivery = redelivery;
  }

  /** Handles a message. {@code isCaughtUp} says whether the local log can judge a candidate's. */
  public void receiveMessage(Envelope message, boolean isCaughtUp) {
    switch (message.getBodyCase()) {
      case APPEND -> receiveAppend(message);
      case SNAPSHOT -> receiveSnapshot(message);
      case APPEND_FAILURE -> receiveAppendFailure(message);
      case PRE_VOTE_GRANTED -> receivePreVoteResponse(message, isCaughtUp);
      case PRE_VOTE_REQUEST -> receivePreVoteRequest(message, isCaughtUp);
      case VOTE_REQUEST ->
          receiveCandidacy(message, message.getVoteRequest().getLogEnd(), isCaughtUp);
      case ELECTION_TRIGGER -> receiveCandidacy(message, message.getElectionTrigger(), isCaughtUp);
      case APPEND_SUCCESS, VOTE_GRANTED -> deliverMessage(message);
      case STEP_DOWN -> receiveStepDown(message);
      case BODY_NOT_SET -> LOGGER.warn("{} received a message without a body", context.group());
    }
  }

  /** Returns the disk error that currently keeps this replica from fetching its leader's files. */
  public Optional<String> getDiskFailure() {
    return diskFailure;
  }

  private void receiveStepDown(Envelope message) {
    if (message.getTerm() == node.state().term()) {
      clock.skipFailureTimeout();
    }
  }

  /**
   * One follower usually lags ({@link AppendThrottle}) and cannot win. If it suspects the leader
   * first, the other campaigns as soon as it agrees, and not at its next tick.
   */
  private void receivePreVoteRequest(Envelope message, boolean isCaughtUp) {
    receiveCandidacy(message, message.getPreVoteRequest(), isCaughtUp);
    BaseLogEntry lastEntry = node.state().log().lastLogOrSnapshotEntry();
    boolean hasLongerLog =
        EntryIds.ORDER.compare(
                EntryIds.of(lastEntry.getTerm(), lastEntry.getIndex()), message.getPreVoteRequest())
            > 0;
    if (isCaughtUp
        && hasLongerLog
        && node.state().role() == RaftRole.FOLLOWER
        && node.getLeaderEndpoint() != null
        && node.isLeaderHeartbeatTimeoutElapsed()) {
      node.getExecutor()
          .execute(() -> {
            node.leader(null);
            node.runPreVote();
          });
    }
  }

  private void receiveCandidacy(Envelope message, EntryId candidateLogEnd, boolean isCaughtUp) {
    if (isCaughtUp || guard.isCompleteLog(candidateLogEnd)) {
      deliverMessage(message);
    }
  }

  /**
   * Accepts the entries before the first one whose files are missing, and fetches all later files.
   */
  private void receiveAppend(Envelope message) {
    Append append = message.getAppend();
    boolean canAppend =
        message.getTerm() >= node.state().term()
            && append.getPrevious().getPosition() >= node.state().commitIndex();
    for (int i = 0; canAppend && i < append.getEntriesCount(); i++) {
      List<String> names = append.getEntries(i).getFilesList();
      if (!names.isEmpty() && !files.hasFiles(names)) {
        List<Entry> prefix = append.getEntriesList().subList(0, i);
        List<String> laterNames =
            append.getEntriesList().stream()
                .skip(i)
                .flatMap(entry -> entry.getFilesList().stream())
                .toList();
        withholdMessage(
            message, laterNames, append.toBuilder().clearEntries().addAllEntries(prefix).build());
        return;
      }
    }
    diskFailure = Optional.empty();
    deliverMessage(message);
  }

  private void receiveSnapshot(Envelope message) {
    Snapshot snapshot = message.getSnapshot();
    List<String> names = EntryCodec.listFiles(snapshot);
    if (snapshot.getPosition() <= node.state().commitIndex()
        || message.getTerm() < node.state().term()) {
      // MicroRaft does not answer an old snapshot, so the leader would repeat it for ever. It
      // answers an empty append at position 0 with its commit position.
      deliverMessage(message.toBuilder().setAppend(Append.getDefaultInstance()).build());
    } else if (node.isSnapshotMatchingLog(snapshot.getPosition(), snapshot.getTerm())
        || files.hasFiles(names)) {
      deliverMessage(message);
    } else {
      withholdMessage(message, names, Append.getDefaultInstance());
    }
  }

  /**
   * Downloads {@code names}, and then delivers {@code message}. Meanwhile {@code substitute} serves
   * as a heartbeat. It has no flow sequence number, so its response does not prompt a retry.
   */
  private void withholdMessage(Envelope message, List<String> names, Append substitute) {
    // A former leader may be silent, and its downloads would block these until they time out.
    files.abortDownloadsWithoutSource(message.getSender().getNode());
    boolean isFetching = withheldMessage != null;
    withheldMessage = message;
    deliverMessage(message.toBuilder().setAppend(substitute).clearFlowSequence().build());
    if (!isFetching) {
      context.onCompletion(
          files.fetchFiles(names, List.of(message.getSender().getNode())),
          (_, failure) -> finishFetch(names, failure));
    }
  }

  private void finishFetch(List<String> names, @Nullable FdRepairException failure) {
    Envelope message = Objects.requireNonNull(withheldMessage);
    withheldMessage = null;
    if (failure == null || failure.getCode() == ErrorCode.NOT_LEADER) {
      redelivery.accept(message);
    } else if (failure.getCode() == ErrorCode.IO_ERROR) {
      diskFailure = Optional.of(failure.getMessage());
      // The files that did fit stay only while the leader's messages name them.
      files.releaseLocally(names);
      if (failure instanceof DiskReserve.DiskFullException && message.hasSnapshot()) {
        oversizedSnapshotListener.accept(message.getSnapshot());
      }
    } else {
      LOGGER.warn("{} cannot fetch its leader's files: {}", context.group(), failure.getMessage());
    }
  }

  private void receiveAppendFailure(Envelope message) {
    LeaderState leaderState = node.state().leaderState();
    if (leaderState == null || message.getTerm() < node.state().term()) {
      return;
    }
    FollowerState follower =
        leaderState.getFollowerStateOrNull(Endpoint.fromMessage(message.getSender()));
    AppendFailure failure = message.getAppendFailure();
    if (message.getTerm() > node.state().term()) {
      // The usual cause is a restarted follower. The others vote for their leader without delay.
      campaignAfterTerm(message.getTerm());
    } else if (follower != null && follower.nextIndex() == failure.getRejectedPosition()) {
      // MicroRaft steps back one entry per round trip, so move it to one after the retry position.
      long position = Math.max(failure.getRetryPosition(), follower.matchIndex() + 1) + 1;
      follower.nextIndex(position);
      deliverMessage(
          message.toBuilder()
              .setAppendFailure(failure.toBuilder().setRejectedPosition(position))
              .build());
    } else {
      deliverMessage(message);
    }
  }

  /**
   * MicroRaft ignores the term of a rejected pre-vote. Restarted replicas resume in different
   * terms, so the only one with a complete log could be rejected for ever.
   */
  private void receivePreVoteResponse(Envelope message, boolean isCaughtUp) {
    if (!isCaughtUp) {
      // The response is to a request from before the restart, which claimed a longer log.
      return;
    }
    if (message.getTerm() > node.state().term() + 1) {
      campaignAfterTerm(message.getTerm());
    } else {
      deliverMessage(message);
    }
  }

  private void campaignAfterTerm(int term) {
    node.getExecutor()
        .execute(() -> {
          node.toFollower(term);
          node.runPreVote();
        });
  }

  private void deliverMessage(Envelope message) {
    node.handle(MessageCodec.decodeMessage(message));
  }
}
