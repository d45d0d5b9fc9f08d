package dev.fdrepair.server.membership;

/** What a node's heartbeats and its maintenance mean for its replicas. */
enum NodeHealth {
  RUNNING,
  /** Running, but its disk is nearly full, so it gets a replica only if no other node can. */
  FULL,
  /** Running, but it gets no replica: it is draining or in maintenance. */
  DRAINING,
  /** Running, but its disk has been slow for so long that its replicas move elsewhere. */
  SLOW,
  /**
   * Silent or without a working disk, but in maintenance, or so briefly that it may be restarting.
   */
  DOWN,
  /** Silent or without a working disk for so long that its replicas are rebuilt elsewhere. */
  LOST;

  /** Whether the node may get a replica, at least as a last resort. */
  boolean acceptsReplicas() {
    return this == RUNNING || this == FULL;
  }

  boolean isRunning() {
    return this != DOWN && this != LOST;
  }
}
