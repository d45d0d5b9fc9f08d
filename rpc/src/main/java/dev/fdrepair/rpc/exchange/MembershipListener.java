package dev.fdrepair.rpc.exchange;

/**
 * Passes a node's requests for a new {@link Membership} to the job's coordinator. Each is repeated
 * for as long as it applies, and no method may block.
 */
public interface MembershipListener {
  MembershipListener NONE = _ -> {};

  enum Request {
    /** A standby is ready to replace its primary. */
    REBALANCE,
    /** Only lost nodes can run a worker, so those that have restarted should rejoin. */
    REJOIN
  }

  void requestChange(Request request);
}
