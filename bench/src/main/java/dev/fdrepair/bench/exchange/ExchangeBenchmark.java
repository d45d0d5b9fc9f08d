package dev.fdrepair.bench.exchange;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.exchange.ExchangeService;
import dev.fdrepair.rpc.netty.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times exchange rounds without any computation: {@code ExchangeBenchmark CLUSTER_DIRECTORY NODE_ID
 * PAYLOAD_BYTES...}. Run it in place of each node. Node 0 prints the time of a reduction, and of an
 * all-to-all round for each payload size per pair of workers.
 */
public final class ExchangeBenchmark {
  private static final int REPEAT_COUNT = 3;
  private static final int ROUNDS_PER_REPEAT = 15;
  private static final long EXCHANGE_ID = 1;

  /** Lets the last messages reach the other workers. */
  private static final Duration EXIT_DELAY = Duration.ofSeconds(2);

  private ExchangeBenchmark() {}

  public static void main(String[] arguments) {
    var directory = new ClusterDirectory(Path.of(arguments[0]));
    int nodeId = Integer.parseInt(arguments[1]);
    List<Integer> nodeIds =
        IntStream.range(0, directory.readConfig().getNodeCount()).boxed().toList();
    var dispatcher = new Dispatcher();
    try (Environment environment = Environment.createReal();
        Transport transport =
            NettyTransport.startNode(directory, nodeId, dispatcher, environment.memory())) {
      Exchange exchange =
          new ExchangeService(
                  environment.scheduler(),
                  MemoryBudget.createForProcess(),
                  transport,
                  dispatcher,
                  /* compresses= */ false)
              .openExchange(EXCHANGE_ID, nodeIds, nodeId);
      for (String payloadBytes : List.of(arguments).subList(2, arguments.length)) {
        byte[][] outgoing = new byte[nodeIds.size()][Integer.parseInt(payloadBytes)];
        timeRounds(exchange, payloadBytes + " bytes", () -> exchange.exchangeAll(outgoing));
      }
      timeRounds(exchange, "reduction", () -> exchange.sumLongs(1));
      environment.scheduler().sleep(EXIT_DELAY);
    }
  }

  private static void timeRounds(Exchange exchange, String name, Supplier<?> round) {
    // The first round may open connections.
    var line =
        new StringBuilder("%s: first %.0f ms, then".formatted(name, measureMillis(round, 1)));
    var _ = exchange.sumLongs(0);
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      line.append(" %.1f".formatted(measureMillis(round, ROUNDS_PER_REPEAT)));
    }
    if (exchange.getWorkerIndex() == 0) {
      System.out.println(line);
    }
  }

  private static double measureMillis(Supplier<?> round, int roundCount) {
    long startNanos = System.nanoTime();
    for (int count = 0; count < roundCount; count++) {
      var _ = round.get();
    }
    return (System.nanoTime() - startNanos) / 1e6 / roundCount;
  }
}
