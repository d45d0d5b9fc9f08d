package dev.fdrepair.rpc.relay;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.ForwardedRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends requests through a relay, and is the relay of other nodes. Thread-safe. */
final class Forwarder {
  /** A relay parses requests and responses as Empty, which preserves them as unknown fields. */
  private static final Method<ForwardedRequest, Empty> FORWARD =
      Method.of("relay.forward", Role.NODE, ForwardedRequest.parser(), Empty.parser());

  private final Transport transport;

  Forwarder(Transport transport) {
    this.transport = transport;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(FORWARD, this::forwardRequest);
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

  private static <R extends MessageLite> Method<ForwardedRequest, R> wrapMethod(
      Method<?, R> method) {
    return new Method<>(
        FORWARD.id(),
        method.name(),
        Role.NODE,
        method.trafficClass(),
        FORWARD.requestParser(),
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

  private CompletableFuture<Empty> forwardRequest(ForwardedRequest request) {
    Method<Empty, Empty> method =
        Method.of(request.getMethod(), Role.NODE, Empty.parser(), Empty.parser())
            .withTrafficClass(TrafficClass.valueOf(request.getTrafficClass()));
    Empty payload = Messages.parseMessage(Empty.parser(), request.getPayload());
    if (request.hasTimeoutMillis()) {
      return transport.call(
          request.getTargetNode(), method, payload, Duration.ofMillis(request.getTimeoutMillis()));
    }
    transport.send(request.getTargetNode(), method, payload);
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }
}
