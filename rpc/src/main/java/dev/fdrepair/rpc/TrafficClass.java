package dev.fdrepair.rpc;

/** Each class has its own connection to a peer and its own byte counters. */
public enum TrafficClass {
  /** Latency-sensitive messages: Raft, row reads and writes, the steps of a commit. */
  INTERACTIVE,
  /** Loads, scans and segment files, and the calls between the controller and every node. */
  BULK,
  /** What a pass reports as shipped: its exchange and its patch files. */
  PASS
}
