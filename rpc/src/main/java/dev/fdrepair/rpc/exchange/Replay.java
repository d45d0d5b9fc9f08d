package dev.fdrepair.rpc.exchange;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.exchange.Exchange.RoundResult;
import dev.fdrepair.rpc.FanOut;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.RetryTimeouts;
import dev.fdrepair.rpc.proto.LogChunk;
import dev.fdrepair.rpc.proto.LogExcerpt;
import dev.fdrepair.rpc.proto.LogRequest;
import dev.fdrepair.rpc.proto.LoggedResult;
import dev.fdrepair.rpc.proto.WorkerCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Fetches from the hosts' logs what a logical worker has received, for an instance that has started
 * after the job. No other worker takes part, and one sweep over the hosts covers many rounds.
 *
 * <p>The other workers' state rests on what the earlier instance has sent. So in each round, the
 * digests of all workers must have their original sum. The instance's task owns this object.
 */
final class Replay {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final HostContext host;
  private final Mailbox mailbox;
  private final int worker;

  /** For each sender, the first round whose payload has not been fetched. */
  private final int[] endRounds;

  private final Map<Integer, FetchedRound> roundsByNumber = new HashMap<>();

  /** Both ends of a call have logged it, and this removes the duplicate. */
  private final SetMultimap<Integer, WorkerCall> callsByInterval =
      MultimapBuilder.hashKeys().linkedHashSetValues().build();

  /** The first interval whose calls have not been fetched. */
  private int endInterval;

  private static final class FetchedRound {
    final byte[][] payloads;
    long digestSum;

    FetchedRound(int workerCount) {
      payloads = new byte[workerCount][];
    }
  }

  /** {@code mailbox} is that of the instance. */
  Replay(HostContext host, Mailbox mailbox, int worker) {
    this.host = host;
    this.mailbox = mailbox;
    this.worker = worker;
    endRounds = new int[host.plan().getWorkerCount()];
    endRounds[worker] = Integer.MAX_VALUE;
  }

  /** Returns a retryable failure. A new attempt depends on nothing that a worker has sent. */
  static FdRepairException createMismatch(String difference) {
    return new FdRepairException(
        ErrorCode.UNAVAILABLE, "a replay differs from its logs: " + difference);
  }

  /**
   * Returns the result of a completed round. It blocks for at most one fetch, and returns nothing
   * if that has not sufficed.
   */
  Optional<RoundResult> fetchResult(int round, byte[][] outgoing, long digest, boolean isPrimary) {
    WorkerAssignment assignment = host.state().getAssignment();
    List<Integer> nodes = listMissingNodes(assignment, round);
    if (!nodes.isEmpty()) {
      // A fetch from nearly all nodes may as well bring the calls.
      boolean isSweep = 2 * nodes.size() > assignment.liveNodes().size();
      fetchExcerpts(assignment, isSweep ? assignment.liveNodes() : nodes, round, true, isPrimary);
      if (!listMissingNodes(assignment, round).isEmpty()) {
        return Optional.empty();
      }
    }
    FetchedRound fetched = getFetchedRound(round);
    roundsByNumber.remove(round);
    LoggedResult result = host.log().findResult(round).orElseThrow(HostLog::createDroppedFailure);
    if (fetched.digestSum + digest != result.getTotalDigest()) {
      throw createMismatch("a worker sends other bytes in round " + round);
    }
    byte[][] incoming = outgoing.length == 0 ? outgoing : fetched.payloads;
    if (outgoing.length > 0) {
      incoming[worker] = outgoing[worker];
    }
    return Optional.of(new RoundResult(incoming, result.getReduced().toByteArray()));
  }

  /**
   * Returns the calls to and from the worker in {@code interval}, or nothing like {@link
   * #fetchResult}. Only a primary may ask for an interval that has not ended.
   */
  Optional<Set<WorkerCall>> fetchCalls(int interval, boolean isPrimary) {
    if (interval >= endInterval) {
      WorkerAssignment assignment = host.state().getAssignment();
      fetchExcerpts(assignment, assignment.liveNodes(), interval, false, isPrimary);
    }
    return interval < endInterval
        ? Optional.of(callsByInterval.removeAll(interval))
        : Optional.empty();
  }

  private List<Integer> listMissingNodes(WorkerAssignment assignment, int round) {
    IntStream senderNodes =
        IntStream.range(0, endRounds.length)
            .filter(sender -> endRounds[sender] <= round)
            .map(assignment::getNode);
    IntStream resultNodes =
        host.log().getResultCount() <= round
            ? IntStream.of(assignment.resultNode())
            : IntStream.empty();
    return IntStream.concat(senderNodes, resultNodes).distinct().boxed().toList();
  }

