/**
 * The {@link dev.fdrepair.core.exchange.Exchange} of workers on different nodes.
 *
 * <p>{@code MessageSender}, {@code ChunkSender} and {@code Mailbox} turn lossy requests into
 * reliable, tagged messages. {@code NetworkExchange} builds the collective operations on those
 * messages, and {@code BundleRouter} combines the small payloads of a large cluster into few of
 * them. {@code rpc.proto} specifies the chunks and bundles.
 */
package dev.fdrepair.rpc.exchange;
