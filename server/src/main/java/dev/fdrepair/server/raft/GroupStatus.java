package dev.fdrepair.server.raft;

import java.util.List;
import java.util.OptionalInt;

/**
 * What the local replica knows about its group.
 *
 * @param state the local replica's state
 * @param term the current Raft term
 * @param leader the node believed to lead, if any
 * @param isLeader whether the local replica leads and has applied all commands of earlier terms
 * @param voters the nodes that hold the voting replicas
 * @param detail for operators, why the state is not {@link ReplicaState#ACTIVE}; otherwise empty
 */
public record GroupStatus(
    ReplicaState state,
    int term,
    OptionalInt leader,
    boolean isLeader,
    List<Integer> voters,
    String detail) {

  /** Returns the status of a replica that exchanges no Raft messages. */
  public static GroupStatus ofStopped(ReplicaState state, Placement placement, String detail) {
    return new GroupStatus(state, 0, OptionalInt.empty(), false, placement.getNodes(), detail);
  }

  public GroupStatus withProblem(ReplicaState newState, String newDetail) {
    return new GroupStatus(newState, term, OptionalInt.empty(), false, voters, newDetail);
  }
}
