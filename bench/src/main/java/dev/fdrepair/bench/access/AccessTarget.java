package dev.fdrepair.bench.access;

import com.google.common.base.Verify;
import com.google.common.util.concurrent.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** One way of accessing a table, with one client per thread. Every answer is checked. */
record AccessTarget(String name, AccessTable table, List<AccessClient> clients) {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final int HISTOGRAM_DIGITS = 3;

  enum Request {
    READ,
    WRITE
  }

  /**
   * Returns the latencies in nanoseconds of the requests during {@code duration}.
   *
   * @param rate the open-loop requests per second, whose latency counts from the intended send
   *     time, or 0 to send each request when the thread's previous one has completed
   */
  Histogram sendRequests(Request request, Duration duration, int rate) {
    long intervalNanos = rate == 0 ? 0 : (long) (NANOS_PER_SECOND * clients.size() / rate);
    var latencies = new Histogram(HISTOGRAM_DIGITS);
    try (ExecutorService threads = Executors.newFixedThreadPool(clients.size())) {
      IntStream.range(0, clients.size())
          .mapToObj(
              thread -> threads.submit(() -> runThread(thread, request, duration, intervalNanos)))
          .toList()
          .forEach(result -> latencies.add(Futures.getUnchecked(result)));
    }
    return latencies;
  }

  /** Returns the rows per second of one full scan by one thread. */
  double measureScan() throws SQLException {
    long expectedChecksum = table.computeChecksum();
    var checksum = new LongAdder();
    long startNanos = System.nanoTime();
    clients.getFirst().scanRows(cells -> checksum.add(AccessTable.hashRow(cells)));
    long elapsedNanos = System.nanoTime() - startNanos;
    Verify.verify(
        checksum.sum() == expectedChecksum, "the scan through %s returned wrong rows", name);
    return table.getRowCount() * NANOS_PER_SECOND / elapsedNanos;
  }

  private Histogram runThread(int thread, Request request, Duration duration, long intervalNanos)
      throws SQLException {
    var latencies = new Histogram(HISTOGRAM_DIGITS);
    long sendNanos = System.nanoTime() + intervalNanos * thread / clients.size();
    long endNanos = sendNanos + duration.toNanos();
    while (sendNanos < endNanos) {
      while (System.nanoTime() < sendNanos) {
        LockSupport.parkNanos(sendNanos - System.nanoTime());
      }
      sendRequest(clients.get(thread), request, drawRow(thread));
      long nowNanos = System.nanoTime();
      latencies.recordValue(nowNanos - sendNanos);
      sendNanos = intervalNanos == 0 ? nowNanos : sendNanos + intervalNanos;
    }
    return latencies;
  }

  private void sendRequest(AccessClient client, Request request, int row) throws SQLException {
    String id = Integer.toString(row);
    boolean isCorrect =
        switch (request) {
          case READ -> client.readRow(id).equals(table.getRow(row));
          case WRITE -> client.updateNote(id, table.advanceNote(row));
        };
    Verify.verify(isCorrect, "%s of row %s through %s has a wrong result", request, row, name);
  }

  /** Draws one of the thread's own rows, with a probability of about 1 / rank (Zipf). */
  private int drawRow(int thread) {
    int rowsPerThread = table.getRowCount() / clients.size();
    int rank = (int) Math.pow(rowsPerThread, ThreadLocalRandom.current().nextDouble());
    return (rank - 1) * clients.size() + thread;
  }
}
