package dev.fdrepair.testkit.history;

import dev.fdrepair.testkit.history.OperationRecord.CommittedPass;
import dev.fdrepair.testkit.history.OperationRecord.LogLine;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Checks one pass's snapshots against its log and against the rule. */
final class PassChecker {
  private PassChecker() {}

  static Optional<PromiseViolation> checkLogEqualsDifference(CommittedPass pass) {
    for (int row = 0; row < pass.before().size(); row++) {
      RowState before = pass.before().get(row);
      RowState after = pass.after().get(row);
      LogLine line = pass.log().get(row);
      if (line == null ? !before.equals(after) : !describesChange(line, before, after)) {
        return Optional.of(
            new PromiseViolation(
                Promise.P1_WRITES_ARE_SAVED,
                "pass %d changed row %d from %s to %s, but logged %s"
                    .formatted(pass.number(), row, before, after, line)));
      }
    }
    return Optional.empty();
  }

  private static boolean describesChange(LogLine line, RowState before, RowState after) {
    return line.column().equals(HistoryTable.CITY)
        && before.isPresent()
        && !before.equals(after)
        && Objects.equals(before.city(), line.oldValue())
        && before.withCity(line.newValue()).equals(after);
  }

  static Optional<PromiseViolation> checkRuleHolds(CommittedPass pass) {
    Map<String, RowState> firstRowsByZip = new HashMap<>();
    for (RowState row : pass.after()) {
      RowState firstRow = row.zip() == null ? null : firstRowsByZip.putIfAbsent(row.zip(), row);
      if (firstRow != null && !Objects.equals(firstRow.city(), row.city())) {
        return Optional.of(
            new PromiseViolation(
                Promise.P3_RULES_HOLD,
                "the repaired snapshot of pass %d has both %s and %s"
                    .formatted(pass.number(), firstRow, row)));
      }
    }
    return Optional.empty();
  }

  static Optional<PromiseViolation> checkResolutionsHold(
      CommittedPass pass, Map<String, String> citiesByZip) {
    return pass.after().stream()
        .filter(row ->
            row.zip() != null
                && citiesByZip.containsKey(row.zip())
                && !Objects.equals(row.city(), citiesByZip.get(row.zip())))
        .findFirst()
        .map(row ->
            new PromiseViolation(
                Promise.P3_RULES_HOLD,
                "the repaired snapshot of pass %d has %s, but the resolved cities are %s"
                    .formatted(pass.number(), row, citiesByZip)));
  }
}
