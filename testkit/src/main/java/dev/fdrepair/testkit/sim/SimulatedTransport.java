package dev.fdrepair.testkit.sim;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link Transport} of a simulated process. Every caller has the role NODE. */
public final class SimulatedTransport implements Transport {
  private final SimulatedNetwork network;
  private final int endpointId;
  private final SimulatedScheduler scheduler;
  private final Dispatcher dispatcher;
  private final Set<Request> unansweredRequests = new LinkedHashSet<>();
  private final Map<TrafficClass, TrafficCount> trafficCounts = new EnumMap<>(TrafficClass.class);

  /** The other transports that have called this one, and have a disconnection listener. */
  private final Set<SimulatedTransport> connectedCallers = new LinkedHashSet<>();

  private final Table<Integer, TrafficClass, Long> responseNanosByRoute = HashBasedTable.create();
  private @Nullable IntConsumer disconnectionListener;
  private boolean isClosed;
  private boolean isOverloaded;

  /** A request in flight. Its {@code response} is null if the caller expects none. */
  private record Request(
      SimulatedTransport caller,
      int targetId,
      Method<?, ?> method,
      ByteString payload,
      @Nullable CompletableFuture<ByteString> response) {
    void completeResponse(ByteString responsePayload) {
      caller.countTraffic(method, 0, responsePayload.size());
      caller.responseNanosByRoute.put(
          targetId, method.trafficClass(), caller.scheduler.getNanoTime());
      caller.scheduler.runInProcess(
          () -> Objects.requireNonNull(response).complete(responsePayload));
    }

    void failResponse(ErrorCode code, String message) {
      CompletableFuture<ByteString> future = response;
      if (future != null) {
        caller.scheduler.runInProcess(
            () -> future.completeExceptionally(new FdRepairException(code, message)));
      }
    }

    void reportLoss() {
      failResponse(ErrorCode.CONNECTION_LOST, "the connection to node " + targetId + " closed");
    }
  }

  SimulatedTransport(
      SimulatedNetwork network,
      int endpointId,
      SimulatedScheduler scheduler,
      Dispatcher dispatcher) {
    this.network = network;
    this.endpointId = endpointId;
    this.scheduler = scheduler;
    this.dispatcher = dispatcher;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int nodeId, Method<Q, R> method, Q request, Duration timeout) {
    var response = new CompletableFuture<ByteString>();
    sendRequest(new Request(this, nodeId, method, request.toByteString(), response));
    return scheduler
        .withTimeout(response, timeout, method.name())
        .thenApply(payload -> Messages.parseMessage(method.responseParser(), payload));
  }

  @Override
  public <Q extends MessageLite> void send(int nodeId, Method<Q, ?> method, Q request) {
    sendRequest(new Request(this, nodeId, method, request.toByteString(), null));
  }

  @Override
  public Scheduler.Timer scheduleAction(Duration delay, Runnable action) {
    return scheduler.schedule(delay, action);
  }

  @Override
  public CompletableFuture<?> probeHost(int nodeId, Duration timeout) {
    var result = new CompletableFuture<Boolean>();
    Runnable acceptAction =
        () -> {
          if (network.findTransport(nodeId) != null) {
            network.transmitMessage(
                nodeId,
                endpointId,
                () -> scheduler.runInProcess(() -> result.complete(true)),
                () -> {});
          }
        };
    network.transmitRequest(endpointId, nodeId, acceptAction, () -> {});
    return scheduler.withTimeout(result, timeout, "the host probe");
  }

  /** Only responses count, because simulated connections have no pings. */
  @Override
  public boolean hasReceivedWithin(int nodeId, TrafficClass trafficClass, Duration period) {
    Long responseNanos = responseNanosByRoute.get(nodeId, trafficClass);
    return responseNanos != null && scheduler.getNanoTime() - responseNanos < period.toNanos();
  }

  @Override
  public boolean isOverloaded() {
    return isOverloaded;
  }

  public void setOverloaded(boolean overloaded) {
    isOverloaded = overloaded;
  }

  /** Simulated endpoints are addressed by id, so an address changes nothing. */
  @Override
  public void setAddress(int nodeId, NodeAddress address) {}

  @Override
  public void setDisconnectionListener(IntConsumer listener) {
    disconnectionListener = listener;
  }

  @Override
  public TrafficCount getTrafficCount(TrafficClass trafficClass) {
    return trafficCounts.getOrDefault(trafficClass, new TrafficCount(0, 0, 0));
  }

  /** Simulated messages need no connections. */
  @Override
  public int getConnectionCount() {
    return 0;
  }

  @Override
  public void close() {
    isClosed = true;
    unansweredRequests.forEach(request -> sendReply(request, request::reportLoss));
    unansweredRequests.clear();
    for (SimulatedTransport caller : connectedCallers) {
      network.transmitMessage(
          endpointId, caller.endpointId, () -> caller.reportDisconnection(endpointId), () -> {});
    }
    dropConnections();
  }

  /** Ends the inbound connections without a notification to their callers, as a power loss does. */
  void dropConnections() {
    connectedCallers.clear();
  }

  boolean isClosed() {
    return isClosed || scheduler.isClosed();
  }

  private void reportDisconnection(int nodeId) {
    scheduler.runInProcess(() -> Objects.requireNonNull(disconnectionListener).accept(nodeId));
  }

  private void sendRequest(Request request) {
    if (!isClosed()) {
      countTraffic(request.method(), request.payload().size(), 0);
      network.startRequest(
          request.method().name(),
          () ->
              network.transmitRequest(
                  endpointId,
                  request.targetId(),
                  () -> deliverRequest(request),
                  request::reportLoss));
    }
  }

  private void deliverRequest(Request request) {
    SimulatedTransport target = network.findTransport(request.targetId());
    if (target == null) {
      sendReply(
          request,
          () ->
              request.failResponse(
                  ErrorCode.UNAVAILABLE, "node " + request.targetId() + " is down"));
    } else {
      target.receiveRequest(request);
    }
  }

  private void receiveRequest(Request request) {
    countTraffic(request.method(), 0, request.payload().size());
    if (request.response() != null) {
      unansweredRequests.add(request);
    }
    if (request.caller().disconnectionListener != null
        && request.caller().endpointId != endpointId) {
      connectedCallers.add(request.caller());
    }
    scheduler.runInProcess(() -> dispatchRequest(request));
  }

  private void dispatchRequest(Request request) {
    Futures.onCompletion(
        dispatcher
            .dispatch(request.method().id(), Role.NODE, request.payload())
            .thenApply(MessageLite::toByteString),
        (payload, failure) -> {
          if (!unansweredRequests.remove(request)) {
            return;
          }
          if (failure == null) {
            countTraffic(request.method(), payload.size(), 0);
            sendReply(request, () -> request.completeResponse(payload));
          } else {
            sendReply(request, () -> request.failResponse(failure.getCode(), failure.getMessage()));
          }
        });
  }

  private void sendReply(Request request, Runnable deliveryAction) {
    network.transmitMessage(
        request.targetId(), request.caller().endpointId, deliveryAction, request::reportLoss);
  }

  private void countTraffic(Method<?, ?> method, int sentBytes, int receivedBytes) {
    TrafficCount count = getTrafficCount(method.trafficClass());
    trafficCounts.put(
        method.trafficClass(),
        new TrafficCount(
            count.sentBytes() + sentBytes,
            count.receivedBytes() + receivedBytes,
            count.writeCount() + Long.signum(sentBytes)));
  }
}
