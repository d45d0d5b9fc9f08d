package dev.fdrepair.server.raft.transport;

import com.google.common.collect.Comparators;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftMethods;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.log.Endpoint;
import dev.fdrepair.server.raft.log.EntryIds;
import dev.fdrepair.server.raft.log.LogStore;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Member;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.RaftMessage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends MicroRaft's messages. An append and its response are one call, so that each carries the TCP
 * acknowledgement of the other. All other messages are one-way.
 */
public final class MessageSender implements io.microraft.transport.Transport {
  /** Longer than any fsync of a working follower, because a later response is lost. */
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(30);

  private final GroupContext context;
  private final Member localMember;
  private final LogStore log;
  private final Owner owner;
  private final InstanceExecutor executor;

  /** The response to the append that MicroRaft is handling. */
  private @Nullable CompletableFuture<Envelope> pendingResponse;

  private volatile EntryId lastSentEntry = EntryId.getDefaultInstance();

  /** The instance whose messages are sent. */
  public interface Owner {
    /** Returns false for a message that is unsafe or redundant. */
    boolean admitMessage(RaftEndpoint target, RaftMessage message);

    /** Whether no message may go to {@code node}. */
    boolean isFenced(int node);

    void receiveMessage(Envelope message);

    /** Whether the disk is nearly full or hangs. */
    boolean hasImpairedDisk();

    long getImpairedDiskFreeBytes();
  }

  public MessageSender(
      ReplicaParts<?> parts, LogStore log, InstanceExecutor executor, Owner owner) {
    this.context = parts.context();
    this.localMember = parts.id().toMessage();
    this.log = log;
    this.executor = executor;
    this.owner = owner;
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (executor.isStopped() || !owner.admitMessage(target, message)) {
      return;
    }
    Envelope.Builder envelope = MessageCodec.encodeMessage(message, log.getSnapshot());
    if (envelope.hasPreVoteRequest()
        && !log.createReport(ReplicaId.fromMessage(localMember)).hasLogEnd()) {
      // The request of a replica that has yet to join would make others recreate the initial
      // voters.
      return;
    }
    if (message instanceof AppendEntriesFailureResponse response) {
      envelope
          .getAppendFailureBuilder()
          .setRetryPosition(findRetryPosition(response.getExpectedNextIndex()));
    }
    sendEnvelope(target, envelope);
  }

  /** Addresses {@code envelope}, which has its term and body, and sends it. */
  public void sendEnvelope(RaftEndpoint target, Envelope.Builder envelope) {
    ReplicaId targetReplica = Endpoint.getReplica(target);
    if (owner.isFenced(targetReplica.node())) {
      return;
    }
    boolean isOverloaded = context.transport().isOverloaded();
    // The leaders of shards return nevertheless, because they determine each node's share of a job.
    boolean declinesLeadership = isOverloaded && context.group().equals(GroupId.CONTROLLER);
    envelope
        .setGroup(context.group().value())
        .setSender(localMember)
        .setHasImpairedDisk(owner.hasImpairedDisk())
        .setImpairedDiskFreeBytes(owner.getImpairedDiskFreeBytes())
        .setIsStarting(declinesLeadership || context.isStarting().getAsBoolean())
        .setIsOverloaded(isOverloaded)
        .setCannotCallReceiver(context.fencing().detector().cannotCall(targetReplica.node()))
        .setTargetGeneration(targetReplica.generation());
    boolean isAppendResponse = envelope.hasAppendSuccess() || envelope.hasAppendFailure();
    if (envelope.hasAppend()) {
      recordSentEntries(envelope.getTerm(), envelope.getAppend().getEntriesList());
      callFollower(targetReplica.node(), envelope.build());
    } else if (isAppendResponse && pendingResponse != null) {
      pendingResponse.complete(envelope.build());
    } else {
      context.transport().send(targetReplica.node(), RaftMethods.DELIVER, envelope.build());
    }
  }

  /** Passes {@code append} to the owner, and completes {@code response} if MicroRaft answers it. */
  public void answerAppend(Envelope append, CompletableFuture<Envelope> response) {
    pendingResponse = response;
    try {
      owner.receiveMessage(append);
    } finally {
      pendingResponse = null;
    }
  }

  /** MicroRaft asks only in order to transfer snapshots from followers, which is turned off. */
  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  /** Returns the last entry that this instance has created and sent to any node. Thread-safe. */
  public EntryId getLastSentEntry() {
    return lastSentEntry;
  }

  private void recordSentEntries(int term, List<Entry> entries) {
    if (!entries.isEmpty() && entries.getLast().getTerm() == term) {
      lastSentEntry =
          Comparators.max(
              lastSentEntry, EntryIds.of(term, entries.getLast().getPosition()), EntryIds.ORDER);
    }
  }

  /** A failure needs no handling, because MicroRaft repeats an append that has no response. */
  private void callFollower(int node, Envelope append) {
    context.onCompletion(
        context.transport().call(node, RaftMethods.APPEND, append, APPEND_TIMEOUT),
        (response, failure) -> {
          if (failure == null) {
            context.fencing().detector().recordOverload(node, response.getIsOverloaded());
            context
                .fencing()
                .detector()
                .recordInboundFailure(node, response.getCannotCallReceiver());
            owner.receiveMessage(response);
          }
        });
  }

  /** Skips back to the end of the local log, or else to the first entry of the conflicting term. */
  private long findRetryPosition(long rejectedPosition) {
    List<Entry> entries = log.getEntries();
    long firstPosition = log.getSnapshot().getPosition() + 1;
    int index = Math.clamp(rejectedPosition - 1 - firstPosition, 0, entries.size());
    while (index > 0
        && index < entries.size()
        && entries.get(index - 1).getTerm() == entries.get(index).getTerm()) {
      index--;
    }
    return firstPosition + index;
  }
}
