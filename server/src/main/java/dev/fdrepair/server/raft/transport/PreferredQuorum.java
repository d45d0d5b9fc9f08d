package dev.fdrepair.server.raft.transport;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The followers that a leader asks first: those that most recently completed a majority. The others
 * are asked only if the majority is overdue, which halves the messages of a request; see
 * journal/measurements/request-cost.md. The choice affects latency, never safety. Thread-safe.
 *
 * @param <F> the type that identifies a follower
 */
public final class PreferredQuorum<F> {

  /** Ordered by the time of the last useful response, newest first. */
  private final List<F> ranking = new ArrayList<>();

  /** Records a response for which the leader was still waiting. */
  public synchronized void promoteFollower(F follower) {
    ranking.remove(follower);
    ranking.addFirst(follower);
  }

  /**
   * Whether the leader has no majority with the {@code voters} that rank above {@code follower}.
   */
  public synchronized boolean isPreferred(F follower, Collection<F> voters) {
    int higherRankedCount = 0;
    for (F other : ranking) {
      if (other.equals(follower)) {
        break;
      }
      if (voters.contains(other)) {
        higherRankedCount++;
      }
    }
    return higherRankedCount < voters.size() / 2;
  }
}
