package dev.fdrepair.testkit.fault;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import java.time.Duration;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Delays each fault until the table is in one of the phases that the fewest faults have hit. */
final class PhaseSelector {
  private static final Duration MAX_DELAY = Duration.ofSeconds(3);
  private static final String NO_PASS = "no pass";

  private final FdRepairClient client;
  private final String tableName;
  private final Map<String, Integer> faultCountsByPhase = new TreeMap<>();

  PhaseSelector(FdRepairClient client, String tableName) {
    this.client = client;
    this.tableName = tableName;
  }

  /** Returns the phase that the controller reported last. */
  String awaitPhase() {
    long startNanos = System.nanoTime();
    String phase;
    do {
      phase = readPhase();
    } while (faultCountsByPhase.computeIfAbsent(phase, _ -> 0)
            > Collections.min(faultCountsByPhase.values())
        && System.nanoTime() - startNanos < MAX_DELAY.toNanos());
    faultCountsByPhase.merge(phase, 1, Integer::sum);
    return phase;
  }

  private String readPhase() {
    return client.getPassClient().listPasses(tableName).getPassesList().stream()
        .filter(pass -> pass.getState() == Pass.State.RUNNING)
        .map(pass -> pass.getKind().name().toLowerCase(Locale.ROOT) + ": " + pass.getPhase())
        .findFirst()
        .orElse(NO_PASS);
  }
}
