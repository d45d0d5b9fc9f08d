package dev.fdrepair.distribution.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.formats.io.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs a local cluster in DIR/cluster for one test class, where DIR is a temporary directory. */
final class TestCluster implements BeforeAllCallback, AfterAllCallback {
  private TemporaryDirectory directory;

  @Override
  public void beforeAll(ExtensionContext context) {
    directory = new TemporaryDirectory();
    directory.setBeforeDeletion(() -> runJson("cluster stop"));
    runJson("cluster start --nodes 3 --memory 384m");
  }

  @Override
  public void afterAll(ExtensionContext context) {
    directory.close();
  }

  @CanIgnoreReturnValue
  CommandResult runCommand(int expectedExitCode, String arguments) {
    return CommandResult.runCommand(directory.getPath(), arguments + " --cluster DIR/cluster")
        .assertExitCode(expectedExitCode);
  }

  /** Runs a command that must succeed. */
  @CanIgnoreReturnValue
  JsonNode runJson(String arguments) {
    return runCommand(0, arguments + " --json").parseJson();
  }

  Path resolvePath(String name) {
    return directory.getPath().resolve(name);
  }

  void writeFile(String name, String content) throws IOException {
    Files.createDirectories(resolvePath(name).getParent());
    Files.writeString(resolvePath(name), content);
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
    return Files.readAllLines(resolvePath("output.csv")).stream().skip(1).sorted().toList();
  }
}
