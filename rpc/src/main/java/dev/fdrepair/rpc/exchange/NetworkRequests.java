package dev.fdrepair.rpc.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.core.exchange.RequestServer;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.PeerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One worker's {@link PeerRequests}. It repeats a call until it succeeds or the mailbox closes. */
final class NetworkRequests implements PeerRequests {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final Transport transport;
  private final Mailbox mailbox;
  private final RequestServer server;
  private final PayloadCodec codec;
  private final Supplier<MessageSender> senders;
  private final @Nullable WorkerPlacement placement;
  private volatile long waitNanos;

  /**
   * @param senders returns the sender of the current workers
   * @param placement null if {@code localWorker} is {@link Mailbox#HOST}, and calls other hosts
   */
  NetworkRequests(
      Scheduler scheduler,
      Transport transport,
      Mailbox mailbox,
      PayloadCodec codec,
      Supplier<MessageSender> senders,
      @Nullable WorkerPlacement placement,
      int localWorker) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.mailbox = mailbox;
    this.codec = codec;
    this.senders = senders;
    this.placement = placement;
    server = mailbox.getRequestServer(localWorker);
  }

  RequestServer getServer() {
    return server;
  }

  /** Returns the time for which the worker's task has waited for responses. */
  long getWaitNanos() {
    return waitNanos;
  }

  @Override
  public void serveRequests(Service service, UnaryOperator<byte[]> handler) {
    server.setHandler(
        service,
        request -> {
          ByteString[] encoded = {UnsafeByteOperations.unsafeWrap(request)};
          byte[] response = handler.apply(codec.decodePayloads(encoded, mailbox.getMemory())[0]);
          return encodePayloads(new byte[][] {response})[0];
        });
  }

  @Override
  public void stopServing() {
    server.removeHandlers();
  }

  @Override
  public SortedMap<Integer, byte[]> callWorkers(
      Service service, Map<Integer, byte[]> requestsByWorker) {
    mailbox.checkOpen();
    List<Integer> workers = List.copyOf(requestsByWorker.keySet());
    byte[][] requests = encodePayloads(requestsByWorker.values().toArray(byte[][]::new));
    List<CompletableFuture<ByteString>> calls = new ArrayList<>();
    for (int index = 0; index < requests.length; index++) {
      calls.add(callWorker(workers.get(index), service, requests[index]));
    }
    long startNanos = scheduler.getNanoTime();
    List<ByteString> encoded = mailbox.awaitConcurrently(Futures.collectResults(calls));
    waitNanos = getWaitNanos() + scheduler.getNanoTime() - startNanos;
    byte[][] responses =
        codec.decodePayloads(encoded.toArray(ByteString[]::new), mailbox.getMemory());
    SortedMap<Integer, byte[]> responsesByWorker = new TreeMap<>();
    for (int index = 0; index < responses.length; index++) {
      responsesByWorker.put(workers.get(index), responses[index]);
    }
    return responsesByWorker;
  }

  private CompletableFuture<ByteString> callWorker(int worker, Service service, byte[] message) {
    MessageSender sender = senders.get();
    WorkerGroup workers = sender.getWorkers();
    var response = new CompletableFuture<ByteString>();
    int host = placement == null ? worker : placement.getHost(worker);
    if (host == workers.localIndex()) {
      // A failure of the handler closes the mailbox, which the caller then reports.
      var _ =
          mailbox
              .getRequestServer(placement == null ? Mailbox.HOST : worker)
              .submitRequest(server.getInterval(), service, message)
              .thenAccept(bytes -> response.complete(UnsafeByteOperations.unsafeWrap(bytes)));
    } else {
      var request =
          PeerRequest.newBuilder()
              .setExchangeId(workers.exchangeId())
              .setInterval(server.getInterval())
              .setService(service.name())
              .setData(UnsafeByteOperations.unsafeWrap(message));
      if (placement != null) {
        request.setLogicalWorker(worker);
      }
      sendRequest(sender, host, request.build(), response);
    }
    return response;
  }

  private void sendRequest(
      MessageSender sender, int worker, PeerRequest request, CompletableFuture<ByteString> result) {
    if (mailbox.isClosed()) {
      return;
    }
    int nodeId = sender.getWorkers().nodeIds().get(worker);
    Futures.onCompletion(
        transport.call(nodeId, ExchangeService.REQUEST, request, CALL_TIMEOUT),
        (BytesValue response, @Nullable FdRepairException failure) -> {
          if (failure == null) {
            result.complete(response.getValue());
          } else if (!failure.getCode().isRetryable()) {
            result.completeExceptionally(failure);
          } else {
            if (failure.getCode() == ErrorCode.TIMEOUT) {
              // The worker may only be late. If it is unreachable, this fails the exchange.
              sender.pingWorker(worker);
            }
            scheduler.schedule(RETRY_DELAY, () -> sendRequest(sender, worker, request, result));
          }
        });
  }

  private byte[][] encodePayloads(byte[][] payloads) {
    byte[][] encoded = new byte[payloads.length][];
    codec.encodePayloads(payloads, (payload, index) -> encoded[index] = payload);
    return encoded;
  }
}
