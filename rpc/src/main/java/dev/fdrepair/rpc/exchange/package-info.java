/**
 * The {@link dev.fdrepair.core.exchange.Exchange} of workers on different nodes.
 *
 * <p>{@code MessageSender}, {@code ChunkSender} and {@code Mailbox} turn lossy requests into
 * reliable, tagged messages. {@code NetworkExchange} builds the collective operations on those
 * messages. Every round passes through the {@code HubRouter}, which carries the reduction and a
 * worker's payloads if they are small in total. {@code BundleRouter} combines larger ones into few
 * messages, and the largest travel directly. {@code rpc.proto} specifies the messages.
 *
 * <p>A worker can host {@code LogicalWorkers}, which share its rounds. What they send is kept in a
 * {@code HostLog}, from which another node can {@code Replay} one that is lost or late.
 */
package dev.fdrepair.rpc.exchange;
