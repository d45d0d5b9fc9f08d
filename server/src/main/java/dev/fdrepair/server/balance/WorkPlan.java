package dev.fdrepair.server.balance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The weight of each worker, and its share of each shard. It is a pure function of the reports.
 *
 * <p>The rows are divided into tasks of equal size. A worker above its capacity passes one task at
 * a time along a chain of common shards to a worker below its capacity. A moved row may have to be
 * read from the disk, so the chain prefers workers that have received few tasks.
 */
final class WorkPlan {
  private static final int TASKS_PER_SHARD = 32;

  /** Rows move only from a worker that would take this much longer than with a perfect division. */
  private static final double TOLERATED_IMBALANCE = 1.08;

  private static final double CAPACITY_GROWTH = 1.03;

  /**
   * An overestimated worker delays all others, and an underestimated one costs almost nothing.
   * Speeds are therefore capped, by both of these factors.
   */
  private static final double MAX_SPEED_OVER_MEDIAN = 1.25;

  private static final double MAX_SPEED_OVER_UPPER_QUARTILE = 0.95;

  /** The weights are equal unless the slowest worker would then take this much longer. */
  private static final double MIN_WEIGHTING_GAIN = 1.15;

  private final double[] weights;
  private final int[] taskCounts;
  private final int[] receivedTaskCounts;
  private final Map<Integer, Shard> shardsByNumber = new TreeMap<>();
  private final ListMultimap<Integer, Shard> shardsByWorker = ArrayListMultimap.create();

  /** The tasks that a worker of weight 1 may have. */
  private double capacity;

  private static final class Shard {
    final long rowCount;

    /** The workers that can read the shard. The first one is the primary. */
    final List<Integer> workers = new ArrayList<>();

    /** Has a worker once for each of its tasks. */
    final Multiset<Integer> tasks = HashMultiset.create();

    Shard(long rowCount, int assignedWorker) {
      this.rowCount = rowCount;
      workers.add(assignedWorker);
    }
  }

  /** One link of a chain, in which a worker receives a task of {@code shard}. */
  private record Move(int sourceWorker, Shard shard, int targetWorker, int chainCost) {}

  /** {@code speeds} are the positive {@link RelativeSpeeds} of the workers of {@code reports}. */
  WorkPlan(List<WorkerReport> reports, double[] speeds) {
    weights = new double[reports.size()];
    taskCounts = new int[reports.size()];
    receivedTaskCounts = new int[reports.size()];
    indexShards(reports);
    createTasks();
    weighWorkers(speeds);
    capacity = TOLERATED_IMBALANCE * Arrays.stream(taskCounts).sum() / Arrays.stream(weights).sum();
    for (int worker = 0; worker < weights.length; worker++) {
      while (taskCounts[worker] > capacity * weights[worker]) {
        if (!moveTask(worker)) {
          capacity *= CAPACITY_GROWTH;
        }
      }
    }
  }

  /** Returns the workers that stay in the job, in ascending order. */
  List<Integer> listRemainingWorkers() {
    return IntStream.range(0, weights.length)
        .filter(worker -> weights[worker] > 0)
        .boxed()
        .toList();
  }

  /** Returns at most 1, and 0 if {@code worker} leaves the job. */
  double getWeight(int worker) {
    return weights[worker];
  }

  /**
   * Returns the mean of the worker's shares of the rows and of the keys. Equal shares of all
   * workers are 1.
   */
  double computeLoad(int worker) {
    double rowShare = (double) taskCounts[worker] / Arrays.stream(taskCounts).sum();
    double keyShare = weights[worker] / Arrays.stream(weights).sum();
    return weights.length * (rowShare + keyShare) / 2;
  }

  /** Returns the primary of {@code shard}, and then its possible secondaries. */
  List<Integer> getWorkers(int shard) {
    return getShard(shard).workers;
  }

  double getRowShare(int shard, int worker) {
    Multiset<Integer> tasks = getShard(shard).tasks;
    return (double) tasks.count(worker) / tasks.size();
  }

  /**
   * The two secondaries of a shard start at opposite ends of its segments, so that each reads the
   * same ones in every pass.
   */
  boolean startsAtEnd(int shard, int worker) {
    return getWorkers(shard).getLast() == worker;
  }

  /** Whether {@code worker} receives rows from another one, or owns more keys than the mean. */
  boolean hasIncreasedShare(int worker) {
    return receivedTaskCounts[worker] > 0
        || weights[worker] * weights.length > Arrays.stream(weights).sum();
  }

  boolean hasSecondaries() {
    return shardsByNumber.keySet().stream()
        .anyMatch(shard -> getRowShare(shard, getWorkers(shard).getFirst()) < 1);
  }

