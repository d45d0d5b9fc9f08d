package dev.fdrepair.testkit.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Judges a {@link History} against every {@link Promise}. */
public final class HistoryChecker {
  private static final int MAX_VIOLATIONS_PER_PROMISE = 3;

  private HistoryChecker() {}

  /** Returns the first few violations of each promise, or none if the history keeps them all. */
  public static List<PromiseViolation> findViolations(History history) {
    List<PromiseViolation> violations = new ArrayList<>();
    Map<String, String> resolvedCities = new HashMap<>();
    for (OperationRecord.CommittedPass pass : history.getCommittedPasses()) {
      PassChecker.checkLogEqualsDifference(pass).ifPresent(violations::add);
      resolvedCities.putAll(pass.resolvedCities());
      if (!pass.resolvedCities().isEmpty()) {
        PassChecker.checkResolutionsHold(pass, pass.resolvedCities()).ifPresent(violations::add);
      } else if (!pass.isUndo()) {
        PassChecker.checkRuleHolds(pass).ifPresent(violations::add);
        PassChecker.checkResolutionsHold(pass, resolvedCities).ifPresent(violations::add);
      }
    }
    violations.addAll(new VersionChecker(history).findViolations());
    violations.addAll(new RowChecker(history).findViolations());
    return Stream.of(Promise.values())
        .flatMap(promise ->
            violations.stream()
                .filter(violation -> violation.promise() == promise)
                .limit(MAX_VIOLATIONS_PER_PROMISE))
        .toList();
  }
}
