package dev.fdrepair.testkit.fault;

/** The faults that the suite injects. */
public enum Fault {
  /** SIGKILL, then a restart. */
  KILL,
  /** SIGSTOP, then SIGCONT. */
  PAUSE,
  /** The node and its peers receive nothing from each other. */
  PARTITION,
  /** The node receives its peers' messages, but they do not receive its own. */
  OUTBOUND_PARTITION,
  /** The peers receive the node's messages, but it does not receive theirs. */
  INBOUND_PARTITION,
  /** A restart without the data directory. */
  EMPTY_DISK,
  /** A restart from a copy of the data directory that was made before an earlier fault. */
  OLD_DISK,
  /** A restart after the end of every Raft log was damaged. */
  TORN_LOG_TAIL,
  /** A restart after every segment file was damaged. */
  CORRUPT_SEGMENTS,
  /** A restart after every file of every replica, logs and patches included, was damaged. */
  CORRUPT_ALL_FILES,
  /** Every write of the process to a file fails, because its file size limit is zero. */
  FULL_DISK,
  /** SIGKILL of all nodes at once, then a restart. */
  CLUSTER_RESTART
}
