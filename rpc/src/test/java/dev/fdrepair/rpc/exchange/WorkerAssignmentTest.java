package dev.fdrepair.rpc.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.exchange.WorkerResources;
import dev.fdrepair.rpc.proto.HostPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WorkerAssignmentTest {
  private final WorkerPlan plan =
      new WorkerPlan(
          List.of(List.of(0, 1), List.of(1, 0)),
          _ -> 1,
          new WorkerResources(1 << 20, 1 << 20, 1),
          WorkerPlan.LogLimits.NONE,
          false);

  @Test
  void roundThatOnlyOneHostHasCompletedIsRepeated() {
    assertThat(assignWorkers(25, 24).firstRound()).isEqualTo(24);
  }

  @Test
  void hostWithTheWorkersOfAnEarlierRoundEndsOnlyTheAttempt() {
    assertThatThrownBy(() -> assignWorkers(25, 23))
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  private WorkerAssignment assignWorkers(int firstNextRound, int secondNextRound) {
    return WorkerAssignment.fromPositions(
        plan, 5, List.of(createPosition(0, firstNextRound), createPosition(1, secondNextRound)), 0);
  }

  private static HostPosition createPosition(int node, int nextRound) {
    return HostPosition.newBuilder()
        .setNode(node)
        .setNextRound(nextRound)
        .setResultCount(nextRound)
        .putGenerationsByWorker(node, 0)
        .build();
  }
}
