package dev.fdrepair.testkit.read;

import com.google.common.collect.Lists;
import com.google.common.collect.TreeMultiset;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.history.PromiseViolation;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the read workload sent and received. The last read is a scan after all other requests.
 *
 * @param violationCounts the results of verify
 */
public record ReadHistory(
    List<Write> writes,
    List<Read> reads,
    List<Increment> increments,
    List<ColumnAddition> columnAdditions,
    List<Long> violationCounts) {
  /** Gives all rows of {@code team} a unique token. */
  record Write(String team, String token, Interval interval, Outcome outcome) {}

  /** One row of a read. {@code addedCells} are those after the first columns that are not NULL. */
  record TeamRow(String team, String token, List<String> addedCells) {}

  /**
   * A successful read.
   *
   * @param teams those whose rows it has asked for
   * @param columnCount 0 unless it has asked for all columns that the table then had
   */
  record Read(
      String description,
      Interval interval,
      List<String> teams,
      List<TeamRow> rows,
      int columnCount) {}

  /** {@code returnedValue} is 0 unless the increment was acknowledged. */
  record Increment(Outcome outcome, long returnedValue) {}

  /** An acknowledged addition of one column. */
  record ColumnAddition(Interval interval) {}

  public Set<String> listReadKinds() {
    return reads.stream().map(Read::description).collect(Collectors.toSet());
  }

  /** Returns the first few broken promises. */
  public List<PromiseViolation> findViolations() {
    return new ReadChecker(this).findViolations();
  }

  @Override
  public String toString() {
    return "writes: %s; reads: %s; increments: %d; added columns: %d; runs of verify: %d"
        .formatted(
            TreeMultiset.create(Lists.transform(writes, Write::outcome)),
            TreeMultiset.create(Lists.transform(reads, Read::description)),
            increments.size(),
            columnAdditions.size(),
            violationCounts.size());
  }
}
