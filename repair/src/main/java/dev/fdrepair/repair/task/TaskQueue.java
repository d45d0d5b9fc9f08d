package dev.fdrepair.repair.task;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One worker's tasks of one phase, which are numbered from 0. The worker runs them from the front,
 * and idle workers <em>steal</em> them from the back. Each task runs exactly once, however often a
 * request is repeated. A thief asks only a few fixed workers, so nobody schedules the whole job.
 *
 * <p>A request to steal has the thief's index, the number of its request and the bytes that it has
 * room for. The response is a list of task numbers with their inputs. Results travel as such a list
 * too. The pass task owns an instance.
 */
public final class TaskQueue {
  /** A worker with fewer tasks finishes them about as soon as a thief would. */
  public static final int MIN_REMAINING_TASK_COUNT = 3;

  /** Shipping tasks, and waiting for their lookups, takes about so long. */
  private static final Duration MIN_REMAINING_TIME = Duration.ofMillis(250);

  private static final int MAX_STOLEN_TASK_COUNT = 8;

  /** The tasks of a response divide its bytes equally, and each gets at least these. */
  private static final long EXPECTED_TASK_BYTES = 3 << 20;

  /** The tasks' inputs are at most half as large, and so fit into one message. */
  private static final long MAX_STOLEN_BYTES = 96 << 20;

  private static final int MAX_QUEUED_RESULT_BYTES = 4 << 20;

  /** The tasks of one worker. Any thread may call these methods. */
  public interface Tasks {
    void runTask(int task);

    /** Returns nothing if the task would take over {@code maxBytes} on another worker. */
    Optional<Input> encodeInput(int task, long maxBytes);

    /** Receives the result of a stolen task, at least once. */
    void addResult(int task, ByteSlice result);
  }

  /**
   * Everything that another worker needs to run a task.
   *
   * @param byteCount the heap that the task takes there; at least twice the size of the message
   */
  public record Input(long byteCount, ByteSlice message) {}

  /** A task of the worker {@code victim}. */
  public record StolenTask(int victim, int task, Input input) {}

  private record Response(int requestNumber, ByteSlice message) {}

  private final Exchange exchange;
  private final Scheduler scheduler;
  private final Tasks tasks;
  private final int taskCount;
  private final long startNanos;

  /** Also about the number of thieves of each worker. */
  private final int victimCount;

  // The state as a victim. Only the handler uses the responses.
  private final Map<Integer, Response> lastResponsesByThief = new HashMap<>();
  private int servedRoundCount = -1;

  @GuardedBy("this")
  private int firstTask;

  @GuardedBy("this")
  private int taskLimit;

  /** Encoding takes less time than running, so this worker's own tasks wait for it. */
  private volatile CompletableFuture<?> encoding = CompletableFuture.allOf();

  // The state as a thief.
  private final List<Integer> victims = new ArrayList<>();
  private final SortedMap<Integer, MessageWriter> resultsByVictim = new TreeMap<>();
  private int requestCount;

  /**
   * Every worker creates its queue in the same interval, and offers its tasks from then on.
   *
   * @param finishedTaskCount the tasks that this worker has run before
   * @param finishedTaskNanos the time that those have taken
   * @param maxVictimCount the workers on other nodes that each worker asks; equal on all workers
   */
  public TaskQueue(
      Exchange exchange,
      Scheduler scheduler,
      int finishedTaskCount,
      long finishedTaskNanos,
      int taskCount,
      int maxVictimCount,
      Tasks tasks) {
    this.exchange = exchange;
    this.scheduler = scheduler;
    this.tasks = tasks;
    this.taskCount = taskCount;
    startNanos = scheduler.getNanoTime() - finishedTaskNanos;
    firstTask = finishedTaskCount;
    taskLimit = taskCount;
    int workerCount = exchange.getWorkerCount();
    victimCount = Math.min(maxVictimCount, workerCount - 1);
    // A replay needs the log of each theft, and one between two workers of a node has one copy.
    List<Integer> others = listOtherWorkers(exchange::mayShareNodeWith);
    if (others.isEmpty()) {
      others = listOtherWorkers(exchange::sharesNodeWith);
    }
    // Nodes with adjacent indexes often share a host, and so are slow together.
    int count = Math.min(victimCount, others.size());
    for (int index = 0; index < count; index++) {
      victims.add(others.get(index * others.size() / count));
    }
    serveRequests();
  }

