package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.exchange.Exchange;

/**
 * The exchange of one instance of a logical worker. Only the <em>primary</em> instance takes part
 * in rounds and calls. A <em>standby</em> computes the same from the logs, and may replace it.
 */
public interface LogicalWorker extends Exchange {
  /**
   * Blocks the calling task, which may be any, until this instance is the primary. That must
   * precede every effect outside the exchange.
   *
   * @return the generation, which is greater than that of every earlier primary of the worker. Such
   *     a one may still be running.
   */
  int awaitPromotion();
}
