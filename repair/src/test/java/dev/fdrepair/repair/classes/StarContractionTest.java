package dev.fdrepair.repair.classes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.InMemoryCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StarContractionTest {
  private static final int WORKER_COUNT = 4;
  private static final int PATH_LENGTH = 10_000;
  private static final int PATH_COUNT = 3;

  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 100_000})
  void labelsEachPathInLogarithmicRounds(int maxGatheredEdges) {
    var cluster = new InMemoryCluster(scheduler, WORKER_COUNT);

    List<long[]> labelsByWorker =
        cluster.runJob(exchange -> labelPaths(exchange, maxGatheredEdges));

    List<Long> labels =
        IntStream.range(0, PATH_COUNT * PATH_LENGTH)
            .mapToObj(i -> labelsByWorker.get(i % WORKER_COUNT)[i / WORKER_COUNT])
            .toList();
    assertThat(Lists.partition(labels, PATH_LENGTH))
        .allSatisfy(path -> assertThat(Set.copyOf(path)).hasSize(1));
    assertThat(Set.copyOf(labels)).hasSize(PATH_COUNT);
    assertThat(cluster.getRoundCount()).isLessThan(120);
  }

  private static long[] labelPaths(Exchange exchange, int maxGatheredEdges) {
    var contraction =
        new StarContraction(exchange, PATH_COUNT * PATH_LENGTH / WORKER_COUNT, maxGatheredEdges);
    for (int i = exchange.getWorkerIndex(); i < PATH_COUNT * PATH_LENGTH; i += WORKER_COUNT) {
      if (i % PATH_LENGTH > 0) {
        contraction.addEdge(getVertex(i - 1), getVertex(i));
      }
    }
    return contraction.computeLabels();
  }

  private static long getVertex(int position) {
    return StarContraction.packVertex(position % WORKER_COUNT, position / WORKER_COUNT);
  }
}
