package dev.fdrepair.core.exchange;

import com.google.common.collect.ObjectArrays;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one job on several workers of one process, each in a task of its own, and counts the bytes
 * and rounds that their {@link Exchange} would put on a network. An instance runs one job.
 */
public final class InMemoryCluster {
  private final Scheduler scheduler;
  private final int workerCount;
  private final Runnable roundListener;
  private final long[] receivedByteCounts;
  private final RequestServer[] servers;
  private Round round;
  private int roundCount;
  private int maxMessageBytes;
  private @Nullable Throwable firstFailure;

  public InMemoryCluster(Scheduler scheduler, int workerCount) {
    this(scheduler, workerCount, () -> {});
  }

  /** The {@code roundListener} runs before each round, and can end the job by throwing. */
  public InMemoryCluster(Scheduler scheduler, int workerCount, Runnable roundListener) {
    this.roundListener = roundListener;
    this.scheduler = scheduler;
    this.workerCount = workerCount;
    this.receivedByteCounts = new long[workerCount];
    this.round = new Round(workerCount);
    servers = new RequestServer[workerCount];
    Arrays.setAll(servers, _ -> new RequestServer(scheduler, this::recordFailure));
  }

  /**
   * Returns the result of {@code job} on each worker. If one worker fails, or returns while another
   * enters a round, the others' rounds fail and this method throws the first failure.
   */
  public <T> List<T> runJob(Function<Exchange, T> job) {
    List<CompletableFuture<T>> tasks = new ArrayList<>();
    for (int i = 0; i < workerCount; i++) {
      var exchange = new WorkerExchange(i);
      tasks.add(scheduler.startBackgroundTask("worker-" + i, () -> runWorker(job, exchange)));
    }
    var allTasks = CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
    scheduler.await(allTasks.handle((_, _) -> true));
    throwFirstFailure();
    return tasks.stream().map(CompletableFuture::join).toList();
  }

  /** Returns the payload bytes that each worker has received from the others. */
  public long[] getReceivedByteCounts() {
    return receivedByteCounts.clone();
  }

  /** Returns the most bytes that one worker has sent to one worker in a round. */
  public synchronized int getMaxMessageBytes() {
    return maxMessageBytes;
  }

  public long getTotalByteCount() {
    return Arrays.stream(receivedByteCounts).sum();
  }

  public synchronized int getRoundCount() {
    return roundCount;
  }

  private <T> T runWorker(Function<Exchange, T> job, WorkerExchange exchange) {
    try {
      return job.apply(exchange);
    } catch (RuntimeException | Error failure) {
      recordFailure(failure);
      throw failure;
    } finally {
      servers[exchange.workerIndex].close();
      failOpenRound(exchange.workerIndex);
    }
  }

  private synchronized void countBytes(int receiver, long byteCount) {
    receivedByteCounts[receiver] += byteCount;
  }

  private synchronized void countCall(int caller, int callee, byte[] request, byte[] response) {
    if (caller != callee) {
      countBytes(callee, request.length);
      countBytes(caller, response.length);
    }
  }

  private synchronized void recordFailure(Throwable failure) {
    if (firstFailure == null) {
      firstFailure = failure;
    }
  }

  private synchronized void throwFirstFailure() {
    if (firstFailure != null) {
      throw FdRepairException.from(firstFailure);
    }
  }

  private synchronized void failOpenRound(int workerIndex) {
    round.result.completeExceptionally(
        new IllegalStateException("worker " + workerIndex + " ended before round " + roundCount));
  }

  /** The last worker to arrive applies {@code finisher} to the messages of all workers. */
  private synchronized CompletableFuture<byte[][][]> enterRound(
      int workerIndex, byte[][] outgoing, UnaryOperator<byte[][][]> finisher) {
    Round entered = round;
    entered.messagesBySender[workerIndex] = outgoing;
    for (byte[] message : outgoing) {
      maxMessageBytes = Math.max(maxMessageBytes, message.length);
    }
    if (++entered.arrivalCount == workerCount) {
      roundListener.run();
      byte[][][] result = finisher.apply(entered.messagesBySender);
      round = new Round(workerCount);
      roundCount++;
      entered.result.complete(result);
    }
    return entered.result;
  }

