package dev.fdrepair.sql.engine;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;

/** The memory limits of the engine's process, for a node whose heap has {@code nodeHeapBytes}. */
record EngineLimits(long nodeHeapBytes) {
  private static final long MIN_POOL_BYTES = 64 << 20;
  private static final long MIN_HEAP_BYTES = 48 << 20;

  /** The two pools of a small node, the JVM, and what DuckDB allocates for each query. */
  private static final long BASE_RESIDENT_BYTES = 320 << 20;

  /** Returns the memory of all sorts, groups and joins, beyond which DuckDB spills. */
  long getOperatorBytes() {
    return Math.max(MIN_POOL_BYTES, nodeHeapBytes / 4);
  }

  /** Returns the memory for the values of expressions, which DuckDB does not count. */
  long getValueBytes() {
    return Math.max(MIN_POOL_BYTES, nodeHeapBytes / 8);
  }

  long getHeapBytes() {
    return MIN_HEAP_BYTES + nodeHeapBytes / 16;
  }

  /** Returns the anonymous resident memory beyond which the node kills the process. */
  long getMaxResidentBytes() {
    return BASE_RESIDENT_BYTES + nodeHeapBytes / 2;
  }

  /** Returns the resident memory beyond which a query fails when it next needs input. */
  long getInputResidentBytes() {
    return getMaxResidentBytes() / 8 * 7;
  }

  /** Returns the resident memory beyond which a new query is refused. */
  long getAdmissionResidentBytes() {
    return getMaxResidentBytes() / 16 * 13;
  }

  SqlException createResidentMemoryError() {
    return new SqlException(
        SqlState.OUT_OF_MEMORY,
        "the queries on a node need more than the %d MiB of memory of its SQL engine's process; narrow the query, repeat it later, or start the nodes with a larger --memory",
        getMaxResidentBytes() >> 20);
  }
}
