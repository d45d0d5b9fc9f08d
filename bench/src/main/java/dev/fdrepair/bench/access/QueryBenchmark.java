package dev.fdrepair.bench.access;

import com.google.common.base.Verify;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs each query on fdrepair, PostgreSQL and DuckDB in turn, and compares their results. */
@Command(
    name = "query-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Times aggregates and parallel reads of the table query_benchmark, which it creates if it is missing.")
public final class QueryBenchmark implements Callable<Integer> {
  private static final int FETCH_SIZE = 10_000;

  /** Zips and names are skewed, and a policy has three rows on average. */
  private static final String CREATE_ROWS =
      """
      CREATE TABLE query_benchmark AS SELECT
        i::text AS id, 'POL-' || lpad(policy::text, 9, '0') AS policy_no,
        (1000000000 + hash(policy) % 9000000000)::text AS phone,
        'Name' || hash(floor(200000 * pow(hash(i, 3) % 1000000 / 1e6, 4))) % 1000000 AS name,
        lpad(zip::text, 5, '0') AS zip, 'City' || zip // 4 AS city, 'S' || zip % 50 AS state,
        ((10000 + hash(i, 4) % 290000) / 100)::decimal(9, 2)::text AS premium,
        (date '2018-01-01' + (hash(i, 5) % 3000)::int)::text AS start_date
      FROM (SELECT range AS i, hash(range, getvariable('seed')) % (getvariable('row_count') // 3 + 1) AS policy,
        floor(30000 * pow(hash(range, getvariable('seed') + 1) % 1000000 / 1e6, 3))::int AS zip FROM range(getvariable('row_count')))\
      """;

  private static final ImmutableMap<String, String> QUERIES =
      ImmutableMap.of(
          "count by state", "SELECT state, count(*) FROM query_benchmark GROUP BY state",
          "sum by state",
              "SELECT state, sum(premium::numeric)::numeric(18, 2) FROM query_benchmark GROUP BY state",
          "count by city",
              "SELECT state, city, count(*), max(start_date) FROM query_benchmark GROUP BY state, city",
          "sum by month",
              "SELECT extract(month FROM start_date::date)::int, sum(zip::int) FROM query_benchmark GROUP BY 1",
          "LIKE", "SELECT count(*) FROM query_benchmark WHERE name LIKE '%77%'",
          "top 10", "SELECT id, phone FROM query_benchmark ORDER BY phone DESC, id LIMIT 10");

  private static final String READ_QUERY =
      "SELECT id, phone, name, city, premium FROM query_benchmark WHERE ";

  @Option(names = "--cluster", required = true, description = "A running cluster's directory.")
  private Path clusterPath;

  @Option(
      names = "--postgresql",
      required = true,
      description = "The JDBC URL of a server with the locale C.")
  private String postgresqlUrl;

  @Option(names = "--rows")
  private int rowCount = 10_000_000;

  @Option(names = "--seed")
  private int seed = 1;

  @Option(names = "--rounds")
  private int roundCount = 3;

  @Option(
      names = "--warmup-rounds",
      description = "Of each measurement on fdrepair. The other targets have up to three.")
  private int warmupRoundCount = 10;

  @Option(names = "--only", description = "A regular expression for the names of the measurements.")
  private String namePattern = ".*";

  private interface Connector {
    Connection connect(int index) throws SQLException;
  }

  /** {@code splits} are the conditions of a parallel read. */
  private record Target(String name, Connector connector, List<String> splits) {}

  /** Returns a checksum of the rows that does not depend on their order. */
  private interface Reader {
    long readRows(Connection connection, String query) throws SQLException;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new QueryBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws SQLException, IOException {
    var cluster = new ClusterDirectory(clusterPath);
    Connector postgresql = _ -> DriverManager.getConnection(postgresqlUrl);
    Connector duckdb = _ -> DriverManager.getConnection("jdbc:duckdb::memory:query_benchmark");
    try (Connection source = duckdb.connect(0);
        Connection splitter =
            JdbcConnections.connect(
                cluster, JdbcConnections.getUrl(cluster, 0) + "?sslmode=allow", Role.ADMIN);
        Connection postgresConnection = postgresql.connect(0)) {
      execute(source, "SET threads = " + Runtime.getRuntime().availableProcessors());
      execute(source, "SET VARIABLE row_count = " + rowCount);
      execute(source, "SET VARIABLE seed = " + seed);
      execute(source, CREATE_ROWS);
      copyTable(source, splitter);
      if (copyTable(source, postgresConnection)) {
        execute(postgresConnection, "VACUUM (FREEZE, ANALYZE) query_benchmark");
      }
      splitter.setAutoCommit(false);
      List<String> splits =
          selectColumn(splitter, "SELECT unnest(fdrepair.split_table('query_benchmark'))");
      long pageCount =
          Long.parseLong(
              selectColumn(postgresConnection, "SELECT pg_relation_size('query_benchmark') / 8192")
                  .getFirst());
      List<String> addresses = new ArrayList<>();
      for (String split : splits) {
        addresses.addAll(selectColumn(splitter, "SELECT fdrepair.locate_split($$" + split + "$$)"));
      }
      String balancedAddresses = String.join(",", new HashSet<>(addresses));
      List<Target> targets =
          List.of(
              new Target("fdrepair", _ -> connectToNodes(cluster, balancedAddresses), splits),
              new Target(
                  "PostgreSQL",
                  postgresql,
                  splitRange("ctid >= '(%d,0)' AND ctid < '(%d,0)'", pageCount, splits.size())),
              new Target(
                  "DuckDB",
                  duckdb,
                  splitRange("rowid >= %d AND rowid < %d", rowCount, splits.size())));
      QUERIES.forEach(
          (name, query) -> measure(name, targets, _ -> List.of(query), QueryBenchmark::selectRows));
      Function<Target, List<String>> splitQueries =
          target -> Lists.transform(target.splits(), split -> READ_QUERY + split);
      // As in examples/read_with_spark.py.
      measure("parallel SELECT", targets, splitQueries, QueryBenchmark::selectRows);
      // As in examples/read_in_parallel.py.
      var located =
          new Target("fdrepair", index -> connectToNodes(cluster, addresses.get(index)), splits);
      measure(
          "parallel COPY",
          List.of(located, targets.get(1)),
          splitQueries,
          QueryBenchmark::copyRows);
    }
    return 0;
  }

