package dev.fdrepair.testkit.sim;

import dev.fdrepair.core.Hashes;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * The event queue and the virtual time that all simulated processes share.
 *
 * <p>The test's own thread advances the simulation whenever it calls {@link #runFor}, {@link
 * #runUntil} or a simulated scheduler's {@code await}. Task switches are fastest if that thread is
 * a virtual thread. An exception that escapes a callback ends the simulation.
 */
public final class Simulation implements AutoCloseable {
  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Set<SimulatedProcess> processes = new LinkedHashSet<>();
  private long nanoTime;
  private long eventCount;
  private long traceHash;
  private boolean isRunning;
  private long heapBytes = 2L << 30;

  private record Event(long nanoTime, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanoTime != other.nanoTime
          ? Long.compare(nanoTime, other.nanoTime)
          : Long.compare(sequence, other.sequence);
    }
  }

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this, random.split());
  }

  /** Returns an independent random stream that the seed determines. */
  public SplittableRandom splitRandom() {
    return random.split();
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns an empty disk, which outlives the processes that use it. */
  public SimulatedDisk createDisk() {
    return new SimulatedDisk(random.split());
  }

  /** Starts a process. A node's {@code endpointId} is its node id; a client's is any other id. */
  public SimulatedProcess startProcess(int endpointId, SimulatedDisk disk) {
    var process = new SimulatedProcess(this, endpointId, disk);
    network.attachProcess(process);
    processes.add(process);
    return process;
  }

  /** Sets the memory budget of the processes that start from now on. */
  public void setHeapBytes(long newHeapBytes) {
    heapBytes = newHeapBytes;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  public long getNanoTime() {
    return nanoTime;
  }

  /** Returns a hash of the order and times of all events so far. */
  public long getTraceHash() {
    return traceHash;
  }

  /**
   * Runs {@code action} after {@code delay}, outside any process; for example, to inject a fault.
   */
  public void schedule(Duration delay, Runnable action) {
    scheduleNanos(delay.toNanos(), action);
  }

  public void runFor(Duration duration) {
    var hasElapsed = new AtomicBoolean();
    schedule(duration, () -> hasElapsed.set(true));
    runUntil(hasElapsed::get, duration);
  }

  /** Runs events until {@code condition} holds, and throws AssertionError after {@code timeout}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (isRunning) {
      throw new AssertionError("seed " + seed + ": a callback blocked; only tasks may block");
    }
    long deadline = nanoTime + timeout.toNanos();
    isRunning = true;
    try {
      while (!condition.getAsBoolean()) {
        Event event = events.peek();
        if (event == null || event.nanoTime() > deadline) {
          throw new AssertionError(
              "seed "
                  + seed
                  + ": the condition was not met within "
                  + timeout
                  + " of simulated time");
        }
        events.remove();
        nanoTime = event.nanoTime();
        traceHash = Hashes.combineHashes(traceHash, nanoTime + event.sequence());
        event.action().run();
      }
    } finally {
      isRunning = false;
    }
  }

  /** Kills every process, which ends the threads of its tasks. */
  @Override
  public void close() {
    processes.forEach(SimulatedProcess::kill);
    processes.forEach(process -> process.getScheduler().unwindTasks());
  }

  void scheduleNanos(long delayNanos, Runnable action) {
    events.add(new Event(nanoTime + Math.max(0, delayNanos), eventCount++, action));
  }
}
