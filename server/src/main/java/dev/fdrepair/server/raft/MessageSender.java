package dev.fdrepair.server.raft;

import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Member;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Sends MicroRaft's messages, except those that are unsafe or redundant. */
final class MessageSender implements io.microraft.transport.Transport {
  /**
   * MicroRaft follows each commit with an empty append, which doubles the messages of a write. The
   * next entry or heartbeat carries the commit position as well.
   */
  private static final Duration MIN_HEARTBEAT_INTERVAL = RaftTiming.HEARTBEAT_PERIOD.dividedBy(2);

  private final GroupContext context;
  private final Member localMember;
  private final LogStore log;
  private final BooleanSupplier canCampaign;
  private final InstanceExecutor executor;
  private final Map<RaftEndpoint, Long> lastAppendNanosByTarget = new HashMap<>();

  MessageSender(
      ReplicaParts<?> parts, LogStore log, InstanceExecutor executor, BooleanSupplier canCampaign) {
    this.context = parts.context();
    this.localMember = parts.id().toMessage();
    this.log = log;
    this.executor = executor;
    this.canCampaign = canCampaign;
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (executor.isStopped() || !admitMessage(target, message)) {
      return;
    }
    Envelope.Builder envelope = MessageCodec.encodeMessage(message, log.getSnapshot());
    if (message instanceof AppendEntriesFailureResponse response) {
      envelope
          .getAppendFailureBuilder()
          .setRetryPosition(findRetryPosition(response.getExpectedNextIndex()));
    }
    sendEnvelope(target, envelope);
  }

  /** Addresses {@code envelope}, which has its term and body, and sends it. */
  void sendEnvelope(RaftEndpoint target, Envelope.Builder envelope) {
    ReplicaId targetReplica = Endpoint.getReplica(target);
    envelope
        .setGroup(context.group().value())
        .setSender(localMember)
        .setTargetGeneration(targetReplica.generation());
    context.transport().send(targetReplica.node(), RaftMethods.DELIVER, envelope.build());
  }

  /** MicroRaft asks only in order to transfer snapshots from followers, which is turned off. */
  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  private boolean admitMessage(RaftEndpoint target, RaftMessage message) {
    return switch (message) {
      case AppendEntriesRequest request -> admitAppend(target, request);
      case PreVoteRequest _ -> canCampaign.getAsBoolean();
      default -> true;
    };
  }

  private boolean admitAppend(RaftEndpoint target, AppendEntriesRequest request) {
    Long lastAppendNanos = lastAppendNanosByTarget.get(target);
    boolean isHeartbeat = request.getFlowControlSequenceNumber() == 0;
    if (isHeartbeat
        && lastAppendNanos != null
        && !context.hasElapsed(lastAppendNanos, MIN_HEARTBEAT_INTERVAL)) {
      return false;
    }
    lastAppendNanosByTarget.put(target, context.getNanoTime());
    return true;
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
