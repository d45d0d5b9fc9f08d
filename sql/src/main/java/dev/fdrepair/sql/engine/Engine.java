package dev.fdrepair.sql.engine;

import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node's access to DuckDB, which runs in a child process so that no query can end the node. The
 * first query starts that process, and so does the first after its end. The engine stores no table:
 * a query reads only its {@link EngineQuery#inputs}, on its caller's thread. Thread-safe.
 */
public final class Engine implements AutoCloseable {
  /** The fragments of a query hold up to half of this on each node. */
  private static final long POOL_BYTES_PER_PROBE = 10 << 20;

  private static final int MIN_PROBE_COUNT = 2;

  private final GatherAdmission gatherAdmission;
  private final Path scratchDirectory;
  private final MemoryBudget memory;
  private @Nullable EngineProcess process;
  private boolean isClosed;

  /** The engine owns {@code scratchDirectory}, and deletes what it finds there. */
  public Engine(Path scratchDirectory, MemoryBudget memory) {
    this.scratchDirectory = scratchDirectory.toAbsolutePath();
    this.memory = memory;
    this.gatherAdmission =
        new GatherAdmission(
            new EngineLimits(memory.getHeapBytes()).getOperatorBytes(),
            Math.max(MIN_PROBE_COUNT, memory.getLimitBytes(MemoryPool.SQL) / POOL_BYTES_PER_PROBE),
            System::nanoTime);
  }

  public GatherAdmission getGatherAdmission() {
    return gatherAdmission;
  }

  /** Deletes the spill files that a crash of the machine has left. Call it before any query. */
  public void deleteScratchFiles() {
    EngineProcess.deleteDirectory(scratchDirectory);
  }

  /** Starts {@code query}. An interrupt of the thread that starts or reads it cancels it. */
  public RowStream execute(EngineQuery query) {
    var rows = new RemoteQuery(acquireProcess(), query, memory.openAccount(MemoryPool.SQL));
    try {
      rows.start();
      return new RowStream(rows, rows::close);
    } catch (RuntimeException failure) {
      rows.close();
      throw failure;
    }
  }

  /** Ends the process and its queries. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (process != null) {
      process.stopAndWait();
    }
  }

  private synchronized EngineProcess acquireProcess() {
    if (isClosed) {
      throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the node is stopping");
    }
    if (process == null || !process.tryAcquire()) {
      process =
          EngineProcess.startAcquired(scratchDirectory, new EngineLimits(memory.getHeapBytes()));
    }
    return process;
  }
}
