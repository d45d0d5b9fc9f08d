package dev.fdrepair.server.raft;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.proto.Member;
import dev.fdrepair.server.raft.proto.Report;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicas that a group should have, with the preferred leader first. The group's leader
 * changes the Raft membership until it matches. Of two placements, the one with the higher
 * generation holds.
 */
public record Placement(List<ReplicaId> replicas, int generation) {
  public Placement {
    replicas = List.copyOf(replicas);
    if (replicas.isEmpty()
        || replicas.stream().map(ReplicaId::node).distinct().count() != replicas.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected replicas on distinct nodes, but got " + replicas);
    }
    generation = replicas.stream().mapToInt(ReplicaId::generation).reduce(generation, Math::max);
  }

  /** Creates the placement that has created the newest of {@code replicas}. */
  public Placement(List<ReplicaId> replicas) {
    this(replicas, 0);
  }

  /** Returns a group's initial placement. */
  public static Placement ofInitialNodes(List<Integer> nodes) {
    return new Placement(nodes.stream().map(node -> new ReplicaId(node, 0)).toList());
  }

  /** See {@link ReplicaId#getPromotionCount}. */
  public int getPromotionCount() {
    return generation / ReplicaId.GENERATIONS_PER_PROMOTION;
  }

  public List<Integer> getNodes() {
    return replicas.stream().map(ReplicaId::node).toList();
  }

  /** Returns the next generation, in which a new replica on {@code node} has {@code index}. */
  public Placement replaceReplica(int index, int node) {
    List<ReplicaId> newReplicas = new ArrayList<>(replicas);
    newReplicas.set(index, new ReplicaId(node, generation + 1));
    return new Placement(newReplicas);
  }

  /**
   * Returns the next generation, which has {@code nodes} in that order, and keeps their replicas.
   */
  public Placement moveToNodes(List<Integer> nodes) {
    return new Placement(
        nodes.stream()
            .map(node ->
                replicas.stream()
                    .filter(replica -> replica.node() == node)
                    .findAny()
                    .orElse(new ReplicaId(node, generation + 1)))
            .toList(),
        generation + 1);
  }

  public static Placement fromMessages(List<Member> members, int generation) {
    return new Placement(members.stream().map(ReplicaId::fromMessage).toList(), generation);
  }

  public static Placement fromReport(Report report) {
    return fromMessages(report.getPlacementList(), report.getPlacementGeneration());
  }

  public List<Member> toMessages() {
    return replicas.stream().map(ReplicaId::toMessage).toList();
  }
}
