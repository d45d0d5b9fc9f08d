package dev.fdrepair.cli.terminal;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The picocli mixin of every command: results go to stdout, as text or as one JSON object, and
 * progress goes to stderr. Thread-safe.
 */
@Command(sortOptions = false, sortSynopsis = false, abbreviateSynopsis = true)
public final class Terminal {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--json", order = 100, description = "Print one JSON object on stdout.")
  boolean isJson;

  @Mixin HelpOption help;

  private long lastProgressNanos = System.nanoTime();

  /** Prints {@code json}, a map or a record, with {@code --json}, and otherwise {@code text}. */
  public void printResult(Object json, String text) {
    command.commandLine().getOut().println(isJson ? Json.formatObject(json) : text.stripTrailing());
  }

  /** Prints one line on stderr. */
  public void printNotice(String message) {
    command.commandLine().getErr().println(TerminalText.escapeControls(message));
  }

  /** Like {@link #printNotice}, but at most once per second, so a short command prints nothing. */
  public synchronized void printProgress(String message) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
      lastProgressNanos = nowNanos;
      printNotice(message);
    }
  }
}
