package dev.fdrepair.testkit.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.read.ReadHistory.ColumnAddition;
import dev.fdrepair.testkit.read.ReadHistory.Increment;
import dev.fdrepair.testkit.read.ReadHistory.Read;
import dev.fdrepair.testkit.read.ReadHistory.TeamRow;
import dev.fdrepair.testkit.read.ReadHistory.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test plants one anomaly in a valid history. */
class ReadCheckerTest {
  private static final String TEAM = TeamTable.FIXED_TEAMS.getFirst();

  private final List<Write> writes =
      List.of(
          new Write(TEAM, "old", new Interval(0, 1), Outcome.APPLIED),
          new Write(TEAM, "current", new Interval(2, 3), Outcome.APPLIED),
          new Write(TEAM, "refused", new Interval(4, 5), Outcome.REFUSED),
          new Write(TEAM, "concurrent", new Interval(6, 9), Outcome.APPLIED));
  private final List<Increment> increments =
      new ArrayList<>(List.of(new Increment(Outcome.APPLIED, 1)));
  private List<TeamRow> rows = createRows("current");
  private int columnCount = TeamTable.COLUMNS.size() + 1;
  private long violationCount;
  private int counterValue = 1;

  @Test
  void acceptsEitherSideOfAConcurrentWrite() {
    assertThat(createHistory().findViolations()).isEmpty();
    rows = createRows("concurrent");
    assertThat(createHistory().findViolations()).isEmpty();
  }

  @Test
  void findsADividedWrite() {
    rows.set(0, new TeamRow(TEAM, "concurrent", List.of()));
    assertViolation("[concurrent, current]");
  }

  @Test
  void findsAnOmittedRow() {
    rows.removeLast();
    assertViolation("saw 4 rows");
  }

  @Test
  void findsAStaleRead() {
    rows = createRows("old");
    assertViolation("but not");
  }

  @Test
  void findsAWriteThatAppliedAfterItsError() {
    rows = createRows("refused");
    assertViolation("uncommitted");
  }

  @Test
  void findsAMissingColumn() {
    columnCount--;
    assertViolation("4 of 5 columns");
  }

  @Test
  void findsAnUnwrittenCell() {
    rows.set(0, new TeamRow(TEAM, "current", List.of("bytes")));
    assertViolation("unwritten cells");
  }

  @Test
  void findsAViolationThatVerifyReported() {
    violationCount = 1;
    assertViolation("verify reported");
  }

  @Test
  void findsAnIncrementThatAppliedTwice() {
    counterValue = 2;
    assertViolation("the counter is 2");
  }

  @Test
  void findsALostIncrement() {
    increments.add(new Increment(Outcome.APPLIED, 1));
    assertViolation("the counter is 1");
  }

  private static List<TeamRow> createRows(String token) {
    return new ArrayList<>(
        Collections.nCopies(TeamTable.MEMBER_COUNT + 1, new TeamRow(TEAM, token, List.of())));
  }

  private ReadHistory createHistory() {
    var counter = new TeamRow(TeamTable.COUNTER_TEAM, Integer.toString(counterValue), List.of());
    return new ReadHistory(
        writes,
        List.of(
            new Read("read", new Interval(7, 8), List.of(TEAM), rows, columnCount),
            new Read("final scan", new Interval(10, 11), List.of(), List.of(counter), 0)),
        increments,
        List.of(new ColumnAddition(new Interval(0, 1))),
        List.of(violationCount));
  }

  private void assertViolation(String expectedText) {
    assertThat(createHistory().findViolations()).singleElement().asString().contains(expectedText);
  }
}
