package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs Debian's psql, pgbench and psycopg. Outside CI, a test is skipped if its program is absent.
 */
@Timeout(120)
class ClientProgramsProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  /** The interpreter that sees Debian's Python packages. */
  private static final String PYTHON = "/usr/bin/python3";

  @TempDir private Path directory;

  @Test
  void psqlListsDescribesAndCopiesTables() throws Exception {
    requireProgram("psql --version");
    Files.writeString(directory.resolve("input.csv"), "id,Zip Code\n1,02134\n2,\n3,\"\"\n");
    Files.writeString(
        directory.resolve("script.sql"),
        """
        CREATE TABLE psql_zips (id text PRIMARY KEY, "Zip Code" text);
        \\copy psql_zips FROM input.csv CSV HEADER
        \\dt psql_*
        \\d+ psql_zips
        \\di psql_*
        \\l
        \\set FETCH_COUNT 2
        SELECT count(*) FROM psql_zips WHERE "Zip Code" IS NOT NULL;
        \\copy psql_zips TO output.csv CSV HEADER
        """);

    assertThat(
            runProgram("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", "script.sql", getUrl())
                .replaceAll(" +", " "))
        .containsSubsequence(
            "COPY 3",
            "public | psql_zips | table",
            "(1 row)",
            "id | text | | not null",
            "Zip Code | text",
            "PRIMARY KEY, hash (id)",
            "psql_zips_pkey | index",
            "fdrepair | admin | UTF8",
            " 2\n");
    assertThat(Files.readAllLines(directory.resolve("output.csv")))
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(directory.resolve("input.csv")));
  }

  @Test
  void psqlGetsATableOidOf32Bits() throws Exception {
    requireProgram("psql --version");
    CLUSTER.createDirtyTable("numbered");
    String query =
        """
        SELECT c.oid, n.nspname, c.relname FROM pg_catalog.pg_class c
        LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
        WHERE c.relname OPERATOR(pg_catalog.~) '^(numbered)$' COLLATE pg_catalog.default;
        """;

    String row = runProgram("psql", "-XAt", "-c", query, getUrl());

    assertThat(Long.parseLong(row.substring(0, row.indexOf('|')))).isBetween(16_384L, 0xFFFF_FFFFL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended", "prepared"})
  void pgbenchRunsAScript(String mode) throws Exception {
    requireProgram("pgbench --version");
    Files.writeString(
        directory.resolve("script.sql"),
        """
        INSERT INTO %1$s VALUES (:client_id, 0) ON CONFLICT DO NOTHING;
        BEGIN;
        SELECT total FROM %1$s WHERE id = :client_id \\gset
        \\set total :total + 1
        UPDATE %1$s SET total = :total WHERE id = :client_id;
        END;
        """
            .formatted(mode));
    try (SqlClient sql = CLUSTER.connect(0, Role.ADMIN)) {
      sql.execute("CREATE TABLE " + mode + " (id text PRIMARY KEY, total text)");

      assertThat(runProgram("pgbench", "-n", "-M", mode, "-c", "2", "-f", "script.sql", getUrl()))
          .contains("processed: 20/20");
      assertThat(sql.selectRows("SELECT * FROM " + mode)).containsExactly("0,10", "1,10");
    }
  }

  @Test
  void psycopgTestsPass() throws Exception {
    assertThat(runPython("src/test/python/test_psycopg.py")).endsWith("OK\n");
  }

  @Test
  void pythonExampleStreamsATable() throws Exception {
    CLUSTER.createDirtyTable("streamed");
    assertThat(runPython("../examples/stream_table.py", getUrl(), "streamed", "city"))
        .isEqualTo("2\t'Boston'\n1\t'Bostn'\n")
        .isEqualTo(runPython("../examples/read_in_parallel.py", getUrl(), "streamed", "city"));
  }

  private static void requireProgram(String probeCommand) throws IOException, InterruptedException {
    if (System.getenv("CI") == null) {
      assumeTrue(
          new ProcessBuilder("sh", "-c", probeCommand).start().waitFor() == 0,
          "skipped, because this command fails: " + probeCommand);
    }
  }

  private static String getUrl() {
    return JdbcConnections.getUrl(CLUSTER.getDirectory(), 0)
        .replace("jdbc:postgresql://", "postgresql://admin@");
  }

  private String runPython(String script, String... arguments)
      throws IOException, InterruptedException {
    requireProgram(PYTHON + " -c 'import psycopg'");
    return runProgram(
        Stream.concat(
                Stream.of(PYTHON, Path.of(script).toAbsolutePath().toString()),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  private String runProgram(String... command) throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output.txt");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder
        .environment()
        .putAll(
            Map.of(
                "PGPASSFILE",
                CLUSTER.getDirectory().path().resolve("pgpass").toString(),
                "SQL_URL",
                getUrl(),
                "LC_ALL",
                "C.UTF-8"));
    Process process = builder.start();
    try {
      int exitCode = process.waitFor();
      String output = Files.readString(outputFile);
      assertThat(exitCode).as(output).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
