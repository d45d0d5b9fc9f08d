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
 * @param needsOperator whether {@code detail} describes a loss or a mix of data, which no wait ends
 */
public record GroupStatus(
    ReplicaState state,
    int term,
    OptionalInt leader,
    boolean isLeader,
    List<Integer> voters,
    String detail,
    boolean needsOperator) {
  /** Returns the status of a replica that exchanges no Raft messages. */
  public static GroupStatus ofStopped(ReplicaState state, Placement placement, String detail) {
    return new GroupStatus(
        state, 0, OptionalInt.empty(), false, placement.getNodes(), detail, false);
  }

  public GroupStatus withProblem(ReplicaState newState, String newDetail) {
    return new GroupStatus(newState, term, OptionalInt.empty(), false, voters, newDetail, false);
  }

  /** Returns this status with {@code blocker} as a detail that needs an operator. */
  public GroupStatus withBlocker(String blocker) {
    return new GroupStatus(state, term, leader, isLeader, voters, blocker, true);
  }
}
