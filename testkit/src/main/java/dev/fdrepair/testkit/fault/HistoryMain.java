package dev.fdrepair.testkit.fault;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.ClientKind;
import dev.fdrepair.testkit.history.History;
import dev.fdrepair.testkit.history.HistoryOptions;
import dev.fdrepair.testkit.history.HistoryReport;
import dev.fdrepair.testkit.history.HistoryTable;
import dev.fdrepair.testkit.history.HistoryWorkload;
import dev.fdrepair.testkit.history.JdbcConnectionPool;
import dev.fdrepair.testkit.lifecycle.LifecycleHistory;
import dev.fdrepair.testkit.lifecycle.LifecycleWorkload;
import dev.fdrepair.testkit.transaction.TransactionHistory;
import dev.fdrepair.testkit.transaction.TransactionWorkload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Records and checks a history on a running cluster, into which something else injects faults. */
@Command(
    name = "check-history",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Records a history in a new table and checks it. Exits with 1 if a promise is broken.")
public final class HistoryMain implements Callable<Integer> {
  /** A pool carries at most its size divided by the latency. Every node accepts 100 connections. */
  private static final int MAX_SQL_CONNECTIONS_PER_NODE = 96;

  /** A large cluster gets the same rate of requests, so it needs no more connections in all. */
  private static final int MAX_SQL_CONNECTION_COUNT = 1_200;

  @Option(
      names = "--cluster",
      required = true,
      description = "The cluster directory, with the admin password.")
  private Path clusterDirectory = Path.of("");

  @Option(names = "--seconds", description = "The length of the recording.")
  private int seconds = 60;

  @Option(names = "--until-end-of-input", description = "Record until stdin closes instead.")
  private boolean awaitsEndOfInput;

  @Option(names = "--writes-per-second")
  private int writesPerSecond = 20_000;

  @Option(names = "--reads-per-second")
  private int readsPerSecond = 2_000;

  @Option(names = "--groups", description = "The table has 8 rows per group.")
  private int groupCount = 10_000;

  @Option(names = "--seed", description = "Also names the table. Default: the time.")
  private long seed = System.currentTimeMillis();

  @Option(names = "--client", description = "Sends the row requests: java, sql or mixed.")
  private ClientKind clientKind = ClientKind.JAVA;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new HistoryMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  static int computeConnectionsPerNode(int nodeCount) {
    return Math.clamp(MAX_SQL_CONNECTION_COUNT / nodeCount, 1, MAX_SQL_CONNECTIONS_PER_NODE);
  }

  @Override
  public Integer call() throws IOException, SQLException {
    var table = new HistoryTable("history_" + Long.toUnsignedString(seed), groupCount);
    var options =
        new HistoryOptions(table, seed, writesPerSecond, readsPerSecond, Duration.ofMillis(500));
    var cluster = new ClusterDirectory(clusterDirectory);
    try (var client = FdRepairClient.connect(clusterDirectory, Role.ADMIN);
        var pool =
            new JdbcConnectionPool(
                cluster, computeConnectionsPerNode(cluster.readConfig().getNodeCount()))) {
      HistoryWorkload workload =
          HistoryWorkload.start(client, options, handle -> clientKind.createClient(handle, pool));
      LifecycleWorkload lifecycle =
          LifecycleWorkload.start(
              client, table.name() + "_lifecycle", seed, pool::commitTransaction);
      TransactionWorkload transactions =
          TransactionWorkload.start(client, table.name() + "_accounts", seed, pool);
      System.out.printf(
          "recording table %s from Unix time %d ms%n", table.name(), System.currentTimeMillis());
      if (awaitsEndOfInput) {
        System.in.transferTo(OutputStream.nullOutputStream());
      } else {
        client.getEnvironment().scheduler().sleep(Duration.ofSeconds(seconds));
      }
      History history = workload.finish();
      LifecycleHistory lifecycleHistory = lifecycle.finish();
      TransactionHistory transactionHistory = transactions.finish();
      System.out.println(lifecycleHistory);
      System.out.println(transactionHistory);
      if (!HistoryReport.checkAndPrint(
              history,
              Iterables.concat(
                  lifecycleHistory.findViolations(), transactionHistory.findViolations()),
              System.out)
          .isEmpty()) {
        return 1;
      }
      client.getAdminClient().dropTable(table.name());
      client.getAdminClient().dropTable(table.name() + "_accounts");
      return 0;
    }
  }
}