  private Shard getShard(int number) {
    return requireNonNull(shardsByNumber.get(number));
  }

  private void indexShards(List<WorkerReport> reports) {
    for (int worker = 0; worker < reports.size(); worker++) {
      for (Map.Entry<Integer, Long> shard : reports.get(worker).rowCountsByShard().entrySet()) {
        shardsByNumber.put(shard.getKey(), new Shard(shard.getValue(), worker));
      }
    }
    for (int worker = 0; worker < reports.size(); worker++) {
      // A worker stores its decisions in the patch of one of its own shards.
      if (!reports.get(worker).rowCountsByShard().isEmpty()) {
        for (int shard : reports.get(worker).otherShards()) {
          getShard(shard).workers.add(worker);
        }
      }
    }
    shardsByNumber
        .values()
        .forEach(shard -> shard.workers.forEach(worker -> shardsByWorker.put(worker, shard)));
  }

  private void weighWorkers(double[] speeds) {
    double maxSpeed =
        Math.min(
            MAX_SPEED_OVER_MEDIAN * Quantiles.median().compute(speeds),
            MAX_SPEED_OVER_UPPER_QUARTILE * Quantiles.quartiles().index(3).compute(speeds));
    for (int worker = 0; worker < weights.length; worker++) {
      weights[worker] = Math.min(1, speeds[worker] / maxSpeed);
      if (speeds[worker] < RelativeSpeeds.MIN_WORKER_SPEED) {
        removeIfReplaceable(worker);
      }
    }
    DoubleSummaryStatistics remaining =
        Arrays.stream(weights).filter(weight -> weight > 0).summaryStatistics();
    if (remaining.getAverage() < MIN_WEIGHTING_GAIN * remaining.getMin()) {
      Arrays.setAll(weights, worker -> Math.signum(weights[worker]));
    }
  }

  private void removeIfReplaceable(int worker) {
    if (shardsByWorker.get(worker).stream().allMatch(shard -> shard.workers.size() > 1)) {
      shardsByWorker.get(worker).forEach(shard -> shard.workers.remove(Integer.valueOf(worker)));
      weights[worker] = 0;
    }
  }

  private void createTasks() {
    double meanRowCount =
        shardsByNumber.values().stream().mapToLong(shard -> shard.rowCount).average().orElse(0);
    for (Shard shard : shardsByNumber.values()) {
      int taskCount =
          (int)
              Math.max(
                  1,
                  Math.round(
                      (double) shard.rowCount * TASKS_PER_SHARD / Math.max(1, meanRowCount)));
      shard.tasks.add(shard.workers.getFirst(), taskCount);
      taskCounts[shard.workers.getFirst()] += taskCount;
    }
  }

  /**
   * Runs Dijkstra's algorithm, and returns false if no chain ends at a worker with spare capacity.
   */
  private boolean moveTask(int overloadedWorker) {
    Map<Integer, Move> movesByTarget = new HashMap<>();
    Queue<Move> queue =
        new PriorityQueue<>(
            Comparator.comparingInt(Move::chainCost).thenComparingInt(Move::targetWorker));
    // A link's cost depends only on its target, so the first chain to a worker is the cheapest.
    Consumer<Move> enqueueMove =
        move -> {
          if (move.targetWorker() != overloadedWorker
              && movesByTarget.putIfAbsent(move.targetWorker(), move) == null) {
            queue.add(move);
          }
        };
    visitMoves(overloadedWorker, 0, enqueueMove);
    for (Move move = queue.poll(); move != null; move = queue.poll()) {
      int target = move.targetWorker();
      if (taskCounts[target] + 1 <= capacity * weights[target]) {
        applyMoves(movesByTarget, target);
        return true;
      }
      visitMoves(target, move.chainCost(), enqueueMove);
    }
    return false;
  }

  private void visitMoves(int source, int chainCost, Consumer<Move> visitor) {
    for (Shard shard : shardsByWorker.get(source)) {
      if (shard.tasks.contains(source)) {
        for (int target : shard.workers) {
          visitor.accept(
              new Move(source, shard, target, chainCost + 1 + receivedTaskCounts[target]));
        }
      }
    }
  }

  private void applyMoves(Map<Integer, Move> movesByTarget, int lastTarget) {
    int target = lastTarget;
    for (Move move = movesByTarget.get(target); move != null; move = movesByTarget.get(target)) {
      move.shard().tasks.add(target);
      move.shard().tasks.remove(move.sourceWorker());
      taskCounts[target]++;
      receivedTaskCounts[target]++;
      taskCounts[move.sourceWorker()]--;
      target = move.sourceWorker();
    }
  }
}
