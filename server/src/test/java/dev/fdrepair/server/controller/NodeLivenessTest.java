package dev.fdrepair.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NodeLivenessTest {
  private final AtomicLong nanoClock = new AtomicLong();
  private final NodeLiveness liveness = new NodeLiveness(nanoClock::get, () -> List.of(0, 1));

  @Test
  void viewIsCompleteOnceEveryNodeHasReported() {
    recordHeartbeat(0);
    assertThat(liveness.isComplete()).isFalse();

    recordHeartbeat(1);

    assertThat(liveness.isComplete()).isTrue();
  }

  @Test
  void nodeThatNeverReportsIsDownAfterTheTimeout() {
    nanoClock.set(Duration.ofSeconds(4).toNanos());
    recordHeartbeat(0);

    assertThat(liveness.isComplete()).isTrue();
    assertThat(liveness.getStatuses())
        .map(NodeStatus::getState)
        .containsExactly(NodeStatus.State.UP, NodeStatus.State.DOWN);
  }

  @Test
  void timeWithoutAnyHeartbeatIsNoNodesSilence() {
    recordHeartbeat(0);
    recordHeartbeat(1);

    nanoClock.addAndGet(Duration.ofSeconds(20).toNanos());
    recordHeartbeat(0);
    assertThat(liveness.getStatuses().get(1).getState()).isEqualTo(NodeStatus.State.UP);

    for (int second = 0; second < 2; second++) {
      nanoClock.addAndGet(Duration.ofSeconds(1).toNanos());
      recordHeartbeat(0);
    }
    assertThat(liveness.getStatuses().get(1).getState()).isEqualTo(NodeStatus.State.DOWN);
  }

  private void recordHeartbeat(int nodeId) {
    liveness.recordHeartbeat(
        NodeStatus.newBuilder().setId(nodeId).setState(NodeStatus.State.UP).build());
  }
}
