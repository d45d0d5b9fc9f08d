package dev.fdrepair.core.exchange;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.Trace;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides one node's part of a job into one {@link Trace.Span} per round. A span starts when the
 * previous round ends, and has the phase and the step in which its round is entered. All workers of
 * the node share an instance, which does nothing until it is started. Thread-safe.
 */
public final class RoundTrace {
  private static final int MAX_SITE_FRAME_COUNT = 4;

  /** Their classes only pass a round on. */
  private static final List<String> TRANSPORT_PACKAGES =
      List.of(".core.", ".rpc.", ".wire.", ".collective.");

  /** A quantity that the workers add up between two rounds. */
  public enum Counter {
    /** Nanoseconds of waiting for direct lookups. */
    LOOKUP_WAIT,
    /** Direct requests. */
    CALLS,
    /** Rows whose search has started here. */
    ROWS,
    /** Rows that a count has selected here. */
    SELECTED_ROWS,
    /** Keys that are looked up in rounds. */
    KEYS,
    /** Broadcast keys that are probed here. */
    PROBES,
    /** Nanoseconds of those probes. */
    PROBE_TIME
  }

  /** Cumulative counts of the job's sockets. */
  public record Traffic(long sentBytes, long receivedBytes, long writeCount) {}

  private record Source(
      Scheduler scheduler, Supplier<Trace.Span> spanFactory, Supplier<Traffic> trafficSupplier) {}

  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);

  /** The milliseconds into the current span at which the first worker has started each step. */
  private final Map<String, Long> offsetsByStep = new LinkedHashMap<>();

  private @Nullable Source source;
  private Trace.@Nullable Span span;
  private long spanStartMillis;
  private Traffic spanStartTraffic = new Traffic(0, 0, 0);
  private String phase = "";
  private String step = "";
  private long longestTaskMillis;
  private boolean hasSite;
  private int roundCount;
  private int workerCount = 1;

  /** Starts the first span, if the trace is enabled. */
  public synchronized void startJob(
      Scheduler scheduler, Supplier<Trace.Span> spanFactory, Supplier<Traffic> trafficSupplier) {
    if (Trace.IS_ENABLED) {
      source = new Source(scheduler, spanFactory, trafficSupplier);
      startSpan(source, trafficSupplier.get());
    }
  }

  /** Logs the time since the last round. */
  public synchronized void finishJob() {
    enterRound();
    finishRound("local");
    source = null;
    span = null;
  }

  /** Also starts a step of that name. */
  public synchronized void startPhase(String name) {
    phase = name;
    startStep(name);
  }

  /** Ignores a step that another worker has started since the last round. */
  public synchronized void startStep(String name) {
    if (source != null && !offsetsByStep.containsKey(name)) {
      offsetsByStep.put(name, source.scheduler.getCurrentTimeMillis() - spanStartMillis);
      step = name;
    }
  }

  /** Sets the number of the next round, for a node that repeats a round or has skipped some. */
  public synchronized void setRoundCount(int count) {
    roundCount = count;
  }

  /** A node without workers logs no span. */
  public synchronized void setWorkerCount(int count) {
    workerCount = count;
  }

  public void addCount(Counter counter, long amount) {
    if (Trace.IS_ENABLED) {
      synchronized (this) {
        counts.merge(counter, amount, Long::sum);
      }
    }
  }

  /** Reports a parallel task. The span names the longest one, if it takes a millisecond. */
  public synchronized void recordTask(long nanos, Supplier<String> name) {
    if (span != null && nanos / 1_000_000 > longestTaskMillis) {
      longestTaskMillis = nanos / 1_000_000;
      span.setField("longest_task", name.get() + "@" + longestTaskMillis);
    }
  }

  /** Records the methods through which the first worker enters the next round. */
  public synchronized void recordSite() {
    if (span != null && !hasSite) {
      hasSite = true;
      span.setField("site", describeCallers());
    }
  }

  /** Records that all workers of the node have entered the round. */
  public synchronized void enterRound() {
    if (span != null) {
      span.setField("phase", phase).setField("step", step).markDone();
    }
  }

  /** Logs the current span and starts the next. */
  public synchronized void finishRound(String kind) {
    if (source == null || span == null || workerCount == 0) {
      return;
    }
    Traffic traffic = source.trafficSupplier.get();
    span.setField("round", roundCount++).setField("kind", kind).setField("workers", workerCount);
    for (Counter counter : Counter.values()) {
      long count = counts.getOrDefault(counter, 0L);
      span.setField(
          Ascii.toLowerCase(counter.name()),
          switch (counter) {
            case LOOKUP_WAIT, PROBE_TIME -> count / workerCount / 1_000_000;
            case CALLS, ROWS, SELECTED_ROWS, KEYS, PROBES -> count;
          });
    }
    if (!offsetsByStep.isEmpty()) {
      span.setField("steps", Joiner.on(',').withKeyValueSeparator('@').join(offsetsByStep));
    }
    span.setField("sent_kb", (traffic.sentBytes - spanStartTraffic.sentBytes) >> 10)
        .setField("received_kb", (traffic.receivedBytes - spanStartTraffic.receivedBytes) >> 10)
        .setField("writes", traffic.writeCount - spanStartTraffic.writeCount);
    Trace.Span finished = span;
    startSpan(source, traffic);
    finished.close();
  }

  private void startSpan(Source current, Traffic traffic) {
    span = current.spanFactory.get();
    spanStartMillis = current.scheduler.getCurrentTimeMillis();
    spanStartTraffic = traffic;
    longestTaskMillis = 0;
    hasSite = false;
    counts.clear();
    offsetsByStep.clear();
  }

  private static String describeCallers() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames
                .filter(RoundTrace::isCaller)
                .limit(MAX_SITE_FRAME_COUNT)
                .map(frame -> getSimpleClassName(frame) + "." + frame.getMethodName())
                .collect(Collectors.joining("<")));
  }

  private static boolean isCaller(StackWalker.StackFrame frame) {
    String className = frame.getClassName();
    return className.startsWith("dev.fdrepair.")
        && !frame.getMethodName().startsWith("lambda$")
        && TRANSPORT_PACKAGES.stream().noneMatch(className::contains);
  }

  private static String getSimpleClassName(StackWalker.StackFrame frame) {
    return frame.getClassName().substring(frame.getClassName().lastIndexOf('.') + 1);
  }
}
