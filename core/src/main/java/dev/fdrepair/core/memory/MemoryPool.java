package dev.fdrepair.core.memory;

/**
 * A class of consumers of a {@link MemoryBudget}. A pool can always reserve its guaranteed share of
 * the heap, so no other pool starves it, and up to its maximum share while the budget has room.
 */
public enum MemoryPool {
  /** RPC requests of clients, their responses and scan cursors. */
  REQUESTS("requests", 0.05, 0.20),
  /**
   * SQL statements, results and transactions. They wait for requests, so the pools are separate.
   */
  SQL("SQL sessions", 0.05, 0.25),
  /** Memtables and Raft logs. Replicated entries are never refused; new writes are. */
  REPLICATION("memtables and Raft logs", 0.15, 0.25),
  /** The prepared parts of transactions, on all replicas. Leaders refuse new ones. */
  TRANSACTIONS("prepared transactions", 0.05, 0.10),
  /** The segments and deltas that only the cuts of long reads retain. New cuts are refused. */
  CUTS("retained cuts", 0.05, 0.15),
  LOADS("loads", 0.05, 0.40),
  /** The buffers of compactions, which wait for their turn. */
  COMPACTION("compactions", 0.04, 0.10),
  /**
   * The readers and writers of a user's files on a node, which wait for their turn. They fit beside
   * full loads, which wait for them.
   */
  FILES("file readers and writers", 0, 0.25),
  /** The parts of global indexes. Lookups ask every shard if theirs does not fit. */
  GLOBAL_INDEXES("global indexes", 0, 0.20),

  /** The dictionaries that long scans have decoded. A scan is slower if its own do not fit. */
  SCAN_DICTIONARIES("dictionaries of scans", 0, 0.05),

  /** Passes, checks and verifications. */
  JOBS("jobs", 0.10, 0.75);

  final String description;
  final double guaranteedHeapShare;
  final double maxHeapShare;

  MemoryPool(String description, double guaranteedHeapShare, double maxHeapShare) {
    this.description = description;
    this.guaranteedHeapShare = guaranteedHeapShare;
    this.maxHeapShare = maxHeapShare;
  }
}
