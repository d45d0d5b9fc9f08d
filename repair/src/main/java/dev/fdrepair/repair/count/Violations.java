package dev.fdrepair.repair.count;

import java.util.Arrays;
import java.util.List;

/**
 * The result of {@link GroupCounter#findViolations} on one worker.
 *
 * @param groupCountsByRule the number of violating groups in the whole table for each rule index,
 *     identical on all workers; 0 for a rule whose dependent was not requested
 * @param selectedRowCount an upper bound of the sum of the selected rows of all groups in the whole
 *     table. It is identical on all workers, but may depend on the placement.
 * @param localGroups the violating groups with selected rows on this worker, ordered by determinant
 *     and first row
 */
public record Violations(
    long[] groupCountsByRule, long selectedRowCount, List<GroupRows> localGroups) {
  /** Returns the sum of {@link #groupCountsByRule}. */
  public long countGroups() {
    return Arrays.stream(groupCountsByRule).sum();
  }

  /** Whether the whole table satisfies the rules of the requested columns. */
  public boolean isTableConsistent() {
    return countGroups() == 0;
  }
}
