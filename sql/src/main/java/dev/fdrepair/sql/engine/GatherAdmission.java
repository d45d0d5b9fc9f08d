package dev.fdrepair.sql.engine;

import dev.fdrepair.sql.type.SqlException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Lets the queries of a node gather rows for their sorts, groups and joins in the order of their
 * arrival, while those fit into the engine's memory. If all gathered at once, they would exhaust it
 * halfway and fail each other. Thread-safe.
 */
public final class GatherAdmission {
  /** A query then no longer counts, so that long queries do not exclude short ones. */
  static final Duration MAX_GATHER_DURATION = Duration.ofSeconds(10);

  /** Likewise after its first row, because its client may not read on. */
  static final Duration MAX_OUTPUT_DURATION = Duration.ofSeconds(1);

  /** A query that has not had to wait by then no longer counts as a probe. */
  static final Duration MAX_PROBE_DURATION = Duration.ofSeconds(1);

  /** Nothing signals that a query has reached its duration. */
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** A query counts with at most this fraction of the capacity, and spills the rest. */
  private static final int LARGE_QUERY_DIVISOR = 2;

  /** A query that gathers at most this fraction of the capacity never waits. */
  private static final int SMALL_QUERY_DIVISOR = 64;

  /**
   * A query of unknown size reserves ahead, so that few wait halfway, while their rows take memory.
   */
  private static final int GROWTH_FACTOR = 8;

  private final long capacityBytes;
  private final long maxProbeCount;
  private final LongSupplier nanoClock;
  private final SequencedSet<Ticket> tickets = new LinkedHashSet<>();

  /** The queries that must start their fragments in order to learn how many rows they gather. */
  private final SequencedSet<Ticket> probes = new LinkedHashSet<>();

  /** The share of one query, until it is closed. One thread at a time uses it. */
  public final class Ticket implements AutoCloseable {
    private long requestedBytes;
    private boolean isWaiting;
    private boolean isGathering = true;
    private boolean isProbe;
    private long probeExpiryNanos;
    private volatile long expiryNanos;

    private Ticket() {}

    /** Blocks until the query may hold {@code byteCount} in total. An interrupt cancels it. */
    public void awaitBytes(long byteCount) {
      growRequest(byteCount, 1);
    }

    /**
     * Blocks until the query may start fragments. Those keep their pages on every node while it
     * waits for memory, so only a few queries may wait in that state.
     */
    public void awaitFragments() {
      if (isGathering && !isProbe && requestedBytes == 0) {
        isProbe = true;
        admitProbe(this);
      }
    }

    /** Like {@link #awaitBytes}, for a query that cannot tell how many rows will follow. */
    public void awaitGrowth(long byteCount) {
      growRequest(byteCount, GROWTH_FACTOR);
    }

    private void growRequest(long byteCount, int factor) {
      long maxBytes = capacityBytes / LARGE_QUERY_DIVISOR;
      long cappedBytes = Math.min(byteCount, maxBytes);
      if (isGathering
          && cappedBytes > Math.max(requestedBytes, capacityBytes / SMALL_QUERY_DIVISOR)) {
        admitTicket(this, Math.min(factor * cappedBytes, maxBytes));
      }
    }

    /** Records that the query has its first row. It waits no more. */
    public void startOutput() {
      isGathering = false;
      expiryNanos = nanoClock.getAsLong() + MAX_OUTPUT_DURATION.toNanos();
    }

    @Override
    public void close() {
      isGathering = false;
      if (isProbe || requestedBytes > 0) {
        removeTicket(this);
      }
    }
  }

  GatherAdmission(long capacityBytes, long maxProbeCount, LongSupplier nanoClock) {
    this.maxProbeCount = maxProbeCount;
    this.capacityBytes = capacityBytes;
    this.nanoClock = nanoClock;
  }

  public Ticket openTicket() {
    return new Ticket();
  }

  private synchronized void admitTicket(Ticket ticket, long byteCount) {
    ticket.requestedBytes = byteCount;
    if (!tickets.add(ticket) && fitsBehindOlderTickets(ticket)) {
      return;
    }
    awaitCondition(ticket, () -> fitsBehindOlderTickets(ticket));
    ticket.expiryNanos = nanoClock.getAsLong() + MAX_GATHER_DURATION.toNanos();
  }

  private synchronized void admitProbe(Ticket ticket) {
    probes.add(ticket);
    awaitCondition(ticket, () -> countOlderProbes(ticket) < maxProbeCount);
    ticket.probeExpiryNanos = nanoClock.getAsLong() + MAX_PROBE_DURATION.toNanos();
  }

  private long countOlderProbes(Ticket ticket) {
    long nowNanos = nanoClock.getAsLong();
    return probes.stream()
        .takeWhile(older -> !older.equals(ticket))
        .filter(older -> older.isWaiting || nowNanos - older.probeExpiryNanos < 0)
        .count();
  }

  private synchronized void awaitCondition(Ticket ticket, BooleanSupplier condition) {
    ticket.isWaiting = true;
    try {
      while (!condition.getAsBoolean()) {
        wait(POLL_INTERVAL_MILLIS);
      }
    } catch (InterruptedException _) {
      throw SqlException.ofCancellation();
    } finally {
      ticket.isWaiting = false;
    }
  }

  /** A query never waits for a younger one, so queries cannot wait for each other in a cycle. */
  private boolean fitsBehindOlderTickets(Ticket ticket) {
    long nowNanos = nanoClock.getAsLong();
    long olderBytes =
        tickets.stream()
            .takeWhile(older -> !older.equals(ticket))
            .filter(older -> older.isWaiting || nowNanos - older.expiryNanos < 0)
            .mapToLong(older -> older.requestedBytes)
            .sum();
    return olderBytes + ticket.requestedBytes <= capacityBytes;
  }

  private synchronized void removeTicket(Ticket ticket) {
    tickets.remove(ticket);
    probes.remove(ticket);
    notifyAll();
  }
}
