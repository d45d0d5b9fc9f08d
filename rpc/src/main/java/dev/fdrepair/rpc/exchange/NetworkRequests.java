package dev.fdrepair.rpc.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.RequestServer;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.rpc.RetryTimeouts;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.PeerRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One node's requests. It repeats a call until it succeeds or the mailbox closes. */
final class NetworkRequests extends EncodedRequests {
  private final Scheduler scheduler;
  private final Transport transport;
  private final Mailbox mailbox;
  private final MessageSender sender;

  NetworkRequests(
      Scheduler scheduler,
      Transport transport,
      Mailbox mailbox,
      PayloadCodec codec,
      RoundTrace trace,
      MessageSender sender) {
    super(scheduler, mailbox, codec, trace);
    this.scheduler = scheduler;
    this.transport = transport;
    this.mailbox = mailbox;
    this.sender = sender;
  }

  @Override
  public void serveRequests(UnaryOperator<byte[]> handler) {
    getServer()
        .setHandler(request ->
            encodePayload(handler.apply(decodePayload(UnsafeByteOperations.unsafeWrap(request)))));
  }

  @Override
  List<CompletableFuture<ByteString>> startCalls(List<Integer> workers, byte[][] messages) {
    return IntStream.range(0, messages.length)
        .mapToObj(index -> callWorker(workers.get(index), messages[index]))
        .toList();
  }

  private CompletableFuture<ByteString> callWorker(int worker, byte[] message) {
    RequestServer server = getServer();
    WorkerGroup workers = sender.getWorkers();
    var response = new CompletableFuture<ByteString>();
    if (worker == workers.localIndex()) {
      // A failure of the handler closes the mailbox, which the caller then reports.
      var _ =
          server
              .submitRequest(server.getInterval(), message)
              .thenAccept(bytes -> response.complete(UnsafeByteOperations.unsafeWrap(bytes)));
    } else {
      var request =
          PeerRequest.newBuilder()
              .setExchangeId(workers.exchangeId())
              .setInterval(server.getInterval())
              .setData(UnsafeByteOperations.unsafeWrap(message));
      sendRequest(worker, request.build(), response, scheduler.getNanoTime());
    }
    return response;
  }

  private void sendRequest(
      int worker, PeerRequest request, CompletableFuture<ByteString> result, long startNanos) {
    if (mailbox.isClosed()) {
      return;
    }
    int nodeId = sender.getWorkers().nodeIds().get(worker);
    Duration timeout = RetryTimeouts.computeTimeout(scheduler.getNanoTime() - startNanos);
    Futures.onCompletion(
        transport.call(nodeId, ExchangeService.REQUEST, request, timeout),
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
            scheduler.schedule(RETRY_DELAY, () -> sendRequest(worker, request, result, startNanos));
          }
        });
  }
}