  private List<Integer> listOtherWorkers(IntPredicate isExcluded) {
    int workerCount = exchange.getWorkerCount();
    return IntStream.range(1, workerCount)
        .map(distance -> (exchange.getWorkerIndex() + distance) % workerCount)
        .filter(isExcluded.negate())
        .boxed()
        .toList();
  }

  /** Runs, on all cores, each task that no thief takes first. */
  public void runOwnTasks() {
    scheduler.runInParallel(
        countRemainingTasks(),
        _ -> {
          if (!encoding.isDone()) {
            scheduler.await(encoding);
          }
          takeFirstTask()
              .ifPresent(task -> {
                scheduler.yieldTask();
                tasks.runTask(task);
              });
        });
  }

  /**
   * Returns tasks of other workers that take at most {@code maxBytes} together. It returns none
   * once there is nothing to steal, or if this worker is so slow that it has given tasks away. It
   * follows {@link #runOwnTasks}, and no round may have followed the creation of the queue.
   */
  public List<StolenTask> stealTasks(long maxBytes) {
    if (hasGivenTasks()) {
      return List.of();
    }
    var request = new MessageWriter();
    request.writeBoolean(true);
    request.writeVarint(exchange.getWorkerIndex());
    request.writeVarint(++requestCount);
    request.writeVarint(Math.clamp(maxBytes, 0, MAX_STOLEN_BYTES) / Math.max(1, victimCount));
    List<StolenTask> stolenTasks = new ArrayList<>();
    callWorkers(Maps.toMap(victims, _ -> request.toByteArray()))
        .forEach((victim, response) -> {
          if (response.length == 0) {
            victims.remove(/* element */ victim);
          }
          for (var reader = new MessageReader(response); reader.hasRemaining(); ) {
            stolenTasks.add(
                new StolenTask(
                    victim, reader.readInt(), new Input(reader.readVarint(), reader.readSlice())));
          }
        });
    return stolenTasks;
  }

  /** Queues the result of a task for {@link #prepareRound}. */
  public void addResult(StolenTask task, byte[] result) {
    MessageWriter writer = resultsByVictim.computeIfAbsent(task.victim, _ -> new MessageWriter());
    if (writer.getSize() == 0) {
      writer.writeBoolean(false);
    }
    writer.writeVarint(task.task);
    writer.writeByteString(result);
    if (writer.getSize() > MAX_QUEUED_RESULT_BYTES) {
      prepareRound();
    }
  }

  /**
   * Returns the queued results to their workers, and accepts those of others. Every worker calls it
   * before each round of the phase, so each has all of its results after the last one.
   */
  public void prepareRound() {
    serveRequests();
    var _ = callWorkers(Maps.transformValues(resultsByVictim, MessageWriter::toByteArray));
    resultsByVictim.clear();
  }

  private Map<Integer, byte[]> callWorkers(Map<Integer, byte[]> requests) {
    return requests.isEmpty()
        ? Map.of()
        : exchange.getRequests().callWorkers(PeerRequests.Service.TASKS, requests);
  }

  private void serveRequests() {
    if (servedRoundCount != exchange.getRoundCount()) {
      servedRoundCount = exchange.getRoundCount();
      exchange
          .getRequests()
          .serveRequests(
              PeerRequests.Service.TASKS,
              request -> answerRequest(request, this::takeLastTasks),
              (request, response) -> answerRequest(request, _ -> retakeTasks(response)));
    }
  }

  /** {@code taskSelector} takes tasks of at most the given bytes, and returns their inputs. */
  private byte[] answerRequest(
      byte[] request, LongFunction<SortedMap<Integer, Input>> taskSelector) {
    var reader = new MessageReader(request);
    if (!reader.readBoolean()) {
      while (reader.hasRemaining()) {
        tasks.addResult(reader.readInt(), reader.readSlice());
      }
      return ByteArrays.EMPTY_ARRAY;
    }
    int thief = reader.readInt();
    int requestNumber = reader.readInt();
    // Nobody awaits the response to an earlier request than the last.
    Response response = lastResponsesByThief.get(thief);
    if (response == null || response.requestNumber < requestNumber) {
      long maxBytes = reader.readVarint();
      response =
          new Response(requestNumber, ByteSlice.of(giveTasks(() -> taskSelector.apply(maxBytes))));
      lastResponsesByThief.put(thief, response);
    }
    return response.message.array();
  }

