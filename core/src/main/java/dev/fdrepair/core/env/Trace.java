package dev.fdrepair.core.env;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one line of {@code key=value} fields for each step of a long operation, if the system
 * property {@code fdrepair.trace} is true. It is off by default because a pass logs hundreds of
 * lines per node. Turn it on to see where the time goes; see journal/design/tracing.md.
 *
 * <p>{@code start} is in milliseconds since the epoch. The node finished its own work {@code done}
 * milliseconds later, and the step ended {@code end} milliseconds after its start.
 */
public final class Trace {
  public static final boolean IS_ENABLED = Boolean.getBoolean("fdrepair.trace");

  private static final Logger LOGGER = LoggerFactory.getLogger(Trace.class);
  private static final long NANOS_PER_MILLI = 1_000_000;

  private Trace() {}

  /** Starts a step of the operation {@code id}. {@code job} and {@code phase} have no spaces. */
  public static Span startSpan(
      Scheduler scheduler, String job, long id, int attempt, String phase) {
    return new Span(scheduler)
        .setField("job", job)
        .setField("id", id)
        .setField("attempt", attempt)
        .setField("phase", phase);
  }

  /**
   * One step, which {@link #close} logs. {@code cpu} is the CPU time of all background tasks of the
   * process until {@link #markDone}, and {@code late_cpu} after it. Thread-safe.
   */
  public static final class Span implements AutoCloseable {
    private final Scheduler scheduler;
    private final Map<String, Object> fields = new LinkedHashMap<>();
    private final long startMillis;
    private final long startCpuNanos;
    private long doneMillis = -1;
    private long doneCpuNanos;

    private Span(Scheduler scheduler) {
      this.scheduler = scheduler;
      startMillis = IS_ENABLED ? scheduler.getCurrentTimeMillis() : 0;
      startCpuNanos = IS_ENABLED ? scheduler.getBackgroundCpuNanos() : 0;
    }

    /** {@code value} has no spaces, and is never a user's data. */
    @CanIgnoreReturnValue
    public synchronized Span setField(String key, Object value) {
      if (IS_ENABLED) {
        fields.put(key, value);
      }
      return this;
    }

    /** Records that the rest of the step only waits for other nodes. */
    public synchronized void markDone() {
      if (IS_ENABLED) {
        doneMillis = scheduler.getCurrentTimeMillis();
        doneCpuNanos = scheduler.getBackgroundCpuNanos();
      }
    }

    @Override
    public synchronized void close() {
      if (!IS_ENABLED) {
        return;
      }
      if (doneMillis < 0) {
        markDone();
      }
      fields.put("start", startMillis);
      fields.put("done", doneMillis - startMillis);
      fields.put("end", scheduler.getCurrentTimeMillis() - startMillis);
      fields.put("cpu", (doneCpuNanos - startCpuNanos) / NANOS_PER_MILLI);
      fields.put("late_cpu", (scheduler.getBackgroundCpuNanos() - doneCpuNanos) / NANOS_PER_MILLI);
      var line = new StringBuilder();
      fields.forEach((key, value) -> line.append(' ').append(key).append('=').append(value));
      LOGGER.info("{}", line.substring(1));
    }
  }
}