  private static Connection connectToNodes(ClusterDirectory cluster, String addresses)
      throws SQLException {
    return JdbcConnections.connect(
        cluster,
        "jdbc:postgresql://" + addresses + "/fdrepair?sslmode=allow&loadBalanceHosts=true",
        Role.ADMIN);
  }

  private void measure(
      String name, List<Target> targets, Function<Target, List<String>> queries, Reader reader) {
    if (!name.matches(namePattern)) {
      return;
    }
    ListMultimap<Target, Double> seconds = LinkedListMultimap.create();
    Set<Long> checksums = new HashSet<>();
    for (int round = -warmupRoundCount; round < roundCount; round++) {
      for (Target target : round < -3 ? targets.subList(0, 1) : targets) {
        List<Connection> connections = connect(target, queries.apply(target).size());
        long startNanos = System.nanoTime();
        checksums.add(runQueries(connections, queries.apply(target), reader));
        seconds.put(target, (System.nanoTime() - startNanos) / 1e9);
      }
    }
    for (Target target : targets) {
      List<Double> all = seconds.get(target);
      List<Double> measured = all.subList(all.size() - roundCount, all.size());
      System.out.printf(
          "%-16s %-11s %6.3f s (%.3f-%.3f), first run %.3f%n",
          name,
          target.name(),
          Quantiles.median().compute(measured),
          Collections.min(measured),
          Collections.max(measured),
          all.getFirst());
    }
    Verify.verify(checksums.size() == 1, "the results of \"%s\" differ", name);
  }

  private static List<Connection> connect(Target target, int connectionCount) {
    List<Connection> connections = new ArrayList<>();
    try {
      for (int index = 0; index < connectionCount; index++) {
        connections.add(target.connector().connect(index));
        connections.getLast().setAutoCommit(connectionCount == 1);
      }
    } catch (SQLException failure) {
      throw new IllegalStateException("cannot connect to " + target.name(), failure);
    }
    return connections;
  }

  /** Runs each query on a thread of its own, and closes its connection. */
  private static long runQueries(
      List<Connection> connections, List<String> queries, Reader reader) {
    List<CompletableFuture<Long>> checksums = new ArrayList<>();
    for (String query : queries) {
      Connection connection = connections.get(checksums.size());
      Supplier<Long> task =
          () -> {
            try (connection) {
              return reader.readRows(connection, query);
            } catch (SQLException failure) {
              throw new IllegalStateException("the query failed: " + query, failure);
            }
          };
      checksums.add(CompletableFuture.supplyAsync(task, Thread.ofPlatform()::start));
    }
    return checksums.stream().mapToLong(CompletableFuture::join).sum();
  }

  private static long selectRows(Connection connection, String query) throws SQLException {
    long checksum = 0;
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_SIZE);
      try (ResultSet rows = statement.executeQuery(query)) {
        int columnCount = rows.getMetaData().getColumnCount();
        while (rows.next()) {
          long hash = 0;
          for (int column = 1; column <= columnCount; column++) {
            hash = Hashes.combineHashes(hash, rows.getString(column).hashCode());
          }
          checksum += hash;
        }
      }
    }
    return checksum;
  }

  private static long copyRows(Connection connection, String query) throws SQLException {
    var copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT");
    long checksum = 0;
    for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
      checksum += Hashes.hashStable(row, 0, row.length);
    }
    return checksum;
  }

  /** Returns false if {@code target} has the table already. */
  @CanIgnoreReturnValue
  private static boolean copyTable(Connection source, Connection target)
      throws SQLException, IOException {
    if (!selectColumn(
            target,
            "SELECT table_name FROM information_schema.tables WHERE table_name = 'query_benchmark'")
        .isEmpty()) {
      return false;
    }
    List<String> columns = selectColumn(source, "DESCRIBE query_benchmark");
    execute(
        target,
        "CREATE TABLE query_benchmark (%s text, PRIMARY KEY (id))"
            .formatted(String.join(" text, ", columns)));
    Path file = Files.createTempFile("query_benchmark", ".csv");
    try {
      execute(
          source,
          "COPY query_benchmark TO '%s' (HEADER false, USE_TMP_FILE false)"
              .formatted(file.toString().replace("'", "''")));
      try (InputStream input = Files.newInputStream(file)) {
        target
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY query_benchmark FROM STDIN CSV", input);
      }
    } finally {
      Files.delete(file);
    }
    return true;
  }

  private static List<String> splitRange(String template, long length, int splitCount) {
    return IntStream.range(0, splitCount)
        .mapToObj(split ->
            template.formatted(length * split / splitCount, length * (split + 1) / splitCount))
        .toList();
  }

  private static List<String> selectColumn(Connection connection, String query)
      throws SQLException {
    List<String> cells = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        cells.add(rows.getString(1));
      }
    }
    return cells;
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
