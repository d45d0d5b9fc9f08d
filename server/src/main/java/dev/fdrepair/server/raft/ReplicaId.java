package dev.fdrepair.server.raft;

import dev.fdrepair.server.raft.proto.Member;

/**
 * Identifies a replica within its group.
 *
 * @param generation that of the placement that created the replica. A node that leaves a group and
 *     returns is a different member.
 */
public record ReplicaId(int node, int generation) {
  /** Each promotion of a survivor starts a range of this many generations. */
  static final int GENERATIONS_PER_PROMOTION = 1 << 20;

  /** Returns the id of the survivor of the group's promotion number {@code promotionCount}. */
  public static ReplicaId ofSurvivor(int node, int promotionCount) {
    return new ReplicaId(node, Math.multiplyExact(promotionCount, GENERATIONS_PER_PROMOTION));
  }

  /** Replicas with different counts have different histories, and exchange no Raft messages. */
  public int getPromotionCount() {
    return generation / GENERATIONS_PER_PROMOTION;
  }

  public static ReplicaId fromMessage(Member member) {
    return new ReplicaId(member.getNode(), member.getGeneration());
  }

  public Member toMessage() {
    return Member.newBuilder().setNode(node).setGeneration(generation).build();
  }
}
