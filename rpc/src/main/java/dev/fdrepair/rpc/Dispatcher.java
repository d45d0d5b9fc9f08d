package dev.fdrepair.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.proto.Hello;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's table of request handlers. It checks the caller's role, and is thread-safe. */
public final class Dispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);

  /** All releases send this text, with the code of a refused connection so that callers retry. */
  private static final String NO_HANDLER_TEXT = "the node has no handler for method id ";

  private final Map<Integer, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
  private volatile ObjIntConsumer<Hello> callerCheck = (_, _) -> {};

  /**
   * Registers the handler of {@code method}. It runs on a network thread and must not block. An
   * exception that it throws, or with which its future fails, is returned to the caller.
   */
  public <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    Registration<?, ?> previous =
        registrations.putIfAbsent(method.id(), new Registration<>(method, handler));
    if (previous != null) {
      throw new IllegalStateException(
          "methods " + method.name() + " and " + previous.method().name() + " have the same id");
    }
  }

  /**
   * Reports each later request of {@code method}, which must be registered, to {@code observer}.
   */
  public void observeMethod(Method<?, ?> method, RequestObserver observer) {
    registrations.computeIfPresent(
        method.id(), (_, registration) -> registration.withObserver(observer));
  }

  /** Throws what {@link #dispatch} would report if {@code role} may not call the method. */
  public void checkPermission(int methodId, Role role) {
    Optional.ofNullable(registrations.get(methodId))
        .orElseThrow(() -> createNoHandlerError(methodId))
        .checkRole(role);
  }

  /**
   * Sets the check that receives the handshake and the method id of each remote request, and throws
   * FdRepairException to refuse it.
   */
  public void setCallerCheck(ObjIntConsumer<Hello> check) {
    callerCheck = check;
  }

  /** Like {@link #dispatch}, for a request on a connection that began with {@code hello}. */
  public CompletableFuture<? extends MessageLite> dispatchRemoteRequest(
      Hello hello, int methodId, Role role, ByteString payload) {
    try {
      callerCheck.accept(hello, methodId);
    } catch (FdRepairException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    return dispatch(methodId, role, payload);
  }

  /** Parses and handles one request. Every failure is reported through the future. */
  public CompletableFuture<? extends MessageLite> dispatch(
      int methodId, Role role, ByteString payload) {
    Registration<?, ?> registration = registrations.get(methodId);
    if (registration == null) {
      return CompletableFuture.failedFuture(createNoHandlerError(methodId));
    }
    try {
      if (registration.method().requiredRole() != Role.NODE) {
        FieldCountLimit.checkRequest(registration.method().requestParser(), payload);
      }
      return registration.handleRequest(role, payload);
    } catch (FdRepairException failure) {
      return CompletableFuture.failedFuture(failure);
    } catch (RuntimeException failure) {
      LOGGER.error("The handler of {} failed", registration.method().name(), failure);
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Whether {@code failure} is the answer of a node that has yet to register the method. */
  public static boolean isNoHandlerError(FdRepairException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE
        && failure.getMessage().contains(NO_HANDLER_TEXT);
  }

  /** A starting node accepts connections before all of its services are registered. */
  private static FdRepairException createNoHandlerError(int methodId) {
    return new FdRepairException(ErrorCode.UNAVAILABLE, NO_HANDLER_TEXT + methodId);
  }

  private record Registration<Q extends MessageLite, R extends MessageLite>(
      Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    Registration<Q, R> withObserver(RequestObserver observer) {
      return new Registration<>(
          method,
          request -> {
            long startNanos = System.nanoTime();
            CompletableFuture<R> response =
                CompletableFuture.completedFuture(request).thenCompose(handler);
            Futures.onCompletion(
                response,
                (_, failure) ->
                    observer.recordRequest(
                        method.name(), System.nanoTime() - startNanos, failure == null));
            return response;
          });
    }

    void checkRole(Role role) {
      if (!role.includes(method.requiredRole())) {
        throw new FdRepairException(
            ErrorCode.PERMISSION_DENIED,
            "%s requires the role %s, but the connection has the role %s"
                .formatted(method.name(), method.requiredRole().getUserName(), role.getUserName()));
      }
    }

    CompletableFuture<R> handleRequest(Role role, ByteString payload) {
      checkRole(role);
      return handler.apply(Messages.parseMessage(method.requestParser(), payload));
    }
  }
}
