package dev.fdrepair.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The outcome of a command that ran in the test's JVM. Its nodes are real processes. */
record CommandResult(int exitCode, String stdout, String stderr) {
  /** Runs space-separated {@code arguments}, in which DIR stands for {@code directory}. */
  static CommandResult runCommand(Path directory, String arguments) {
    var stdout = new StringWriter();
    var stderr = new StringWriter();
    int exitCode =
        Main.runCommand(
            new PrintWriter(stdout),
            new PrintWriter(stderr),
            Splitter.on(' ')
                .splitToStream(arguments)
                .map(argument -> argument.replace("DIR", directory.toString()))
                .toArray(String[]::new));
    return new CommandResult(exitCode, stdout.toString(), stderr.toString());
  }

  /**
   * Runs space-separated {@code arguments} in a new process, which has further {@code variables}.
   */
  static CommandResult runInProcess(String arguments, Map<String, String> variables, Path errorFile)
      throws IOException, InterruptedException {
    return runBuild(System.getProperty("java.class.path"), arguments, variables, errorFile);
  }

  /** Like {@link #runInProcess}, with the classes of {@code classPath}. */
  static CommandResult runBuild(
      String classPath, String arguments, Map<String, String> variables, Path errorFile)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                Main.class.getName()));
    command.addAll(Splitter.on(' ').splitToList(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(errorFile.toFile());
    builder.environment().putAll(variables);
    Process process = builder.start();
    var stdout = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new CommandResult(process.waitFor(), stdout, Files.readString(errorFile));
  }

  @CanIgnoreReturnValue
  CommandResult assertExitCode(int expectedExitCode) {
    assertThat(exitCode).as("exit code after %s%s", stdout, stderr).isEqualTo(expectedExitCode);
    return this;
  }

  JsonNode parseJson() {
    try {
      return new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(stdout);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
