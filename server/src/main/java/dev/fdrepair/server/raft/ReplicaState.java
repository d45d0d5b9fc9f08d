package dev.fdrepair.server.raft;

/** The life cycle of a local replica. */
public enum ReplicaState {
  /** Drops Raft traffic until all other voters have reported their terms and log ends. */
  AWAITING_REPORTS,
  /** Accepts entries, but its log may lack committed entries or its files are not verified yet. */
  CATCHING_UP,
  /** A full member. */
  ACTIVE,
  /** Stopped by a disk error, a corrupt file or a state machine exception; restarts by itself. */
  FAILED,
  /** Shut down, or moved to another node. This state is final. */
  CLOSED
}
