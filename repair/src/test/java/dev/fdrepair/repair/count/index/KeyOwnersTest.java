package dev.fdrepair.repair.count.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.exchange.WeightedExchange;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyOwnersTest {
  @AutoClose private final Environment environment = Environment.createReal();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 100})
  void everyPrefixHasTheOwnerOfItsExchange(int workerCount) {
    double[] weights = new Random(1).doubles(workerCount).map(x -> Math.pow(x, 6)).toArray();
    Exchange equalExchange =
        new InMemoryCluster(environment.scheduler(), workerCount)
            .runJob(exchange -> exchange)
            .getLast();

    for (Exchange exchange : List.of(equalExchange, new WeightedExchange(equalExchange, weights))) {
      var owners = new KeyOwners(exchange);
      assertThat(
              LongStream.range(0, 1 << Exchange.OWNER_BITS)
                  .map(prefix -> prefix << (Long.SIZE - Exchange.OWNER_BITS))
                  .filter(hash -> owners.getOwner(hash) != exchange.getOwner(hash)))
          .isEmpty();
    }
  }
}
