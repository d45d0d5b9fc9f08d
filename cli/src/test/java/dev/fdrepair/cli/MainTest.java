package dev.fdrepair.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.command.Commands;
import dev.fdrepair.cli.terminal.ExitCodes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.Command;

/** Tests what commands do before they contact a cluster. */
class MainTest {
  @TempDir Path directory;

  private final StringWriter stdout = new StringWriter();
  private final StringWriter stderr = new StringWriter();

  @Test
  void showsHelpForEveryCommand() {
    for (Class<?> command : Commands.listCommands()) {
      String name = command.getAnnotation(Command.class).name();

      assertThat(runCommand(name + " --help")).isZero();
      assertThat(stdout.toString()).contains("Usage: fdrepair " + name);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      value = {
        "repai t => Did you mean: fdrepair repair",
        "cluster => Missing required subcommand",
        "repair t --timeout soon => expected a positive duration",
        "repair t --policy unrecognized => expected one of [GUARDED, MERGE]",
        "export t --output DIR/o.csv --encoding ISO-2022-CN => expected an encoding",
        "cluster start --cluster DIR/hosts => expected a cluster directory",
        "run --input DIR/in.csv --rules DIR/good.fd --output DIR/hosts/o.csv => hosts is not a directory",
        "undo t --pass 0 => expected a pass number",
        "verify t --cluster DIR/absent => cluster.properties",
        "cluster start --cluster DIR/c --nodes 0 => expected --nodes from 1",
        "cluster start --cluster DIR/c --memory 5 => expected a size",
        "cluster init --cluster DIR/c --hosts-file DIR/hosts => hosts:3: 127.0.0.1:7002 overlaps",
        "run --input DIR/absent.csv --rules DIR/good.fd --output DIR/o.csv => absent.csv: no such file",
        "run --input DIR/in.csv --rules DIR/good.fd --output DIR/./in.csv => would overwrite",
        "run --input DIR/in.csv --rules DIR/good.fd --output DIR/o.csv --log DIR/o.csv => would overwrite",
        "run --input DIR/in.csv --rules DIR/bad.fd --output DIR/o.csv => bad.fd:2:8: unknown column",
        "run --input DIR/in.csv --rules DIR/good.fd --output DIR/o.csv --key idd => the nearest name is \"id\"",
        "run --input DIR/in.csv --rules DIR/good.fd --dry-run --max-rewrite-share 10 => from 0 to 1",
        "check --input DIR/in.csv => pass either TABLE"
      })
  void rejectsBadInputWithExitCode2(String arguments, String expectedMessage) throws IOException {
    Files.writeString(directory.resolve("in.csv"), "id,zip,city\n1,10001,New York\n");
    Files.writeString(directory.resolve("good.fd"), "zip -> city\n");
    Files.writeString(directory.resolve("bad.fd"), "\nzip -> cty\n");
    Files.writeString(directory.resolve("hosts"), "# nodes\n127.0.0.1:7000 a\n127.0.0.1:7002 b\n");

    assertThat(runCommand(arguments)).isEqualTo(ExitCodes.BAD_INPUT);
    assertThat(stderr.toString()).contains(expectedMessage);
    assertThat(stdout.toString()).isEmpty();
    assertThat(directory.toFile().list()).hasSize(4);
  }

  @Test
  void failsIfStandardOutputCannotBeWritten() throws IOException {
    OutputStream closedStream = OutputStream.nullOutputStream();
    closedStream.close();
    var output = new PrintWriter(new PrintStream(closedStream), true, StandardCharsets.UTF_8);

    assertThat(Main.runCommand(output, new PrintWriter(stderr), "--version"))
        .isEqualTo(ExitCodes.ABORTED_OR_UNAVAILABLE);
    assertThat(stderr.toString()).contains("standard output could not be written");
  }

  @Test
  void reportsAFailureAsOneJsonObject() {
    assertThat(runCommand("check --json")).isEqualTo(ExitCodes.BAD_INPUT);
    assertThat(stdout.toString())
        .isEqualToIgnoringNewLines(
            "{\"error\":\"pass either TABLE, or --input and --rules\",\"error_code\":\"INVALID_INPUT\",\"retryable\":false}");
  }

  @Test
  void escapesControlCharactersInMessages() {
    assertThat(runCommand("check --rules r.fd --input \033[2J")).isEqualTo(ExitCodes.BAD_INPUT);
    assertThat(stderr.toString()).contains("\\u001b[2J").doesNotContain("\033");
  }

  private int runCommand(String arguments) {
    return Main.runCommand(
        new PrintWriter(stdout),
        new PrintWriter(stderr),
        arguments.replace("DIR", directory.toString()).split(" "));
  }
}
