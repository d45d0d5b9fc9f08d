package dev.fdrepair.testkit.scenario;

import java.util.List;
import java.util.SortedMap;

/**
 * The outcome of one seed.
 *
 * @param failures the broken promises, and any failure to recover, exception or logged error
 * @param faults a description of each injected fault
 * @param counts how often each fault and each kind of event occurred
 */
public record ScenarioResult(
    long seed,
    long traceHash,
    List<String> failures,
    List<String> faults,
    SortedMap<String, Long> counts) {
  @Override
  public String toString() {
    return "seed %d (trace %016x) %s%n  faults: %s"
        .formatted(
            seed,
            traceHash,
            failures.isEmpty() ? "passed" : "FAILED: " + String.join("\n  ", failures),
            faults);
  }
}
