package dev.fdrepair.core.exchange;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One worker's queue of received {@link PeerRequests}. A request waits until the worker has reached
 * its interval and has a handler. Thread-safe; only the worker's task may call {@link
 * #finishInterval} and {@link #removeHandler}, which block.
 */
public final class RequestServer {
  private final Scheduler scheduler;
  private final Consumer<FdRepairException> failureListener;
  private final List<Request> queue = new ArrayList<>();
  private @Nullable UnaryOperator<byte[]> handler;

  /** The end of the task that answers requests, while there is one. */
  private @Nullable CompletableFuture<Boolean> taskEnd;

  private int interval;
  private boolean isClosed;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Request(int interval, byte[] message, CompletableFuture<byte[]> response) {}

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
   * UNAVAILABLE if the worker fails. A repeated request joins the one that is still queued, so that
   * a late worker neither holds nor answers it several times.
   */
  public synchronized CompletableFuture<byte[]> submitRequest(int requestInterval, byte[] message) {
    var response = new CompletableFuture<byte[]>();
    if (isClosed || requestInterval < interval) {
      return CompletableFuture.failedFuture(createRefusal());
    }
    for (Request queued : queue) {
      if (queued.interval == requestInterval && Arrays.equals(queued.message, message)) {
        return queued.response.copy();
      }
    }
    queue.add(new Request(requestInterval, message, response));
    startTask();
    return response.copy();
  }

  public synchronized void setHandler(UnaryOperator<byte[]> newHandler) {
    if (!isClosed) {
      checkState(handler == null, "interval %s already has a handler", interval);
      handler = newHandler;
      startTask();
    }
  }

  /** Follows each round, after which only repeated requests of its interval can be left. */
  public void finishInterval() {
    removeHandler();
    synchronized (this) {
      interval++;
    }
    failRequests(request -> request.interval < interval);
  }

  /** Also waits for the end of the handler, if it is running. */
  public void removeHandler() {
    CompletableFuture<Boolean> end;
    synchronized (this) {
      handler = null;
      end = taskEnd;
    }
    if (end != null) {
      scheduler.await(end);
    }
  }

  /** Refuses all queued and later requests, and releases the handler with its state. */
  public void close() {
    synchronized (this) {
      isClosed = true;
      handler = null;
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

  /** An answer is short, and all callers wait for the slowest one, so it has normal priority. */
  private void startTask() {
    if (taskEnd == null && findRequest() >= 0) {
      taskEnd = new CompletableFuture<>();
      Futures.logFailure(
          "serving requests",
          scheduler.startTask("serve-requests", Executors.callable(this::answerRequests)));
    }
  }

  private void answerRequests() {
    for (Call call = takeCall(); call != null; call = takeCall()) {
      try {
        call.request.response.complete(call.handler.apply(call.request.message));
      } catch (RuntimeException | VirtualMachineError | AssertionError failure) {
        failureListener.accept(FdRepairException.from(failure));
        close();
        call.request.response.completeExceptionally(createRefusal());
      }
    }
  }

  /** Returns null, and ends the task, if no request is ready. */
  private synchronized @Nullable Call takeCall() {
    int index = findRequest();
    if (index < 0) {
      CompletableFuture<Boolean> end = requireNonNull(taskEnd);
      taskEnd = null;
      end.complete(true);
      return null;
    }
    return new Call(queue.remove(index), requireNonNull(handler));
  }

  private int findRequest() {
    return handler != null ? Iterables.indexOf(queue, request -> request.interval == interval) : -1;
  }

  private synchronized FdRepairException createRefusal() {
    return isClosed
        ? new FdRepairException(ErrorCode.UNAVAILABLE, "the worker has failed")
        : new FdRepairException(ErrorCode.FENCED, "the worker has left the request's interval");
  }
}
