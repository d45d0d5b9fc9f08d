package dev.fdrepair.server.raft.log;

import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.LogMetadata;
import dev.fdrepair.server.raft.proto.Member;
import dev.fdrepair.server.raft.proto.MemberChange;
import dev.fdrepair.server.raft.proto.MemberList;
import dev.fdrepair.server.raft.proto.SealedLog;
import dev.fdrepair.server.raft.proto.Snapshot;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Converts log entries, member lists and snapshots between MicroRaft's model and protobuf. */
public final class EntryCodec {
  public static final RaftModelFactory MODEL = new DefaultRaftModelFactory();

  /** The operation with which a leader starts its term. */
  public static final String TERM_START = "the start of a term";

  private EntryCodec() {}

  public static Entry encodeEntry(LogEntry logEntry) {
    Entry.Builder entry =
        Entry.newBuilder().setPosition(logEntry.getIndex()).setTerm(logEntry.getTerm());
    if (logEntry.getOperation() instanceof Command command) {
      entry.setCommand(command.payload());
      command.files().forEach(entry::addFiles);
    } else if (logEntry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      entry.setMemberChange(
          MemberChange.newBuilder()
              .setMember(Endpoint.getReplica(change.getEndpoint()).toMessage())
              .setNewList(
                  encodeMemberList(
                      logEntry.getIndex(), change.getMembers(), change.getVotingMembers())));
    }
    return entry.build();
  }

  public static List<LogEntry> decodeEntries(List<Entry> entries) {
    List<LogEntry> logEntries = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      logEntries.add(
          MODEL
              .createLogEntryBuilder()
              .setIndex(entry.getPosition())
              .setTerm(entry.getTerm())
              .setOperation(decodeOperation(entry))
              .build());
    }
    return logEntries;
  }

  /** Completes the state machine's part of a snapshot with what MicroRaft knows. */
  static Snapshot encodeSnapshot(SnapshotChunk chunk) {
    RaftGroupMembersView view = chunk.getGroupMembersView();
    Snapshot state = (Snapshot) chunk.getOperation();
    return state.toBuilder()
        .setPosition(chunk.getIndex())
        .setTerm(chunk.getTerm())
        .setMemberList(
            encodeMemberList(view.getLogIndex(), view.getMembers(), view.getVotingMembers()))
        .build();
  }

  public static SnapshotChunk decodeSnapshot(Snapshot snapshot) {
    return MODEL
        .createSnapshotChunkBuilder()
        .setIndex(snapshot.getPosition())
        .setTerm(snapshot.getTerm())
        .setOperation(snapshot)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(decodeMemberList(snapshot.getMemberList()))
        .build();
  }

  /** Returns every file that restoring {@code snapshot} needs. */
  public static List<String> listFiles(Snapshot snapshot) {
    List<String> names = new ArrayList<>(snapshot.getCheckpointFilesList());
    for (SealedLog sealedLog : snapshot.getSealedLogsList()) {
      names.add(sealedLog.getName());
      names.addAll(sealedLog.getFilesList());
    }
    return names;
  }

  public static MemberList encodeInitialMembers(Placement initialPlacement) {
    List<Member> members = initialPlacement.toMessages();
    return MemberList.newBuilder().addAllMembers(members).addAllVoters(members).build();
  }

  /** Returns the content of {@code log} in the form from which MicroRaft starts a node. */
  public static RestoredRaftState decodeStore(LogStore log, ReplicaId replica, Placement initial) {
    LogMetadata metadata = log.getMetadata();
    SnapshotChunk chunk = decodeSnapshot(log.getSnapshot());
    var endpoint = new Endpoint(replica);
    return new RestoredRaftState(
        MODEL
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(endpoint)
            .setVoting(chunk.getGroupMembersView().getVotingMembers().contains(endpoint))
            .build(),
        decodeMemberList(encodeInitialMembers(initial)),
        MODEL
            .createRaftTermPersistentStateBuilder()
            .setTerm(metadata.getTerm())
            .setVotedFor(
                metadata.hasVotedFor() ? Endpoint.fromMessage(metadata.getVotedFor()) : null)
            .build(),
        MODEL
            .createSnapshotEntryBuilder()
            .setIndex(chunk.getIndex())
            .setTerm(chunk.getTerm())
            .setSnapshotChunks(List.of(chunk))
            .setGroupMembersView(chunk.getGroupMembersView())
            .build(),
        decodeEntries(log.getEntries()));
  }

  private static Object decodeOperation(Entry entry) {
    return switch (entry.getOperationCase()) {
      case COMMAND -> new Command(entry.getCommand(), entry.getFilesList());
      case MEMBER_CHANGE -> decodeMemberChange(entry.getMemberChange());
      case OPERATION_NOT_SET -> TERM_START;
    };
  }

  private static UpdateRaftGroupMembersOp decodeMemberChange(MemberChange change) {
    return MODEL
        .createUpdateRaftGroupMembersOpBuilder()
        .setEndpoint(Endpoint.fromMessage(change.getMember()))
        .setMode(getChangeMode(change))
        .setMembers(decodeMembers(change.getNewList().getMembersList()))
        .setVotingMembers(decodeMembers(change.getNewList().getVotersList()))
        .build();
  }

  private static MembershipChangeMode getChangeMode(MemberChange change) {
    if (change.getNewList().getVotersList().contains(change.getMember())) {
      return MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
    }
    return change.getNewList().getMembersList().contains(change.getMember())
        ? MembershipChangeMode.ADD_LEARNER
        : MembershipChangeMode.REMOVE_MEMBER;
  }

  private static MemberList encodeMemberList(
      long position, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
    MemberList.Builder list = MemberList.newBuilder().setPosition(position);
    members.forEach(member -> list.addMembers(Endpoint.getReplica(member).toMessage()));
    voters.forEach(voter -> list.addVoters(Endpoint.getReplica(voter).toMessage()));
    return list.build();
  }

  private static RaftGroupMembersView decodeMemberList(MemberList list) {
    return MODEL
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(list.getPosition())
        .setMembers(decodeMembers(list.getMembersList()))
        .setVotingMembers(decodeMembers(list.getVotersList()))
        .build();
  }

  private static List<RaftEndpoint> decodeMembers(List<Member> members) {
    return members.stream().<RaftEndpoint>map(Endpoint::fromMessage).toList();
  }
}
