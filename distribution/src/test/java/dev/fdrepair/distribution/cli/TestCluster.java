package dev.fdrepair.distribution.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs commands against the local cluster in DIR/cluster, where DIR is {@code directory}. */
record TestCluster(Path directory) {
  @CanIgnoreReturnValue
  CommandResult runCommand(int expectedExitCode, String arguments) {
    return CommandResult.runCommand(directory, arguments + " --cluster DIR/cluster")
        .assertExitCode(expectedExitCode);
  }

  /** Runs a command that must succeed. */
  @CanIgnoreReturnValue
  JsonNode runJson(String arguments) {
    return runCommand(0, arguments + " --json").parseJson();
  }

  void start() {
    runJson("cluster start --nodes 3 --memory 384m");
  }

  void writeFile(String name, String content) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), content);
  }

  void createTable(String table, String csv, String rules) throws IOException {
    writeFile(table + ".csv", csv);
    writeFile(table + ".fd", rules);
    runJson("load %1$s DIR/%1$s.csv --key id".formatted(table));
    runJson("rules set %1$s DIR/%1$s.fd".formatted(table));
  }

  /** Runs {@code export} or {@code log}, and returns the sorted lines below the header. */
  List<String> readOutput(String arguments) throws IOException {
    runJson(arguments + " --output DIR/output.csv");
    return Files.readAllLines(directory.resolve("output.csv")).stream().skip(1).sorted().toList();
  }
}
