package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Debian's PostgreSQL in a temporary directory, with the byte order of the locale C. */
record PostgresServer(Path directory, int port) implements AutoCloseable {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");

  /** Outside CI, skips the test if PostgreSQL is not installed. */
  static PostgresServer start() throws IOException, InterruptedException {
    assumeTrue(
        System.getenv("CI") != null || Files.exists(INSTALLATIONS),
        "skipped, because PostgreSQL is not installed");
    Path directory = Files.createTempDirectory("fdrepair-postgres");
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    var server = new PostgresServer(directory, port);
    server.runProgram(
        "initdb",
        "--auth=trust",
        "--username=postgres",
        "--locale=C",
        "--encoding=UTF8",
        "--no-sync");
    server.runProgram(
        "pg_ctl",
        "start",
        "--wait",
        "--log=log",
        "--options=-F -h 127.0.0.1 -p %d -k %s".formatted(port, directory));
    return server;
  }

  SqlClient connect() throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres", "postgres", ""));
  }

  @Override
  public void close() throws IOException {
    try {
      runProgram("pg_ctl", "stop", "--mode=immediate");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    MoreFiles.deleteRecursively(directory);
  }

  /** PostgreSQL refuses to run as root. */
  private void runProgram(String program, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            System.getProperty("user.name").equals("root")
                ? List.of("runuser", "-u", "postgres", "--")
                : List.of());
    try (Stream<Path> versions = Files.list(INSTALLATIONS)) {
      command.add(
          versions
              .max(Comparator.naturalOrder())
              .orElseThrow()
              .resolve("bin")
              .resolve(program)
              .toString());
    }
    command.add("--pgdata=data");
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