  private byte[] giveTasks(Supplier<SortedMap<Integer, Input>> taskSelector) {
    var end = new CompletableFuture<Boolean>();
    encoding = end;
    try {
      var writer = new MessageWriter();
      taskSelector
          .get()
          .forEach((task, input) -> {
            writer.writeVarint(task);
            writer.writeVarint(input.byteCount);
            writer.writeByteString(input.message);
          });
      return writer.toByteArray();
    } finally {
      end.complete(true);
    }
  }

  private synchronized int countRemainingTasks() {
    return taskLimit - firstTask;
  }

  private synchronized OptionalInt takeFirstTask() {
    return firstTask < taskLimit ? OptionalInt.of(firstTask++) : OptionalInt.empty();
  }

  /** Takes the tasks that a lost run of this worker has given away in {@code response}. */
  private SortedMap<Integer, Input> retakeTasks(byte[] response) {
    SortedMap<Integer, Long> bytesByTask = new TreeMap<>();
    for (var reader = new MessageReader(response); reader.hasRemaining(); ) {
      bytesByTask.put(reader.readInt(), reader.readVarint());
      var _ = reader.readSlice();
    }
    Iterator<Optional<Input>> inputs =
        scheduler
            .mapInParallel(
                List.copyOf(bytesByTask.entrySet()),
                task -> tasks.encodeInput(task.getKey(), task.getValue()))
            .iterator();
    SortedMap<Integer, Input> inputsByTask = new TreeMap<>();
    synchronized (this) {
      for (int task : bytesByTask.keySet()) {
        inputs.next().ifPresent(input -> inputsByTask.put(task, input));
        taskLimit = Math.min(taskLimit, task);
      }
    }
    return inputsByTask;
  }

  /** The result is final once the own tasks have run, and so equal in a replay. */
  private synchronized boolean hasGivenTasks() {
    return taskLimit < taskCount;
  }

  /** Whether this worker lags an idle one by more than the workers of equal nodes usually do. */
  private synchronized boolean isBehind() {
    int remainingCount = countRemainingTasks();
    long nanosPerTask = (scheduler.getNanoTime() - startNanos) / Math.max(1, firstTask);
    return hasGivenTasks()
        || 2 * remainingCount >= taskCount
        || remainingCount * nanosPerTask >= MIN_REMAINING_TIME.toNanos();
  }

  /** Returns an equal share for each thief and this worker, from the last task backwards. */
  private synchronized List<Integer> listOfferedTasks(long maxBytes) {
    int remainingCount = countRemainingTasks();
    if (remainingCount < MIN_REMAINING_TASK_COUNT || !isBehind()) {
      return List.of();
    }
    int maxCount = Math.clamp(maxBytes / EXPECTED_TASK_BYTES, 1, MAX_STOLEN_TASK_COUNT);
    int lastTask = taskLimit - 1;
    return IntStream.range(0, Math.clamp(remainingCount / (victimCount + 1), 1, maxCount))
        .mapToObj(index -> lastTask - index)
        .toList();
  }

  /**
   * Takes the offered tasks that fit in {@code maxBytes}. Only its encoding shows a task's size,
   * because the storage's bounds on the lengths of cells are a hundred times too high.
   */
  private SortedMap<Integer, Input> takeLastTasks(long maxBytes) {
    List<Integer> offeredTasks = listOfferedTasks(maxBytes);
    List<Optional<Input>> inputs =
        scheduler.mapInParallel(
            offeredTasks, task -> tasks.encodeInput(task, maxBytes / offeredTasks.size()));
    SortedMap<Integer, Input> inputsByTask = new TreeMap<>();
    synchronized (this) {
      for (Optional<Input> input : inputs) {
        if (input.isEmpty() || taskLimit == firstTask) {
          break;
        }
        inputsByTask.put(--taskLimit, input.get());
      }
    }
    return inputsByTask;
  }
}
