package dev.fdrepair.repair.collective;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReductionBatchTest {
  private static final Reduction<Long> MAXIMUM =
      new Reduction<>(
          new RecordCodec<Long>(
              (number, writer) -> writer.writeVarint(number), MessageReader::readVarint),
          Math::max);

  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();

  @Test
  void reductionsShareOneRoundAndKeepTheirOwnCombiners() {
    var cluster = new InMemoryCluster(scheduler, 3);

    List<String> results =
        cluster.runJob(exchange -> {
          int worker = exchange.getWorkerIndex();
          var batch = new ReductionBatch();
          Supplier<byte[]> text =
              batch.addMessage(Value.of(("w" + worker).repeat(worker)).getBytes(), Bytes::concat);
          Supplier<Long> maximum = batch.addRecord(MAXIMUM, 10L * worker);
          Supplier<long[]> sums = batch.addSums(1, worker * 100L);
          Supplier<BitSet> union = batch.addUnion(BitSet.valueOf(new long[] {1L << (9 * worker)}));
          batch.reduceAll(exchange);
          return "%s %d %s %s"
              .formatted(
                  Value.wrap(text.get()), maximum.get(), Arrays.toString(sums.get()), union.get());
        });

    assertThat(results).containsOnly("w1w2w2 20 [3, 300] {0, 9, 18}");
    assertThat(cluster.getRoundCount()).isEqualTo(1);
  }

  @Test
  void attachedReductionsShareTheRoundOfAnExchange() {
    var cluster = new InMemoryCluster(scheduler, 2);

    List<String> results =
        cluster.runJob(exchange -> {
          byte worker = (byte) exchange.getWorkerIndex();
          var batch = new ReductionBatch();
          Supplier<Long> maximum = batch.addRecord(MAXIMUM, 10L * worker);
          byte[][] incoming =
              batch.attachTo(exchange).apply(new byte[][] {{worker, 0}, {worker, 1}});
          return Arrays.deepToString(incoming) + " " + maximum.get();
        });

    assertThat(results).containsExactly("[[0, 0], [1, 0]] 10", "[[0, 1], [1, 1]] 10");
    assertThat(cluster.getRoundCount()).isEqualTo(1);
  }
}
