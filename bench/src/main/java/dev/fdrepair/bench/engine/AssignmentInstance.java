package dev.fdrepair.bench.engine;

import dev.fdrepair.repair.count.ResolverAssignment;
import dev.fdrepair.repair.count.ResolverAssignment.Group;
import dev.fdrepair.repair.count.ResolverStrategy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The suspect groups of all owners. {@code owners[g]} is the hash owner of group g. */
record AssignmentInstance(int workerCount, List<Group> groups, int[] owners) {
  private static final int MAX_PIECE_COUNT = 12;
  private static final int MAX_PIECE_BYTES = 200;

  /** Where the pieces of a group are. */
  enum Placement {
    /** Each on a uniformly random worker. */
    SCATTERED,
    /** Four of five on the group's home worker, which is uniformly random. */
    CLUSTERED,
    /** Like {@link #CLUSTERED}, but worker 0 is the home of half of the groups. */
    HOT_WORKER
  }

  static AssignmentInstance drawInstance(
      RandomGenerator random, Placement placement, int workerCount, int groupCount) {
    List<Group> groups =
        Stream.generate(() -> drawGroup(random, placement, workerCount)).limit(groupCount).toList();
    return new AssignmentInstance(
        workerCount, groups, random.ints(groupCount, 0, workerCount).toArray());
  }

  /** Lets each owner assign its own groups, as in a pass. */
  int[] assignResolvers(ResolverStrategy strategy) {
    List<int[]> groupsByOwner =
        IntStream.range(0, workerCount).mapToObj(this::listOwnedGroups).toList();
    List<ResolverAssignment> assignments = new ArrayList<>();
    for (int[] owned : groupsByOwner) {
      List<Group> ownedGroups = Arrays.stream(owned).mapToObj(groups::get).toList();
      assignments.add(new ResolverAssignment(assignments.size(), workerCount, ownedGroups));
    }
    long[] demands = ResolverAssignment.sumDemands(workerCount, assignments);
    int[] resolvers = new int[groups.size()];
    for (int owner = 0; owner < workerCount; owner++) {
      int[] chosen = assignments.get(owner).assignResolvers(strategy, demands);
      for (int i = 0; i < chosen.length; i++) {
        resolvers[groupsByOwner.get(owner)[i]] = chosen[i];
      }
    }
    return resolvers;
  }

  long getShippedBytes(int groupIndex, int resolver) {
    return groups.get(groupIndex).totalBytes() - groups.get(groupIndex).getLocalBytes(resolver);
  }

  long sumShippedBytes(int[] resolvers) {
    return IntStream.range(0, resolvers.length)
        .mapToLong(i -> getShippedBytes(i, resolvers[i]))
        .sum();
  }

  long computeMaxLoad(int[] resolvers) {
    long[] loads = new long[workerCount];
    for (int i = 0; i < resolvers.length; i++) {
      loads[resolvers[i]] += groups.get(i).totalBytes();
    }
    return Arrays.stream(loads).max().orElseThrow();
  }

  double computeMeanLoad() {
    return (double) groups.stream().mapToLong(Group::totalBytes).sum() / workerCount;
  }

  private int[] listOwnedGroups(int owner) {
    return IntStream.range(0, owners.length).filter(i -> owners[i] == owner).toArray();
  }

  private static Group drawGroup(RandomGenerator random, Placement placement, int workerCount) {
    boolean isHot = placement == Placement.HOT_WORKER && random.nextBoolean();
    int home = isHot ? 0 : random.nextInt(workerCount);
    long[] bytesByWorker = new long[workerCount];
    for (int piece = random.nextInt(2, MAX_PIECE_COUNT + 1); piece > 0; piece--) {
      boolean isAtHome = placement != Placement.SCATTERED && random.nextInt(5) > 0;
      bytesByWorker[isAtHome ? home : random.nextInt(workerCount)] +=
          random.nextInt(1, MAX_PIECE_BYTES);
    }
    int[] holders =
        IntStream.range(0, workerCount).filter(worker -> bytesByWorker[worker] > 0).toArray();
    long[] heldBytes = Arrays.stream(holders).mapToLong(worker -> bytesByWorker[worker]).toArray();
    return new Group(Arrays.stream(heldBytes).sum(), holders, heldBytes);
  }
}
