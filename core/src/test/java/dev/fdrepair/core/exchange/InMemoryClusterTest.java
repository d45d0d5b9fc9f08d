package dev.fdrepair.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.env.Environment;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class InMemoryClusterTest {
  @AutoClose private final Environment environment = Environment.createReal();
  private final InMemoryCluster cluster = new InMemoryCluster(environment.scheduler(), 3);

  @Test
  void countsOnlyTheBytesBetweenDifferentWorkers() {
    cluster.runJob(exchange -> exchange.exchangeAll(new byte[][] {new byte[1], new byte[10], {}}));

    assertThat(cluster.getReceivedByteCounts()).containsExactly(2, 20, 0);
    assertThat(cluster.getRoundCount()).isEqualTo(1);
  }

  @Test
  void failureOfOneWorkerEndsTheOthers() {
    assertThatThrownBy(
            () -> cluster.runJob(exchange -> exchange.sumLongs(1 / exchange.getWorkerIndex())))
        .hasCauseInstanceOf(ArithmeticException.class);
  }

  @Test
  void unequalRoundCountsFailInsteadOfHanging() {
    assertThatThrownBy(() ->
            cluster.runJob(
                exchange -> exchange.getWorkerIndex() == 0 ? 0 : exchange.sumLongs(1)[0]))
        .hasMessageContaining("worker 0 ended before round 0");
  }
}
