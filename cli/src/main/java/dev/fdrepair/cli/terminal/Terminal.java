package dev.fdrepair.cli.terminal;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterators;
import dev.fdrepair.core.FdRepairException;
import java.io.PrintWriter;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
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
  private static final int JSON_CHUNK_SIZE = 1024;
  private static final int STDOUT_DESCRIPTOR = 1;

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

  /** Like {@link #printResult}, for the text of a file. Only a terminal gets it with escapes. */
  public void printDocument(Object json, String text) {
    if (isJson || isOutputTerminal()) {
      printResult(json, TerminalText.escapeDocument(text));
    } else {
      command.commandLine().getOut().print(text);
    }
  }

  public boolean isJson() {
    return isJson;
  }

  /** Prints the fields of {@code json}, and an array that need not fit in memory, as one object. */
  public void printJsonWithArray(Object json, String arrayName, Iterable<?> elements) {
    PrintWriter output = command.commandLine().getOut();
    Iterator<? extends List<?>> chunks = Iterators.partition(elements.iterator(), JSON_CHUNK_SIZE);
    // A request that is refused fails here, before any output.
    boolean hasNext = chunks.hasNext();
    String fields = Json.formatObject(json);
    output.print(fields.substring(0, fields.length() - 1) + ",\"" + arrayName + "\":[");
    while (hasNext && !output.checkError()) {
      output.print(chunks.next().stream().map(Json::formatObject).collect(joining(",")));
      hasNext = chunks.hasNext();
      output.print(hasNext ? "," : "");
    }
    output.println("]}");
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

  /** {@link System#console} would miss a terminal whenever stdin is redirected. */
  @SuppressWarnings("restricted")
  private static boolean isOutputTerminal() {
    Linker linker = Linker.nativeLinker();
    MethodHandle isatty =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("isatty"),
            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    try {
      return (int) isatty.invokeExact(STDOUT_DESCRIPTOR) == 1;
    } catch (Throwable failure) {
      throw FdRepairException.from(failure);
    }
  }
}