  /** Fetches the rounds from {@code round} on. A new assignment interrupts it. */
  private void fetchExcerpts(
      WorkerAssignment assignment,
      List<Integer> nodes,
      int round,
      boolean waitsForRound,
      boolean isPrimary) {
    CompletableFuture<?> change = host.state().getNextAssignment();
    if (host.state().getAssignment().epoch() != assignment.epoch()) {
      return;
    }
    int endRound = host.state().getNextRound();
    int newEndInterval =
        nodes.size() < assignment.liveNodes().size()
            ? endInterval
            : Math.max(endInterval, isPrimary ? Integer.MAX_VALUE : endRound);
    LogRequest template =
        LogRequest.newBuilder()
            .setExchangeId(host.exchangeId())
            .setEpoch(assignment.epoch())
            .setNode(host.localNode())
            .setWorker(worker)
            .setEndRound(endRound)
            .setFirstResult(endRound)
            .setFirstInterval(endInterval)
            .setEndInterval(newEndInterval)
            .setMaxPayloadBytes(host.plan().logLimits().maxHeapBytes() / 2 / nodes.size())
            .build();
    Map<Integer, Integer> firstRoundsByNode = new HashMap<>();
    for (int sender = 0; sender < endRounds.length; sender++) {
      firstRoundsByNode.merge(assignment.getNode(sender), endRounds[sender], Math::min);
    }
    List<LogRequest> requests = new ArrayList<>();
    List<CompletableFuture<ByteString>> responses = new ArrayList<>();
    for (int node : nodes) {
      int firstRound = Math.max(round, firstRoundsByNode.getOrDefault(node, endRound));
      LogRequest.Builder request =
          template.toBuilder()
              .setFirstRound(firstRound)
              .setWaitsForFirstRound(waitsForRound && firstRound == round);
      if (node == assignment.resultNode()) {
        request.setFirstResult(host.log().getResultCount());
      }
      requests.add(request.build());
      responses.add(new CompletableFuture<>());
    }
    FanOut.startCalls(
        nodes.size(),
        index -> {
          long startNanos = host.scheduler().getNanoTime();
          retryRequest(
              nodes.get(index), requests.get(index), responses.get(index), change, startNanos);
          return responses.get(index);
        });
    CompletableFuture<List<ByteString>> excerpts = Futures.collectResults(responses);
    mailbox.awaitConcurrently(CompletableFuture.anyOf(excerpts, change));
    if (excerpts.state() == Future.State.SUCCESS) {
      byte[][] decoded =
          host.codec()
              .decodePayloads(excerpts.resultNow().toArray(ByteString[]::new), mailbox.getMemory());
      for (int index = 0; index < decoded.length; index++) {
        addExcerpt(requests.get(index), decoded[index]);
      }
      endInterval = newEndInterval;
    }
  }

  private void addExcerpt(LogRequest request, byte[] bytes) {
    LogExcerpt excerpt =
        Messages.parseMessage(LogExcerpt.parser(), UnsafeByteOperations.unsafeWrap(bytes));
    for (int index = 0; index < excerpt.getResultsCount(); index++) {
      host.log().addResult(request.getFirstResult() + index, excerpt.getResults(index));
    }
    for (WorkerCall call : excerpt.getCallsList()) {
      // A worker that is replayed later needs the call too, and its other end may be lost by then.
      if (callsByInterval.put(call.getInterval(), call)) {
        host.log().addCall(call);
      }
    }
    for (LogExcerpt.Sender sender : excerpt.getSendersList()) {
      for (int index = 0; index < sender.getPayloadsCount(); index++) {
        int round = request.getFirstRound() + index;
        if (round == endRounds[sender.getWorker()]) {
          FetchedRound fetched = getFetchedRound(round);
          fetched.payloads[sender.getWorker()] = sender.getPayloads(index).toByteArray();
          fetched.digestSum += sender.getDigests(index);
          endRounds[sender.getWorker()]++;
        }
      }
    }
  }

  /** Forgets {@code round}, which the instance has completed, perhaps as a part of its host. */
  void skipRound(int round) {
    roundsByNumber.remove(round);
    Arrays.setAll(endRounds, sender -> Math.max(endRounds[sender], round + 1));
  }

  private FetchedRound getFetchedRound(int round) {
    return roundsByNumber.computeIfAbsent(round, _ -> new FetchedRound(endRounds.length));
  }

  private void retryRequest(
      int node,
      LogRequest request,
      CompletableFuture<ByteString> result,
      CompletableFuture<?> change,
      long startNanos) {
    if (change.isDone() || mailbox.isClosed()) {
      return;
    }
    Duration timeout =
        RetryTimeouts.computeTimeout(host.scheduler().getNanoTime() - startNanos)
            .plus(LogServer.MAX_TOTAL_HOLD_TIME);
    Futures.onCompletion(
        readChunks(node, request, timeout),
        (chunk, failure) -> {
          if (failure == null && chunk.getIsDropped()) {
            result.completeExceptionally(HostLog.createDroppedFailure());
          } else if (failure == null) {
            result.complete(chunk.getData());
          } else if (failure.getCode().isRetryable()
              && host.scheduler().getNanoTime() - startNanos
                  < ChunkSender.DELIVERY_TIMEOUT.toNanos()) {
            host.scheduler()
                .schedule(
                    RETRY_DELAY, () -> retryRequest(node, request, result, change, startNanos));
          } else {
            result.completeExceptionally(
                new FdRepairException(
                    ErrorCode.UNAVAILABLE,
                    "cannot read the log of node " + node + ": " + failure.getMessage(),
                    failure));
          }
        });
  }

  /** Yields a chunk that has all data from the offset of {@code request} on. */
  private CompletableFuture<LogChunk> readChunks(int node, LogRequest request, Duration timeout) {
    return host.transport()
        .call(node, ExchangeService.READ_LOG, request, timeout)
        .thenCompose(chunk -> {
          if (!chunk.getHasMore()) {
            return CompletableFuture.completedFuture(chunk);
          }
          LogRequest.Builder next =
              request.toBuilder()
                  .setExcerptId(chunk.getExcerptId())
                  .setOffset(request.getOffset() + chunk.getData().size());
          return readChunks(node, next.build(), timeout)
              .thenApply(
                  rest -> rest.toBuilder().setData(chunk.getData().concat(rest.getData())).build());
        });
  }
}
