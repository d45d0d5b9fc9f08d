package dev.fdrepair.bench.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardIdSelectorTest {
  @Test
  void agreesWithThePartitionerForEveryDigitCount() {
    var partitioner = new Partitioner(Schema.of(List.of("id"), List.of("id"), List.of()), 7);
    for (long power = 10; power <= 100_000_000_000_000L; power *= 10) {
      long fromId = Math.max(0, power - 1234);
      long toId = power + 567;
      long[] expectedIds =
          LongStream.range(fromId, toId)
              .filter(id -> partitioner.getShardOfKey(List.of(Value.of(Long.toString(id)))) == 3)
              .toArray();
      assertThat(ShardIdSelector.selectIds(fromId, toId, 3, 7)).containsExactly(expectedIds);
    }
  }
}
