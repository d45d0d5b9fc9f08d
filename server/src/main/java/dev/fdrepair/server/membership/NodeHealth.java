package dev.fdrepair.server.membership;

/** What a node's heartbeats say about it. */
enum NodeHealth {
  RUNNING,
  /** Silent or without a working disk, but for so short a time that it may only be restarting. */
  DOWN,
  /** Silent or without a working disk for so long that its replicas are rebuilt elsewhere. */
  LOST
}
