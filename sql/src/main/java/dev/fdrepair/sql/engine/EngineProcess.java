package dev.fdrepair.sql.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One life of the engine's process, as the node sees it. A monitor thread starts the process, sends
 * it cancellations, enforces its memory limit, and deletes its files. Thread-safe.
 */
final class EngineProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(EngineProcess.class);

  /** A thread touches about 40 MB of new memory in this time. */
  private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(250);

  /** A dying process closes its sockets before it can be seen to have ended. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

  /** The allocator returns the memory of an ended query after one to two seconds. */
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(3);

  private static final int MAX_ABANDONED_QUERIES = 16;
  private static final Pattern RESIDENT_SIZE = Pattern.compile("RssAnon:\\s*(\\d+) kB");

  /** The exit statuses after SIGHUP, SIGINT, SIGKILL and SIGTERM, which no query causes. */
  private static final Set<Integer> STOP_STATUSES = Set.of(129, 130, 137, 143);

  private final Path scratchDirectory;
  private final EngineLimits limits;
  private final Thread monitor =
      Thread.ofPlatform().daemon().name("sql-engine-monitor").unstarted(this::runMonitor);
  private final CompletableFuture<UnixDomainSocketAddress> address = new CompletableFuture<>();
  private final CountDownLatch endLatch = new CountDownLatch(1);
  private final Queue<Integer> cancelledQueryIds = new ConcurrentLinkedQueue<>();
  private final AtomicInteger lastQueryId = new AtomicInteger();

  /** The queries that the process is computing, as opposed to those that wait for the node. */
  private final AtomicInteger computingQueryCount = new AtomicInteger();

  private volatile @Nullable Process process;
  private volatile long residentBytes;
  private int openQueryCount = 1;
  private boolean isStopped;

  /** The error of the only query that the process was computing when it ended, if there is one. */
  private volatile @Nullable SqlException causeError;

  private EngineProcess(Path scratchDirectory, EngineLimits limits) {
    this.scratchDirectory = scratchDirectory;
    this.limits = limits;
  }

  /** Returns at once. The caller must call {@link #release}. */
  static EngineProcess startAcquired(Path scratchDirectory, EngineLimits limits) {
    var engineProcess = new EngineProcess(scratchDirectory, limits);
    engineProcess.monitor.start();
    return engineProcess;
  }

  /** Keeps an idle process from being replaced until {@link #release}. False if it has ended. */
  synchronized boolean tryAcquire() {
    if (isStopped || (process != null && !process.isAlive())) {
      return false;
    }
    if (++openQueryCount == 1) {
      LockSupport.unpark(monitor);
    }
    return true;
  }

  synchronized void release() {
    openQueryCount--;
  }

  int createQueryId() {
    return lastQueryId.incrementAndGet();
  }

  /** Waits until the process has started, and opens the socket of a new query. */
  SocketChannel openSocket() throws IOException {
    try {
      UnixDomainSocketAddress socketAddress = address.get();
      awaitAdmission();
      return SocketChannel.open(socketAddress);
    } catch (InterruptedException _) {
      throw SqlException.ofCancellation();
    } catch (ExecutionException failure) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "a node cannot start its SQL engine: %s",
          requireNonNull(failure.getCause()).getMessage());
    }
  }

  /** Fails one query that wants more input, before its growth would end the process for all. */
  void checkMemoryForInput() {
    if (residentBytes > limits.getInputResidentBytes()) {
      throw limits.createResidentMemoryError();
    }
  }

  /** The query's socket must be closed already. */
  void cancelQuery(int queryId) {
    cancelledQueryIds.add(queryId);
    LockSupport.unpark(monitor);
  }

  /** Returns false if the process has already ended, so that this query is not the cause. */
  boolean beginComputation() {
    computingQueryCount.incrementAndGet();
    return process == null || process.isAlive();
  }

  void endComputation() {
    computingQueryCount.decrementAndGet();
  }

  /** Returns the error of a query whose socket has failed. */
  SqlException explainSocketFailure(IOException failure, boolean wasComputing) {
    try {
      if (!endLatch.await(EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        return new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "a node's SQL engine has no memory, thread or socket for the query: %s",
            failure);
      }
    } catch (InterruptedException _) {
      return SqlException.ofCancellation();
    }
    SqlException error = causeError;
    return wasComputing && error != null
        ? error
        : new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the query must be repeated: a node's SQL engine has restarted");
  }

  void stopAndWait() {
    synchronized (this) {
      isStopped = true;
    }
    Process startedProcess = process;
    if (startedProcess != null) {
      startedProcess.toHandle().destroyForcibly();
    }
    LockSupport.unpark(monitor);
    Uninterruptibles.joinUninterruptibly(monitor, EXIT_TIMEOUT);
  }

  static void deleteDirectory(Path directory) {
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException failure) {
      LOGGER.warn("Cannot delete {}: {}", directory, failure.toString());
    }
  }

  private void awaitAdmission() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (residentBytes > limits.getAdmissionResidentBytes() && endLatch.getCount() > 0) {
      if (System.nanoTime() - startNanos > ADMISSION_TIMEOUT.toNanos()) {
        throw limits.createResidentMemoryError();
      }
      Thread.sleep(BUSY_POLL_INTERVAL);
    }
  }

  private void runMonitor() {
    Path directory = null;
    try {
      directory = Files.createTempDirectory(Files.createDirectories(scratchDirectory), "");
      address.complete(startProcess(directory));
      monitorProcess(requireNonNull(process));
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("The SQL engine has failed: {}", failure.toString());
      synchronized (this) {
        isStopped = true;
      }
      address.completeExceptionally(failure);
    } finally {
      synchronized (this) {
        isStopped = true;
      }
      address.completeExceptionally(new IOException("no thread is available"));
      endLatch.countDown();
      if (process != null) {
        process.destroyForcibly().onExit().join();
      }
      if (directory != null) {
        deleteDirectory(directory);
      }
    }
  }

  private UnixDomainSocketAddress startProcess(Path directory) throws IOException {
    Path libraryDirectory =
        LibraryDirectories.createDirectory(LibraryDirectories.listCandidates(scratchDirectory));
    try {
      Process child = EngineCommand.createBuilder(directory, libraryDirectory, limits).start();
      process = child;
      String line = child.inputReader(UTF_8).readLine();
      if (line == null || !line.startsWith(EngineMain.READY_PREFIX)) {
        throw new IOException(
            "%s; it needs the jars from which the node has started"
                .formatted(line == null ? "its process has ended" : line));
      }
      return UnixDomainSocketAddress.of(line.substring(EngineMain.READY_PREFIX.length()));
    } finally {
      deleteDirectory(libraryDirectory);
    }
  }

  /** Returns when the process has ended, or must be killed. */
  private void monitorProcess(Process child) {
    var cancellations = new DataOutputStream(child.getOutputStream());
    BufferedReader reports = child.inputReader(UTF_8);
    int abandonedQueryCount = 0;
    while (child.isAlive()) {
      try {
        for (Integer queryId; (queryId = cancelledQueryIds.poll()) != null; ) {
          cancellations.writeInt(queryId);
        }
        cancellations.flush();
        while (reports.ready()) {
          abandonedQueryCount = Integer.parseInt(reports.readLine());
        }
        residentBytes = readResidentBytes(child);
      } catch (IOException _) {
        // The process is ending.
      }
      if (residentBytes > limits.getMaxResidentBytes()) {
        LOGGER.warn("Killing the SQL engine, which has {} MiB of memory", residentBytes >> 20);
        recordCause(limits.createResidentMemoryError());
        return;
      }
      boolean isIdle;
      synchronized (this) {
        isIdle = openQueryCount == 0;
        // Only a new process frees what cancelled queries still use, or the allocator retains.
        if (isStopped
            || abandonedQueryCount > (isIdle ? 0 : MAX_ABANDONED_QUERIES)
            || (isIdle && residentBytes > limits.getAdmissionResidentBytes())) {
          LOGGER.info(
              "Stopping the SQL engine, which has {} MiB of memory and {} cancelled queries",
              residentBytes >> 20,
              abandonedQueryCount);
          isStopped = true;
          return;
        }
      }
      LockSupport.parkNanos((isIdle ? IDLE_POLL_INTERVAL : BUSY_POLL_INTERVAL).toNanos());
    }
    if (!STOP_STATUSES.contains(child.exitValue())) {
      LOGGER.warn("The SQL engine's process has ended with status {}", child.exitValue());
      recordCause(
          new SqlException(
              SqlState.INTERNAL_ERROR,
              "a node's SQL engine has ended with status %d while it ran this query",
              child.exitValue()));
    }
  }

  private void recordCause(SqlException error) {
    causeError = computingQueryCount.get() == 1 ? error : null;
  }

  /** Omits mapped files, whose pages the kernel can reclaim. */
  private static long readResidentBytes(Process child) throws IOException {
    String status = Files.readString(Path.of("/proc/" + child.pid(), "status"), ISO_8859_1);
    Matcher size = RESIDENT_SIZE.matcher(status);
    return size.find() ? Long.parseLong(size.group(1)) << 10 : 0;
  }
}
