package dev.fdrepair.server.raft.transport;

import static dev.fdrepair.server.raft.log.EntryCodec.MODEL;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.log.Endpoint;
import dev.fdrepair.server.raft.log.EntryCodec;
import dev.fdrepair.server.raft.log.EntryIds;
import dev.fdrepair.server.raft.proto.Append;
import dev.fdrepair.server.raft.proto.AppendFailure;
import dev.fdrepair.server.raft.proto.Candidacy;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Snapshot;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/**
 * Converts Raft messages between MicroRaft's model and protobuf.
 *
 * <p>Two parts of MicroRaft's protocol are never used, and have no encoding. A snapshot travels
 * whole in the first request, so no follower asks for chunks. Reads use {@link ReadBarrier}, so
 * messages carry no query sequence numbers.
 */
final class MessageCodec {
  /** An append ends with the entry that reaches this size. The response prompts the next one. */
  private static final int APPEND_TARGET_BYTES = 1 << 20;

  private MessageCodec() {}

  /** Encodes the term and the body. {@code snapshot} is the sender's newest snapshot. */
  static Envelope.Builder encodeMessage(RaftMessage message, Snapshot snapshot) {
    Envelope.Builder envelope = Envelope.newBuilder().setTerm(message.getTerm());
    return switch (message) {
      case AppendEntriesRequest request ->
          envelope
              .setFlowSequence(request.getFlowControlSequenceNumber())
              .setAppend(encodeAppend(request));
      case AppendEntriesSuccessResponse response ->
          envelope
              .setFlowSequence(response.getFlowControlSequenceNumber())
              .setAppendSuccess(response.getLastLogIndex());
      case AppendEntriesFailureResponse response ->
          envelope
              .setFlowSequence(response.getFlowControlSequenceNumber())
              .setAppendFailure(
                  AppendFailure.newBuilder().setRejectedPosition(response.getExpectedNextIndex()));
      case InstallSnapshotRequest request ->
          envelope.setFlowSequence(request.getFlowControlSequenceNumber()).setSnapshot(snapshot);
      case PreVoteRequest request ->
          envelope.setPreVoteRequest(
              EntryIds.of(request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse response -> envelope.setPreVoteGranted(response.isGranted());
      case VoteRequest request ->
          envelope.setVoteRequest(
              Candidacy.newBuilder()
                  .setLogEnd(EntryIds.of(request.getLastLogTerm(), request.getLastLogIndex()))
                  .setIsSticky(request.isSticky()));
      case VoteResponse response -> envelope.setVoteGranted(response.isGranted());
      case TriggerLeaderElectionRequest request ->
          envelope.setElectionTrigger(
              EntryIds.of(request.getLastLogTerm(), request.getLastLogIndex()));
      default -> throw new IllegalArgumentException("cannot encode a " + message.getClass());
    };
  }

  static RaftMessage decodeMessage(Envelope envelope) {
    var decoder =
        new Decoder(
            envelope, new GroupId(envelope.getGroup()), Endpoint.fromMessage(envelope.getSender()));
    return switch (envelope.getBodyCase()) {
      case APPEND -> decoder.decodeAppend(envelope.getAppend());
      case APPEND_SUCCESS -> decoder.decodeAppendSuccess();
      case APPEND_FAILURE -> decoder.decodeAppendFailure();
      case SNAPSHOT -> decoder.decodeSnapshot(EntryCodec.decodeSnapshot(envelope.getSnapshot()));
      case PRE_VOTE_REQUEST -> decoder.decodePreVoteRequest(envelope.getPreVoteRequest());
      case PRE_VOTE_GRANTED -> decoder.decodePreVoteResponse();
      case VOTE_REQUEST -> decoder.decodeVoteRequest(envelope.getVoteRequest());
      case VOTE_GRANTED -> decoder.decodeVoteResponse();
      case ELECTION_TRIGGER -> decoder.decodeElectionTrigger(envelope.getElectionTrigger());
      case STEP_DOWN, BODY_NOT_SET ->
          throw new FdRepairException(
              ErrorCode.INVALID_INPUT, "MicroRaft has no message " + envelope.getBodyCase());
    };
  }

  private static Append.Builder encodeAppend(AppendEntriesRequest request) {
    Append.Builder append =
        Append.newBuilder()
            .setPrevious(EntryIds.of(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
            .setCommitPosition(request.getCommitIndex());
    List<LogEntry> logEntries = request.getLogEntries();
    int byteCount = 0;
    for (int i = 0; i < logEntries.size() && byteCount < APPEND_TARGET_BYTES; i++) {
      Entry entry = EntryCodec.encodeEntry(logEntries.get(i));
      append.addEntries(entry);
      byteCount += entry.getSerializedSize();
    }
    return append;
  }

  /** MicroRaft's builders have no common supertype, so each method sets the header itself. */
  private record Decoder(Envelope envelope, GroupId group, RaftEndpoint sender) {
    RaftMessage decodeAppend(Append append) {
      return MODEL
          .createAppendEntriesRequestBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setFlowControlSequenceNumber(envelope.getFlowSequence())
          .setPreviousLogTerm(append.getPrevious().getTerm())
          .setPreviousLogIndex(append.getPrevious().getPosition())
          .setCommitIndex(append.getCommitPosition())
          .setLogEntries(EntryCodec.decodeEntries(append.getEntriesList()))
          .build();
    }

    RaftMessage decodeAppendSuccess() {
      return MODEL
          .createAppendEntriesSuccessResponseBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setFlowControlSequenceNumber(envelope.getFlowSequence())
          .setLastLogIndex(envelope.getAppendSuccess())
          .build();
    }

    RaftMessage decodeAppendFailure() {
      return MODEL
          .createAppendEntriesFailureResponseBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setFlowControlSequenceNumber(envelope.getFlowSequence())
          .setExpectedNextIndex(envelope.getAppendFailure().getRejectedPosition())
          .build();
    }

    RaftMessage decodeSnapshot(SnapshotChunk chunk) {
      return MODEL
          .createInstallSnapshotRequestBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setFlowControlSequenceNumber(envelope.getFlowSequence())
          .setSenderLeader(true)
          .setSnapshotTerm(chunk.getTerm())
          .setSnapshotIndex(chunk.getIndex())
          .setTotalSnapshotChunkCount(1)
          .setSnapshotChunk(chunk)
          .setSnapshottedMembers(List.of(sender))
          .setGroupMembersView(chunk.getGroupMembersView())
          .build();
    }

    RaftMessage decodePreVoteRequest(EntryId logEnd) {
      return MODEL
          .createPreVoteRequestBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setLastLogTerm(logEnd.getTerm())
          .setLastLogIndex(logEnd.getPosition())
          .build();
    }

    RaftMessage decodePreVoteResponse() {
      return MODEL
          .createPreVoteResponseBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setGranted(envelope.getPreVoteGranted())
          .build();
    }

    RaftMessage decodeVoteRequest(Candidacy candidacy) {
      return MODEL
          .createVoteRequestBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setLastLogTerm(candidacy.getLogEnd().getTerm())
          .setLastLogIndex(candidacy.getLogEnd().getPosition())
          .setSticky(candidacy.getIsSticky())
          .build();
    }

    RaftMessage decodeVoteResponse() {
      return MODEL
          .createVoteResponseBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setGranted(envelope.getVoteGranted())
          .build();
    }

    RaftMessage decodeElectionTrigger(EntryId logEnd) {
      return MODEL
          .createTriggerLeaderElectionRequestBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(envelope.getTerm())
          .setLastLogTerm(logEnd.getTerm())
          .setLastLogIndex(logEnd.getPosition())
          .build();
    }
  }
}