  private static final class Round {
    final byte[][][] messagesBySender;
    final CompletableFuture<byte[][][]> result = new CompletableFuture<>();
    int arrivalCount;

    Round(int workerCount) {
      messagesBySender = new byte[workerCount][][];
    }
  }

  private final class WorkerExchange implements Exchange, PeerRequests {
    private final int workerIndex;
    private final IdleWork idleWork = new IdleWork();

    WorkerExchange(int workerIndex) {
      this.workerIndex = workerIndex;
    }

    @Override
    public int getWorkerIndex() {
      return workerIndex;
    }

    @Override
    public int getWorkerCount() {
      return workerCount;
    }

    @Override
    public byte[][] exchangeAll(byte[][] outgoing) {
      return selectIncoming(runRound(outgoing, UnaryOperator.identity()));
    }

    @Override
    public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
      return selectReduced(runReduction(new byte[0][], contribution, combiner), contribution);
    }

    @Override
    public RoundResult exchangeAndReduce(
        byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {
      byte[][][] messages = runReduction(outgoing, contribution, combiner);
      return new RoundResult(selectIncoming(messages), selectReduced(messages, contribution));
    }

    @Override
    public int getRoundCount() {
      return InMemoryCluster.this.getRoundCount();
    }

    @Override
    public void runWithIdleWork(Runnable step, BooleanSupplier work) {
      idleWork.runStep(step, work);
    }

    @Override
    public PeerRequests getRequests() {
      return this;
    }

    @Override
    public void serveRequests(UnaryOperator<byte[]> handler) {
      servers[workerIndex].setHandler(handler);
    }

    @Override
    public void stopServing() {
      servers[workerIndex].removeHandler();
    }

    @Override
    public SortedMap<Integer, byte[]> callWorkers(Map<Integer, byte[]> requestsByWorker) {
      int interval = servers[workerIndex].getInterval();
      SortedMap<Integer, CompletableFuture<byte[]>> calls = new TreeMap<>();
      requestsByWorker.forEach(
          (worker, request) -> calls.put(worker, servers[worker].submitRequest(interval, request)));
      SortedMap<Integer, byte[]> responses = new TreeMap<>();
      requestsByWorker.forEach((worker, request) -> {
        byte[] response = scheduler.await(Objects.requireNonNull(calls.get(worker)));
        countCall(workerIndex, worker, request, response);
        responses.put(worker, response);
      });
      return responses;
    }

    /** A sender's last message is its contribution. The result replaces that of worker 0. */
    private byte[][][] runReduction(
        byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {
      int lastIndex = outgoing.length;
      UnaryOperator<byte[][][]> reducer =
          messages -> {
            messages[0][lastIndex] =
                Arrays.stream(messages).map(sent -> sent[lastIndex]).reduce(combiner).orElseThrow();
            return messages;
          };
      return runRound(ObjectArrays.concat(outgoing, contribution), reducer);
    }

    private byte[][][] runRound(byte[][] outgoing, UnaryOperator<byte[][][]> finisher) {
      CompletableFuture<byte[][][]> result = enterRound(workerIndex, outgoing, finisher);
      idleWork.workUntil(result);
      byte[][][] messages = scheduler.await(result);
      servers[workerIndex].finishInterval();
      return messages;
    }

    private byte[][] selectIncoming(byte[][][] messagesBySender) {
      var incoming = new byte[workerCount][];
      for (int sender = 0; sender < workerCount; sender++) {
        incoming[sender] = messagesBySender[sender][workerIndex];
        if (sender != workerIndex) {
          countBytes(workerIndex, incoming[sender].length);
        }
      }
      return incoming;
    }

    /** Counts the two messages per worker of a reduction tree. */
    private byte[] selectReduced(byte[][][] messagesBySender, byte[] contribution) {
      byte[] result = messagesBySender[0][messagesBySender[0].length - 1];
      if (workerIndex > 0) {
        countBytes(workerIndex, (long) contribution.length + result.length);
      }
      return result;
    }
  }
}
