package dev.fdrepair.rpc.relay;

import com.google.common.base.Enums;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.ForwardedRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends requests through a relay, and is the relay of other nodes and of clients. Thread-safe. */
final class Forwarder {
  private static final String METHOD_PREFIX = "relay.forward.";

  private final Transport transport;

  private final Method<ForwardedRequest, Empty> forwardMethod;

  /**
   * @param role the role with which {@code transport} authenticates
   */
  Forwarder(Transport transport, Role role) {
    this.forwardMethod = createForwardMethod(role);
    this.transport = transport;
  }

  void registerHandlers(Dispatcher dispatcher) {
    for (Role role : Role.values()) {
      dispatcher.register(
          createForwardMethod(role), request -> forwardRequest(request, role, dispatcher));
    }
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      Route route, Method<Q, R> method, Q request, Duration timeout) {
    return route.isDirect()
        ? transport.call(route.targetId(), method, request, timeout)
        : transport.call(
            route.firstHopId(),
            wrapMethod(method),
            wrapRequest(route, method, request).setTimeoutMillis(timeout.toMillis()).build(),
            timeout);
  }

  <Q extends MessageLite> void send(Route route, Method<Q, ?> method, Q request) {
    if (route.isDirect()) {
      transport.send(route.targetId(), method, request);
    } else {
      transport.send(
          route.firstHopId(), wrapMethod(method), wrapRequest(route, method, request).build());
    }
  }

  /** A relay parses requests and responses as Empty, which preserves them as unknown fields. */
  private static Method<ForwardedRequest, Empty> createForwardMethod(Role role) {
    return Method.of(
        METHOD_PREFIX + role.getUserName(), role, ForwardedRequest.parser(), Empty.parser());
  }

  private <R extends MessageLite> Method<ForwardedRequest, R> wrapMethod(Method<?, R> method) {
    return new Method<>(
        forwardMethod.id(),
        method.name(),
        forwardMethod.requiredRole(),
        method.trafficClass(),
        forwardMethod.requestParser(),
        method.responseParser());
  }

  private static ForwardedRequest.Builder wrapRequest(
      Route route, Method<?, ?> method, MessageLite request) {
    return ForwardedRequest.newBuilder()
        .setTargetNode(route.targetId())
        .setMethod(method.name())
        .setTrafficClass(method.trafficClass().name())
        .setPayload(request.toByteString());
  }

  /** The target sees the role of a node, so the relay must check the caller's {@code role}. */
  private CompletableFuture<Empty> forwardRequest(
      ForwardedRequest request, Role role, Dispatcher dispatcher) {
    TrafficClass trafficClass =
        Enums.getIfPresent(TrafficClass.class, request.getTrafficClass()).orNull();
    if (trafficClass == null || request.getMethod().startsWith(METHOD_PREFIX)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "cannot forward the method \"%s\" with traffic class \"%s\""
              .formatted(request.getMethod(), request.getTrafficClass()));
    }
    Method<Empty, Empty> method =
        Method.of(request.getMethod(), Role.NODE, Empty.parser(), Empty.parser())
            .withTrafficClass(trafficClass);
    dispatcher.checkPermission(method.id(), role);
    Empty payload = Messages.parseMessage(Empty.parser(), request.getPayload());
    if (request.hasTimeoutMillis()) {
      return transport.call(
          request.getTargetNode(), method, payload, Duration.ofMillis(request.getTimeoutMillis()));
    }
    transport.send(request.getTargetNode(), method, payload);
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }
}
