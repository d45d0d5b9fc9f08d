package dev.fdrepair.bench.engine;

import dev.fdrepair.repair.count.ResolverAssignment.Group;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** The fewest bytes that any assignment can ship while no worker's load exceeds a cap. */
final class AssignmentBounds {
  private static final int PRICE_STEP_COUNT = 200;
  private static final double INITIAL_PRICE_STEP = 0.2;
  private static final double PRICE_STEP_DECAY = 0.96;

  private final AssignmentInstance instance;
  private final long loadCap;
  private final long[] loads;

  /** At index g, the bytes of the groups from g on if there were no cap. */
  private final long[] uncappedSuffixBytes;

  AssignmentBounds(AssignmentInstance instance, long loadCap) {
    this.instance = instance;
    this.loadCap = loadCap;
    loads = new long[instance.workerCount()];
    uncappedSuffixBytes = new long[instance.groups().size() + 1];
    for (int i = instance.groups().size() - 1; i >= 0; i--) {
      Group group = instance.groups().get(i);
      long fewestBytes = group.totalBytes() - Arrays.stream(group.localBytes()).max().orElse(0);
      uncappedSuffixBytes[i] = uncappedSuffixBytes[i + 1] + fewestBytes;
    }
  }

  /** Finds the optimum by branch and bound, given the bytes of some assignment within the cap. */
  long findOptimum(long feasibleBytes) {
    return searchAssignments(0, 0, feasibleBytes);
  }

  /**
   * Returns a Lagrangian lower bound. For any non-negative price per unit of each worker's load,
   * the cheapest uncapped assignment, less the price of the full caps, is one. The prices follow
   * the sign of the subgradient.
   */
  long computeLowerBound() {
    double[] prices = new double[instance.workerCount()];
    double bestBound = 0;
    double priceStep = INITIAL_PRICE_STEP;
    for (int step = 0; step < PRICE_STEP_COUNT; step++) {
      bestBound = Math.max(bestBound, assignAtPrices(prices));
      for (int worker = 0; worker < prices.length; worker++) {
        prices[worker] =
            Math.max(0, prices[worker] + priceStep * Long.signum(loads[worker] - loadCap));
      }
      priceStep *= PRICE_STEP_DECAY;
    }
    return (long) bestBound;
  }

  private long searchAssignments(int groupIndex, long shippedBytes, long bestBytes) {
    if (shippedBytes + uncappedSuffixBytes[groupIndex] >= bestBytes) {
      return bestBytes;
    }
    if (groupIndex == instance.groups().size()) {
      return shippedBytes;
    }
    long best = bestBytes;
    long load = instance.groups().get(groupIndex).totalBytes();
    for (int worker = 0; worker < loads.length; worker++) {
      if (loads[worker] + load <= loadCap) {
        loads[worker] += load;
        long bytes = shippedBytes + instance.getShippedBytes(groupIndex, worker);
        best = searchAssignments(groupIndex + 1, bytes, best);
        loads[worker] -= load;
      }
    }
    return best;
  }

  /** Sets {@code loads} and returns the bound for these prices. */
  private double assignAtPrices(double[] prices) {
    Arrays.fill(loads, 0);
    int cheapestWorker =
        IntStream.range(0, prices.length)
            .boxed()
            .min(Comparator.comparingDouble(worker -> prices[worker]))
            .orElseThrow();
    double cost = -(double) loadCap * Arrays.stream(prices).sum();
    for (int i = 0; i < instance.groups().size(); i++) {
      int resolver = cheapestWorker;
      for (int holder : instance.groups().get(i).workers()) {
        if (getPricedBytes(i, holder, prices) < getPricedBytes(i, resolver, prices)) {
          resolver = holder;
        }
      }
      loads[resolver] += instance.groups().get(i).totalBytes();
      cost += getPricedBytes(i, resolver, prices);
    }
    return cost;
  }

  private double getPricedBytes(int groupIndex, int resolver, double[] prices) {
    double load = (double) instance.groups().get(groupIndex).totalBytes();
    return (double) instance.getShippedBytes(groupIndex, resolver) + prices[resolver] * load;
  }
}
