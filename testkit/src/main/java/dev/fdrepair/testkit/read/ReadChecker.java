package dev.fdrepair.testkit.read;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.history.Promise;
import dev.fdrepair.testkit.history.PromiseViolation;
import dev.fdrepair.testkit.read.ReadHistory.Increment;
import dev.fdrepair.testkit.read.ReadHistory.Read;
import dev.fdrepair.testkit.read.ReadHistory.TeamRow;
import dev.fdrepair.testkit.read.ReadHistory.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Checks a {@link ReadHistory}. */
final class ReadChecker {
  private static final int MAX_VIOLATION_COUNT = 5;

  private final ReadHistory history;
  private final Map<List<String>, Write> writesByTeamAndToken;
  private final ListMultimap<String, Write> writesByTeam;
  private final List<PromiseViolation> violations = new ArrayList<>();

  ReadChecker(ReadHistory history) {
    this.history = history;
    writesByTeamAndToken =
        Maps.uniqueIndex(history.writes(), write -> List.of(write.team(), write.token()));
    writesByTeam = Multimaps.index(history.writes(), Write::team);
  }

  List<PromiseViolation> findViolations() {
    for (Read read : history.reads()) {
      ListMultimap<String, TeamRow> rowsByTeam = Multimaps.index(read.rows(), TeamRow::team);
      read.teams().forEach(team -> checkTeam(read, team, rowsByTeam.get(team)));
      checkColumns(read);
    }
    if (history.violationCounts().stream().anyMatch(count -> count != 0)) {
      addViolation(Promise.WRITES_ARE_ATOMIC, "verify reported " + history.violationCounts());
    }
    checkIncrements();
    return violations.stream().limit(MAX_VIOLATION_COUNT).toList();
  }

  private void checkTeam(Read read, String team, List<TeamRow> rows) {
    List<String> tokens = rows.stream().map(TeamRow::token).distinct().toList();
    if (tokens.size() != 1
        || (TeamTable.FIXED_TEAMS.contains(team) && rows.size() != TeamTable.MEMBER_COUNT + 1)) {
      addViolation(
          Promise.WRITES_ARE_ATOMIC,
          "%s saw %d rows of %s with the tokens %s"
              .formatted(describeRead(read), rows.size(), team, tokens));
      return;
    }
    Write write = writesByTeamAndToken.get(List.of(team, tokens.getFirst()));
    if (write == null
        || write.outcome() == Outcome.REFUSED
        || write.interval().startNanos() > read.interval().endNanos()) {
      addViolation(
          Promise.P1_WRITES_ARE_SAVED,
          "%s saw the uncommitted token %s of %s".formatted(describeRead(read), tokens, team));
    } else if (write.outcome() == Outcome.APPLIED) {
      writesByTeam.get(team).stream()
          .filter(later ->
              later.outcome() == Outcome.APPLIED
                  && write.interval().endNanos() < later.interval().startNanos()
                  && later.interval().endNanos() < read.interval().startNanos())
          .findFirst()
          .ifPresent(later ->
              addViolation(
                  Promise.P1_WRITES_ARE_SAVED,
                  "%s saw %s, but not %s".formatted(describeRead(read), write, later)));
    }
  }

  /** No request writes an added column. */
  private void checkColumns(Read read) {
    long expectedCount =
        TeamTable.COLUMNS.size()
            + history.columnAdditions().stream()
                .filter(addition -> addition.interval().endNanos() < read.interval().startNanos())
                .count();
    if (read.columnCount() != 0 && read.columnCount() < expectedCount) {
      addViolation(
          Promise.P2_COMMITS_ARE_ATOMIC,
          "%s had %d of %d columns"
              .formatted(describeRead(read), read.columnCount(), expectedCount));
    }
    read.rows().stream()
        .filter(row -> !row.addedCells().isEmpty())
        .findFirst()
        .ifPresent(row ->
            addViolation(
                Promise.P1_WRITES_ARE_SAVED,
                "%s saw unwritten cells in %s".formatted(describeRead(read), row)));
  }

  private void checkIncrements() {
    List<Long> values =
        history.increments().stream()
            .filter(increment -> increment.outcome() == Outcome.APPLIED)
            .map(Increment::returnedValue)
            .toList();
    long unknownCount =
        history.increments().stream()
            .filter(increment -> increment.outcome() == Outcome.UNKNOWN)
            .count();
    long finalValue =
        history.reads().getLast().rows().stream()
            .filter(row -> row.team().equals(TeamTable.COUNTER_TEAM))
            .mapToLong(row -> Long.parseLong(row.token()))
            .sum();
    if (finalValue < values.size()
        || finalValue > values.size() + unknownCount
        || values.stream().filter(value -> value <= finalValue).distinct().count()
            < values.size()) {
      addViolation(
          Promise.P1_WRITES_ARE_SAVED,
          "the counter is %d after %d increments with an unknown outcome, and others that returned %s"
              .formatted(finalValue, unknownCount, values));
    }
  }

  private static String describeRead(Read read) {
    return "the " + read.description() + " at " + read.interval();
  }

  private void addViolation(Promise promise, String description) {
    violations.add(new PromiseViolation(promise, description));
  }
}
