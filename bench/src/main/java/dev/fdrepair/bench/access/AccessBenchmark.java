package dev.fdrepair.bench.access;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the targets alternately. Round 0 warms them up. */
@Command(
    name = "access-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Times reads, writes and scans in the table access_benchmark, which it replaces.")
public final class AccessBenchmark implements Callable<Integer> {
  private static final double NANOS_PER_MILLI = 1e6;

  @Option(names = "--cluster", required = true, description = "A running cluster's directory.")
  private Path clusterPath;

  @Option(names = "--postgresql", description = "The JDBC URL of a server to compare with.")
  private @Nullable String postgresqlUrl;

  @Option(names = "--rows")
  private int rowCount = 1_000_000;

  @Option(names = "--threads", description = "Each has one request in flight.")
  private int threadCount = 48;

  @Option(names = "--rate", description = "Open-loop requests per second, or 0 for saturation.")
  private int rate;

  @Option(names = "--seconds", description = "The duration of one measurement.")
  private int seconds = 5;

  @Option(names = "--rounds")
  private int roundCount = 3;

  private interface Connector {
    Connection connect(int thread) throws SQLException;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new AccessBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws SQLException, IOException {
    try (var client = FdRepairClient.connect(clusterPath, Role.WRITER)) {
      List<AccessTarget> targets = createTargets(client);
      for (int round = 0; round <= roundCount; round++) {
        for (AccessTarget target : targets) {
          System.out.printf(
              "round %d  %-10s  reads %s  writes %s  scan %,.0f rows/s%n",
              round,
              target.name(),
              measureRequests(target, AccessTarget.Request.READ),
              measureRequests(target, AccessTarget.Request.WRITE),
              target.measureScan());
        }
      }
      for (AccessClient accessClient :
          Iterables.concat(Lists.transform(targets, AccessTarget::clients))) {
        accessClient.close();
      }
    }
    return 0;
  }

  private List<AccessTarget> createTargets(FdRepairClient client) throws SQLException, IOException {
    var cluster = new ClusterDirectory(clusterPath);
    int nodeCount = cluster.readConfig().getNodeCount();
    // sslmode=allow uses TLS only where the node requires it, as the Java client does.
    AccessTarget sql =
        createJdbcTarget(
            "SQL",
            thread ->
                JdbcConnections.connect(
                    cluster,
                    JdbcConnections.getUrl(cluster, thread % nodeCount) + "?sslmode=allow",
                    Role.ADMIN));
    var javaClient = new JavaAccessClient(client.openTable(AccessTable.NAME));
    List<AccessTarget> targets =
        new ArrayList<>(
            List.of(
                new AccessTarget("Java", sql.table(), Collections.nCopies(threadCount, javaClient)),
                sql));
    if (postgresqlUrl != null) {
      targets.add(createJdbcTarget("PostgreSQL", _ -> DriverManager.getConnection(postgresqlUrl)));
    }
    return targets;
  }

  private AccessTarget createJdbcTarget(String name, Connector connector)
      throws SQLException, IOException {
    var table = new AccessTable(rowCount);
    try (Connection connection = connector.connect(0)) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      JdbcAccessClient.loadTable(connection, table);
      System.out.printf("%s: COPY of %,d rows took %s%n", name, rowCount, stopwatch);
    }
    List<AccessClient> clients = new ArrayList<>();
    for (int thread = 0; thread < threadCount; thread++) {
      clients.add(new JdbcAccessClient(connector.connect(thread)));
    }
    return new AccessTarget(name, table, clients);
  }

  private String measureRequests(AccessTarget target, AccessTarget.Request request) {
    Histogram latencies = target.sendRequests(request, Duration.ofSeconds(seconds), rate);
    return "%,7d/s (p50 %.2f, p99 %.2f ms)"
        .formatted(
            latencies.getTotalCount() / seconds,
            latencies.getValueAtPercentile(50) / NANOS_PER_MILLI,
            latencies.getValueAtPercentile(99) / NANOS_PER_MILLI);
  }
}
