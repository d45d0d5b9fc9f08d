package dev.fdrepair.testkit.fault;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.testkit.history.HistoryWorkload;
import java.time.Duration;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Delays each fault until a load runs, or until a pass is in a phase that few faults have hit. */
final class PhaseSelector {
  private static final Duration MAX_DELAY = Duration.ofSeconds(3);
  private static final String NO_PASS = "no pass";
  private static final String LOAD = "load";
  private static final int FAULTS_PER_LOAD_FAULT = 5;

  private final FdRepairClient client;
  private final HistoryWorkload workload;
  private final String tableName;
  private final Map<String, Integer> faultCountsByPhase = new TreeMap<>();
  private int faultCount;

  PhaseSelector(FdRepairClient client, HistoryWorkload workload, String tableName) {
    this.client = client;
    this.workload = workload;
    this.tableName = tableName;
  }

  /** Returns the phase that was observed last. */
  String awaitPhase() {
    long startNanos = System.nanoTime();
    Predicate<String> isTarget =
        ++faultCount % FAULTS_PER_LOAD_FAULT == 0 ? LOAD::equals : this::hasFewestFaults;
    String phase;
    do {
      phase = readPhase();
    } while (!isTarget.test(phase) && System.nanoTime() - startNanos < MAX_DELAY.toNanos());
    faultCountsByPhase.merge(phase, 1, Integer::sum);
    return phase;
  }

  private boolean hasFewestFaults(String phase) {
    return faultCountsByPhase.computeIfAbsent(phase, _ -> 0)
        <= Collections.min(faultCountsByPhase.values());
  }

  private String readPhase() {
    return client.getPassClient().listPasses(tableName).getPassesList().stream()
        .filter(pass -> pass.getState() == Pass.State.RUNNING)
        .map(pass ->
            pass.getKind().name().toLowerCase(Locale.ROOT)
                + ": "
                + pass.getPhase().replaceFirst(":.*", ""))
        .findFirst()
        .orElse(workload.isLoading() ? LOAD : NO_PASS);
  }
}
