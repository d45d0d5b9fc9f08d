package dev.fdrepair.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.fdrepair.cli.command.Commands;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Quantities;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Release;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point: selects a command, runs it, and turns its failure into an exit code. */
@Command(
    name = "fdrepair",
    description = "A replicated table store that repairs functional-dependency violations.",
    synopsisSubcommandLabel = "COMMAND",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    footer = {
      "%nRepair a file:",
      "  fdrepair run --input in.csv --rules rules.fd --output out.csv",
      "%nRepair a table in a cluster:",
      "  export FDREPAIR_CLUSTER=./cluster",
      "  fdrepair cluster start",
      "  fdrepair load contacts feeds/ --key id",
      "  fdrepair rules set contacts rules.fd",
      "  fdrepair repair contacts",
      "%nExit codes: 0 success, 1 violations found, 2 bad input or usage, 3 pass aborted or cluster unavailable."
    })
public final class Main {
  private static final int HELP_WIDTH = 100;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        runCommand(
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            arguments));
  }

  /** Runs one command in this process and returns its exit code. */
  public static int runCommand(PrintWriter stdout, PrintWriter stderr, String... arguments) {
    var commandLine = new CommandLine(new Main());
    selectCommands(arguments.length == 0 ? "" : arguments[0]).forEach(commandLine::addSubcommand);
    var reporter = new FailureReporter(stdout, stderr, List.of(arguments).contains("--json"));
    commandLine
        .setOut(stdout)
        .setErr(stderr)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_WIDTH)
        .registerConverter(Duration.class, Quantities::parseDuration)
        .setParameterExceptionHandler((failure, _) -> reporter.reportUsageError(failure))
        .setExecutionExceptionHandler((failure, _, _) -> reporter.reportFailure(failure));
    if (arguments.length == 0) {
      commandLine.usage(stderr);
      return ExitCodes.BAD_INPUT;
    }
    int exitCode;
    try {
      exitCode = commandLine.execute(arguments);
    } catch (NoClassDefFoundError failure) {
      if (!(failure.getCause() instanceof ClassNotFoundException missing)) {
        throw failure;
      }
      exitCode =
          reporter.reportFailure(
              new FdRepairException(
                  ErrorCode.FAILED_PRECONDITION,
                  "lib has no class %s; for a benchmark, also unpack bench-tools-VERSION.tar.gz"
                      .formatted(missing.getMessage())));
    }
    return stdout.checkError() ? reporter.reportOutputError(exitCode) : exitCode;
  }

  /** Returns only the named command if it exists, because picocli's reflection slows start-up. */
  private static List<Class<?>> selectCommands(String name) {
    List<Class<?>> commands = new ArrayList<>(Commands.listCommands());
    ServiceLoader.load(PluginCommand.class).stream().forEach(plugin -> commands.add(plugin.type()));
    for (Class<?> command : commands) {
      if (requireNonNull(command.getAnnotation(Command.class)).name().equals(name)) {
        return List.of(command);
      }
    }
    commands.add(CommandLine.HelpCommand.class);
    return commands;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"fdrepair " + Release.getName()};
    }
  }
}
