package dev.fdrepair.server.raft;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.proto.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicas that a group should have, with the preferred leader first. The group's leader
 * changes the Raft membership until it matches. Of two placements, the one with the higher
 * generation holds.
 */
public record Placement(List<ReplicaId> replicas) {
  public Placement {
    replicas = List.copyOf(replicas);
    if (replicas.isEmpty()
        || replicas.stream().map(ReplicaId::node).distinct().count() != replicas.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected replicas on distinct nodes, but got " + replicas);
    }
  }

  /** Returns a group's initial placement. */
  public static Placement ofInitialNodes(List<Integer> nodes) {
    return new Placement(nodes.stream().map(node -> new ReplicaId(node, 0)).toList());
  }

  public int getGeneration() {
    return replicas.stream().mapToInt(ReplicaId::generation).max().orElseThrow();
  }

  public List<Integer> getNodes() {
    return replicas.stream().map(ReplicaId::node).toList();
  }

  /** Returns the next generation, in which a new replica on {@code node} has {@code index}. */
  public Placement replaceReplica(int index, int node) {
    List<ReplicaId> newReplicas = new ArrayList<>(replicas);
    newReplicas.set(index, new ReplicaId(node, getGeneration() + 1));
    return new Placement(newReplicas);
  }

  public static Placement fromMessages(List<Member> members) {
    return new Placement(members.stream().map(ReplicaId::fromMessage).toList());
  }

  public List<Member> toMessages() {
    return replicas.stream().map(ReplicaId::toMessage).toList();
  }
}
