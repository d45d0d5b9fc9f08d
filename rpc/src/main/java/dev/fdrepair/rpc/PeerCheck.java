package dev.fdrepair.rpc;

import dev.fdrepair.rpc.proto.Challenge;
import dev.fdrepair.rpc.proto.ClusterOrigin;
import dev.fdrepair.rpc.proto.Hello;

/**
 * Separates a cluster from its restored copies, which have its id and passwords. Methods run on
 * network threads and must not block. The defaults accept every caller.
 */
public interface PeerCheck {
  PeerCheck NONE = new PeerCheck() {};

  /** Returns the origin that handshakes announce. A change repeats {@link #checkCaller}. */
  default ClusterOrigin getOrigin() {
    return ClusterOrigin.UNCONFIRMED;
  }

  /**
   * Returns a number that increases at least with the shard map's epoch. A change repeats {@link
   * #checkCaller}.
   */
  default long getShardMapEpoch() {
    return 0;
  }

  /** Throws UNAVAILABLE if the authenticated caller may belong to another copy of the cluster. */
  default void checkCaller(Hello hello) {}

  /** Receives the challenge of each node that this process calls. */
  default void recordChallenge(Challenge challenge) {}

  /** Receives the origin of each node with which a handshake has succeeded. */
  default void recordOrigin(ClusterOrigin peerOrigin) {}
}
