package dev.fdrepair.repair.count;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Chooses a resolver for each suspect group of one owner. Choosing the cheapest resolvers under a
 * load cap is a generalized assignment problem, which is NP-hard. The owners do not coordinate:
 * each may fill an equal share of every worker's cap.
 */
public final class ResolverAssignment {
  /** A worker's load cap, as a multiple of the mean load. */
  public static final double LOAD_CAP_FACTOR = 1.3;

  private final int owner;
  private final int workerCount;

  /**
   * The traffic of one group.
   *
   * @param totalBytes the load that the group puts on its resolver
   * @param localBytes for each of {@code workers}, the part of {@code totalBytes} that is not
   *     shipped if that worker is the resolver; 0 for any other worker
   */
  public record Group(long totalBytes, int[] workers, long[] localBytes) {
    public long getLocalBytes(int worker) {
      for (int i = 0; i < workers.length; i++) {
        if (workers[i] == worker) {
          return localBytes[i];
        }
      }
      return 0;
    }
  }

  public ResolverAssignment(int owner, int workerCount) {
    this.owner = owner;
    this.workerCount = workerCount;
  }

  /** Returns the resolver of each of this owner's {@code groups}. */
  public int[] assignResolvers(ResolverStrategy strategy, List<Group> groups) {
    return switch (strategy) {
      case HASH_OWNER -> groups.stream().mapToInt(_ -> owner).toArray();
      case LARGEST_HOLDER ->
          groups.stream().mapToInt(group -> findLargestHolder(group, _ -> true)).toArray();
      case GREEDY -> assignUnderLoadCap(groups);
    };
  }

  /** A share may be smaller than any group, so a worker's last group may exceed it. */
  private int[] assignUnderLoadCap(List<Group> groups) {
    long ownedBytes = groups.stream().mapToLong(Group::totalBytes).sum();
    long capShare = (long) Math.ceil(LOAD_CAP_FACTOR * (double) ownedBytes / workerCount);
    long[] loads = new long[workerCount];
    int[] resolvers = new int[groups.size()];
    for (int groupIndex : sortBySavingPerLoad(groups)) {
      Group group = groups.get(groupIndex);
      int resolver = findLargestHolder(group, worker -> loads[worker] < capShare);
      loads[resolver] += group.totalBytes();
      resolvers[groupIndex] = resolver;
    }
    return resolvers;
  }

  private int[] sortBySavingPerLoad(List<Group> groups) {
    double[] savings = groups.stream().mapToDouble(this::computeSavingPerLoad).toArray();
    int[] order = new int[savings.length];
    Arrays.setAll(order, groupIndex -> groupIndex);
    IntArrays.stableSort(order, (left, right) -> Double.compare(savings[right], savings[left]));
    return order;
  }

  private double computeSavingPerLoad(Group group) {
    long largestLocalBytes = group.getLocalBytes(findLargestHolder(group, _ -> true));
    return (double) (largestLocalBytes - group.getLocalBytes(owner)) / (double) group.totalBytes();
  }

  /** Returns the owner, unless an eligible worker would ship fewer bytes. */
  private int findLargestHolder(Group group, IntPredicate isEligible) {
    int largestHolder = owner;
    long largestLocalBytes = group.getLocalBytes(owner);
    for (int i = 0; i < group.workers().length; i++) {
      if (group.localBytes()[i] > largestLocalBytes && isEligible.test(group.workers()[i])) {
        largestHolder = group.workers()[i];
        largestLocalBytes = group.localBytes()[i];
      }
    }
    return largestHolder;
  }
}
