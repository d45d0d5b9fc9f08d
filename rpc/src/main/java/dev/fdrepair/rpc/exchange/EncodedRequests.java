package dev.fdrepair.rpc.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.core.exchange.RequestServer;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.core.exchange.RoundTrace.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** {@link PeerRequests} whose messages pass through a {@link PayloadCodec}. */
abstract class EncodedRequests implements PeerRequests {
  static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final Mailbox mailbox;
  private final PayloadCodec codec;
  private final RoundTrace trace;
  private final RequestServer server;

  @GuardedBy("this")
  private long waitNanos;

  @GuardedBy("this")
  private OptionalLong waitStartNanos = OptionalLong.empty();

  EncodedRequests(Scheduler scheduler, Mailbox mailbox, PayloadCodec codec, RoundTrace trace) {
    this.scheduler = scheduler;
    this.mailbox = mailbox;
    this.codec = codec;
    this.trace = trace;
    server = mailbox.getRequestServer();
  }

  /** Yields the encoded response to each encoded request. It stays incomplete after a failure. */
  abstract List<CompletableFuture<ByteString>> startCalls(List<Integer> workers, byte[][] messages);

  RequestServer getServer() {
    return server;
  }

  /** Returns the time for which the worker's task has waited for responses. */
  synchronized long getWaitNanos() {
    return waitNanos + (isWaiting() ? scheduler.getNanoTime() - waitStartNanos.getAsLong() : 0);
  }

  synchronized boolean isWaiting() {
    return waitStartNanos.isPresent();
  }

  private synchronized void setWaiting(boolean isWaiting) {
    waitNanos = getWaitNanos();
    waitStartNanos = isWaiting ? OptionalLong.of(scheduler.getNanoTime()) : OptionalLong.empty();
  }

  @Override
  public void stopServing() {
    server.removeHandler();
  }

  @Override
  public SortedMap<Integer, byte[]> callWorkers(Map<Integer, byte[]> requestsByWorker) {
    mailbox.checkOpen();
    List<Integer> workers = List.copyOf(requestsByWorker.keySet());
    byte[][] requests = encodePayloads(requestsByWorker.values().toArray(byte[][]::new));
    List<CompletableFuture<ByteString>> calls = startCalls(workers, requests);
    long startNanos = scheduler.getNanoTime();
    setWaiting(true);
    List<ByteString> encoded = mailbox.awaitConcurrently(Futures.collectResults(calls));
    long elapsedNanos = scheduler.getNanoTime() - startNanos;
    setWaiting(false);
    trace.addCount(Counter.LOOKUP_WAIT, elapsedNanos);
    trace.addCount(Counter.CALLS, calls.size());
    byte[][] responses =
        codec.decodePayloads(encoded.toArray(ByteString[]::new), mailbox.getMemory());
    SortedMap<Integer, byte[]> responsesByWorker = new TreeMap<>();
    for (int index = 0; index < responses.length; index++) {
      responsesByWorker.put(workers.get(index), responses[index]);
    }
    return responsesByWorker;
  }

  byte[] decodePayload(ByteString encoded) {
    return codec.decodePayloads(new ByteString[] {encoded}, mailbox.getMemory())[0];
  }

  byte[] encodePayload(byte[] payload) {
    return encodePayloads(new byte[][] {payload})[0];
  }

  private byte[][] encodePayloads(byte[][] payloads) {
    byte[][] encoded = new byte[payloads.length][];
    codec.encodePayloads(payloads, (payload, index) -> encoded[index] = payload);
    return encoded;
  }
}
