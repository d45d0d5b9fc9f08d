package dev.fdrepair.core.exchange;

import java.util.Map;
import java.util.SortedMap;
import java.util.function.UnaryOperator;

/**
 * Requests between single workers, which wait for no other worker. A request belongs to the
 * <em>interval</em> between two rounds in which it is sent. Its receiver answers it on another
 * task, also while it computes or already waits in the round that ends the interval. That round
 * ends only once every sender has entered it, so it is the only barrier.
 *
 * <p>Only the worker's task calls these methods.
 */
public interface PeerRequests {
  /**
   * Answers the requests of the current interval, one at a time. Every worker that another one may
   * call in this interval must call this before its next round. When that round returns, {@code
   * handler} has ended.
   *
   * @param handler may receive a request again, at any time in the interval. If it throws, this
   *     worker fails with that exception. A replay repeats the requests in another order, so that
   *     order should affect neither a response nor a later message.
   */
  void serveRequests(UnaryOperator<byte[]> handler);

  /**
   * Waits for the end of the handler. A failing worker calls it before it frees what that reads.
   */
  void stopServing();

  /** Sends each request to its worker, which may be this one, and blocks for all responses. */
  SortedMap<Integer, byte[]> callWorkers(Map<Integer, byte[]> requestsByWorker);
}
