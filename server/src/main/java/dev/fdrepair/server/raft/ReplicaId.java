package dev.fdrepair.server.raft;

import dev.fdrepair.server.raft.proto.Member;

/**
 * Identifies a replica within its group.
 *
 * @param generation that of the placement that created the replica. A node that leaves a group and
 *     returns is a different member.
 */
public record ReplicaId(int node, int generation) {
  public static ReplicaId fromMessage(Member member) {
    return new ReplicaId(member.getNode(), member.getGeneration());
  }

  public Member toMessage() {
    return Member.newBuilder().setNode(node).setGeneration(generation).build();
  }
}
