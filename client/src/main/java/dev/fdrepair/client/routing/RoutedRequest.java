package dev.fdrepair.client.routing;

import com.google.protobuf.MessageLite;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link RoutedCall} sends.
 *
 * @param retryMarker derives the retry of a write; null for an idempotent request
 * @param timeout the limit for all attempts together
 */
record RoutedRequest<Q extends MessageLite, R extends MessageLite>(
    Method<Q, R> method, Q message, @Nullable UnaryOperator<Q> retryMarker, Duration timeout) {
  boolean isWrite() {
    return retryMarker != null;
  }

  Q getMessage(boolean mayHaveExecuted) {
    return mayHaveExecuted && retryMarker != null ? retryMarker.apply(message) : message;
  }
}
