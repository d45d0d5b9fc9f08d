package dev.fdrepair.core.exchange;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.PeerRequests.Service;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One worker's queue of received {@link PeerRequests}. A request waits until the worker has reached
 * its interval and has a handler. Thread-safe; only the worker's task may call {@link
 * #finishInterval} and {@link #removeHandlers}, which block.
 */
public final class RequestServer {
  private final Scheduler scheduler;
  private final Consumer<FdRepairException> failureListener;
  private final List<Request> queue = new ArrayList<>();
  private final Map<Service, UnaryOperator<byte[]>> handlers = new EnumMap<>(Service.class);

  /** The end of the task of each service that has one. */
  private final Map<Service, CompletableFuture<Boolean>> taskEnds = new EnumMap<>(Service.class);

  private int interval;
  private boolean isClosed;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Request(
      int interval, Service service, byte[] message, CompletableFuture<byte[]> response) {}

  private record Call(Request request, UnaryOperator<byte[]> handler) {}

  /** {@code failureListener} receives what a handler throws, and must make the worker fail. */
  public RequestServer(Scheduler scheduler, Consumer<FdRepairException> failureListener) {
    this.failureListener = failureListener;
    this.scheduler = scheduler;
  }

  /** Returns the number of rounds that this worker has finished. */
  public synchronized int getInterval() {
    return interval;
  }

  /**
   * Yields the response. It fails with FENCED if {@code requestInterval} ends before that, and with
   * UNAVAILABLE if the worker fails.
   */
  public synchronized CompletableFuture<byte[]> submitRequest(
      int requestInterval, Service service, byte[] message) {
    var response = new CompletableFuture<byte[]>();
    if (isClosed || requestInterval < interval) {
      return CompletableFuture.failedFuture(createRefusal());
    }
    queue.add(new Request(requestInterval, service, message, response));
    startTask(service);
    return response;
  }

  public synchronized void setHandler(Service service, UnaryOperator<byte[]> handler) {
    if (!isClosed) {
      checkState(handlers.put(service, handler) == null, "%s already has a handler", service);
      startTask(service);
    }
  }

  /** Follows each round, after which only repeated requests of its interval can be left. */
  public void finishInterval() {
    removeHandlers();
    synchronized (this) {
      interval++;
    }
    failRequests(request -> request.interval < interval);
  }

  /** Also waits for the end of the handlers that are running. */
  public void removeHandlers() {
    CompletableFuture<?>[] ends;
    synchronized (this) {
      handlers.clear();
      ends = taskEnds.values().toArray(CompletableFuture<?>[]::new);
    }
    if (ends.length > 0) {
      scheduler.await(CompletableFuture.allOf(ends));
    }
  }

  /** Refuses all queued and later requests, and releases the handlers with their state. */
  public void close() {
    synchronized (this) {
      isClosed = true;
      handlers.clear();
    }
    failRequests(_ -> true);
  }

  private void failRequests(Predicate<Request> filter) {
    List<Request> requests;
    synchronized (this) {
      requests = queue.stream().filter(filter).toList();
      queue.removeIf(filter);
    }
    requests.forEach(request -> request.response.completeExceptionally(createRefusal()));
  }

  private void startTask(Service service) {
    if (!taskEnds.containsKey(service) && findRequest(service) >= 0) {
      taskEnds.put(service, new CompletableFuture<>());
      Callable<Object> task = Executors.callable(() -> answerRequests(service));
      // An answer to a lookup is short, and all callers wait for the slowest one.
      Futures.logFailure(
          "serving requests",
          service == Service.LOOKUPS
              ? scheduler.startTask("serve-requests", task)
              : scheduler.startBackgroundTask("serve-requests", task));
    }
  }

  private void answerRequests(Service service) {
    for (Call call = takeCall(service); call != null; call = takeCall(service)) {
      try {
        call.request.response.complete(call.handler.apply(call.request.message));
      } catch (RuntimeException | VirtualMachineError | AssertionError failure) {
        failureListener.accept(FdRepairException.from(failure));
        close();
        call.request.response.completeExceptionally(createRefusal());
      }
    }
  }

  /** Returns null, and ends the service's task, if no request is ready. */
  private synchronized @Nullable Call takeCall(Service service) {
    int index = findRequest(service);
    if (index < 0) {
      requireNonNull(taskEnds.remove(service)).complete(true);
      return null;
    }
    return new Call(queue.remove(index), requireNonNull(handlers.get(service)));
  }

  private int findRequest(Service service) {
    return handlers.containsKey(service)
        ? Iterables.indexOf(
            queue, request -> request.interval == interval && request.service == service)
        : -1;
  }

  private synchronized FdRepairException createRefusal() {
    return isClosed
        ? new FdRepairException(ErrorCode.UNAVAILABLE, "the worker has failed")
        : new FdRepairException(ErrorCode.FENCED, "the worker has left the request's interval");
  }
}
