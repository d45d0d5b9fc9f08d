/**
 * Routes requests around a broken link between two live nodes.
 *
 * <p>After a call has failed, {@code RouteTable} probes its target directly and through a few other
 * nodes. If only a relay reaches it, {@code RelayingTransport} wraps later requests in a {@code
 * ForwardedRequest} to that relay, until the direct link answers again. Nothing here repeats a
 * failed call; callers do that as for any lost message.
 */
package dev.fdrepair.rpc.relay;
