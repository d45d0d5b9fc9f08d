package dev.fdrepair.rpc;

/** Each class has its own connection to a peer and its own byte counters. */
public enum TrafficClass {
  /** Latency-sensitive messages: Raft, row reads and writes, coordination. */
  INTERACTIVE,
  /** Large transfers: loads, scans and segment files. */
  BULK,
  /** What a pass reports as shipped: its exchange and its patch files. */
  PASS
}
