package dev.fdrepair.server.raft.instance;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.log.Endpoint;
import dev.fdrepair.server.raft.log.EntryCodec;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rejects the unpatched MicroRaft, whose jar stays on the class path if a release is extracted over
 * an earlier one.
 */
public final class RaftLibraryCheck {
  private static final int VOTER_COUNT = 4;

  private RaftLibraryCheck() {}

  public static void checkCommitQuorum() {
    List<RaftEndpoint> voters =
        IntStream.range(0, VOTER_COUNT)
            .<RaftEndpoint>mapToObj(node -> new Endpoint(new ReplicaId(node, 0)))
            .toList();
    RaftGroupMembersView members =
        EntryCodec.MODEL
            .createRaftGroupMembersViewBuilder()
            .setMembers(voters)
            .setVotingMembers(voters)
            .build();
    int quorumSize =
        RaftState.create(GroupId.CONTROLLER, voters.getFirst(), members, 1, EntryCodec.MODEL)
            .logReplicationQuorumSize();
    if (quorumSize <= VOTER_COUNT / 2) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "%s commits with %d of %d voters and can lose writes; it belongs to an earlier release, so delete it"
              .formatted(
                  RaftState.class.getProtectionDomain().getCodeSource().getLocation(),
                  quorumSize,
                  VOTER_COUNT));
    }
  }
}
