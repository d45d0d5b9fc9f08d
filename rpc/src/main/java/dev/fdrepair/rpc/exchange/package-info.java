/**
 * The {@link dev.fdrepair.core.exchange.Exchange} of workers on different nodes.
 *
 * <p>{@code MessageSender} and {@code Mailbox} turn lossy calls into reliable, tagged messages.
 * {@code NetworkExchange} builds the collective operations on those messages.
 */
package dev.fdrepair.rpc.exchange;
