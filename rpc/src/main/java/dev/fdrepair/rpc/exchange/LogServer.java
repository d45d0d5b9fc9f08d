package dev.fdrepair.rpc.exchange;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.proto.LogChunk;
import dev.fdrepair.rpc.proto.LogExcerpt;
import dev.fdrepair.rpc.proto.LogRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Gives a {@link Replay} on any node what this host has logged for its worker. Thread-safe. */
final class LogServer {
  private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(1);

  /** A request can be held for an epoch, and then for its senders. */
  static final Duration MAX_TOTAL_HOLD_TIME = MAX_HOLD_TIME.multipliedBy(2);

  private static final int CHUNK_BYTES = 2 << 20;

  private final HostContext host;
  private final WorkerInstances instances;

  /** The excerpts whose last chunk has not been requested. */
  private final Map<Integer, ByteString> excerptsById = new ConcurrentHashMap<>();

  private final AtomicInteger lastExcerptId = new AtomicInteger();

  LogServer(HostContext host, WorkerInstances instances) {
    this.host = host;
    this.instances = instances;
  }

  CompletableFuture<LogChunk> readLog(LogRequest request) {
    if (request.getOffset() > 0) {
      return CompletableFuture.completedFuture(
          takeChunk(request.getExcerptId(), request.getOffset()));
    }
    return holdUntil(awaitEpoch(request.getEpoch()))
        .thenCompose(_ -> {
          // Until then, an earlier instance of the worker can add calls to the log.
          if (host.state().getAssignment().epoch() < request.getEpoch()
              || host.state().getMembership().isLost(request.getNode())) {
            throw new FdRepairException(ErrorCode.UNAVAILABLE, "the node is in another epoch");
          }
          return host.log().getRunningAnswers();
        })
        .thenCompose(_ -> holdUntil(awaitSenders(request)))
        .thenCompose(_ -> host.scheduler().startTask("read-log", () -> encodeExcerpt(request)));
  }

  private CompletableFuture<?> awaitEpoch(int epoch) {
    CompletableFuture<?> change = host.state().getNextAssignment();
    return host.state().getAssignment().epoch() < epoch ? change : CompletableFuture.allOf();
  }

  /** A sender may itself be replaying. */
  private CompletableFuture<?> awaitSenders(LogRequest request) {
    return CompletableFuture.allOf(
        listSenders(request).stream()
            .filter(_ -> request.getWaitsForFirstRound())
            .map(sender -> sender.awaitLoggedRound(request.getFirstRound()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> holdUntil(CompletableFuture<?> condition) {
    return condition.isDone()
        ? condition
        : host.scheduler().withTimeout(condition, MAX_HOLD_TIME, "the hold").handle((_, _) -> true);
  }

  private List<LogicalExchange> listSenders(LogRequest request) {
    return instances.listPrimaries().stream()
        .filter(sender -> sender.getWorkerIndex() != request.getWorker())
        .toList();
  }

  private LogChunk encodeExcerpt(LogRequest request) {
    if (host.log().isDropped()) {
      return LogChunk.newBuilder().setIsDropped(true).build();
    }
    LogExcerpt.Builder excerpt =
        LogExcerpt.newBuilder()
            .addAllCalls(
                host.log()
                    .listCalls(
                        request.getWorker(),
                        Range.closedOpen(request.getFirstInterval(), request.getEndInterval())));
    for (int round = request.getFirstResult(); round < request.getEndRound(); round++) {
      host.log().findResult(round).ifPresent(excerpt::addResults);
    }
    List<LogicalExchange> senders = listSenders(request);
    senders.forEach(sender -> excerpt.addSenders(readRounds(sender, request, senders.size())));
    int id = lastExcerptId.incrementAndGet();
    host.codec()
        .encodePayloads(
            new byte[][] {excerpt.build().toByteArray()},
            (bytes, _) -> excerptsById.put(id, UnsafeByteOperations.unsafeWrap(bytes)));
    return takeChunk(id, 0);
  }

  private static LogExcerpt.Sender readRounds(
      LogicalExchange sender, LogRequest request, int senderCount) {
    LogExcerpt.Sender.Builder rounds =
        LogExcerpt.Sender.newBuilder().setWorker(sender.getWorkerIndex());
    long freeBytes = request.getMaxPayloadBytes() / senderCount;
    for (LoggedRound round :
        sender.listLoggedRounds(request.getFirstRound(), request.getEndRound())) {
      byte[] payload = round.readPayload(request.getWorker());
      rounds.addPayloads(UnsafeByteOperations.unsafeWrap(payload)).addDigests(round.getDigest());
      freeBytes -= payload.length;
      if (freeBytes < 0) {
        break;
      }
    }
    return rounds.build();
  }

  private LogChunk takeChunk(int id, int offset) {
    ByteString excerpt = excerptsById.get(id);
    if (excerpt == null) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "excerpt " + id + " has been read");
    }
    int end = Math.min(excerpt.size(), offset + CHUNK_BYTES);
    if (end == excerpt.size()) {
      excerptsById.remove(id);
    }
    return LogChunk.newBuilder()
        .setExcerptId(id)
        .setData(excerpt.substring(offset, end))
        .setHasMore(end < excerpt.size())
        .build();
  }
}
