package dev.fdrepair.repair.count;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.repair.count.ResolverAssignment.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ResolverAssignmentTest {
  private static final int OWNER = 0;
  private static final int WORKER_COUNT = 4;

  @Test
  void greedyChoosesTheLargestHoldersIfNoneIsOverloaded() {
    List<Group> groups =
        List.of(holdGroup(1, 90), holdGroup(2, 60), holdGroup(3, 70), holdGroup(3, 40));

    assertThat(assignResolvers(ResolverStrategy.GREEDY, groups)).containsExactly(1, 2, 3, OWNER);
    assertThat(assignResolvers(ResolverStrategy.HASH_OWNER, groups)).containsOnly(OWNER);
  }

  @Test
  void overloadedHolderKeepsTheGroupsThatSaveMost() {
    List<Group> groups = new ArrayList<>(Collections.nCopies(8_000, holdGroup(1, 60)));
    groups.addAll(Collections.nCopies(2_000, holdGroup(1, 100)));

    int[] resolvers = assignResolvers(ResolverStrategy.GREEDY, groups);

    assertThat(Arrays.copyOfRange(resolvers, 8_000, 10_000)).containsOnly(1);
    // The cap is 1.3 times the mean of 2,500 groups.
    assertThat(Arrays.stream(resolvers).filter(worker -> worker == 1).count())
        .isBetween(3_100L, 3_400L);
    assertThat(assignResolvers(ResolverStrategy.LARGEST_HOLDER, groups)).containsOnly(1);
  }

  /** Returns a group of 100 bytes, of which the owner has those that {@code holder} lacks. */
  private static Group holdGroup(int holder, long heldBytes) {
    return new Group(100, new int[] {holder, OWNER}, new long[] {heldBytes, 100 - heldBytes});
  }

  private static int[] assignResolvers(ResolverStrategy strategy, List<Group> groups) {
    var assignment = new ResolverAssignment(OWNER, WORKER_COUNT, groups);
    return assignment.assignResolvers(
        strategy, ResolverAssignment.sumDemands(WORKER_COUNT, List.of(assignment)));
  }
}
