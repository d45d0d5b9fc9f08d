package dev.fdrepair.testkit.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Runs a range of seeds: {@code SimulatorMain [--resize | --split | --resolve] FIRST_SEED
 * [SEED_COUNT]}. Exits with 1 if any fails.
 */
public final class SimulatorMain {
  private SimulatorMain() {}

  public static void main(String[] allArguments) {
    String mode =
        allArguments.length > 0 && allArguments[0].matches("--resize|--split|--resolve")
            ? allArguments[0]
            : "";
    String[] arguments =
        Arrays.copyOfRange(allArguments, mode.isEmpty() ? 0 : 1, allArguments.length);
    if (arguments.length < 1 || arguments.length > 2) {
      System.err.println(
          "usage: SimulatorMain [--resize | --split | --resolve] FIRST_SEED [SEED_COUNT]");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    int seedCount = arguments.length == 2 ? Integer.parseInt(arguments[1]) : 1;
    Set<Long> failedSeeds = new TreeSet<>();
    Map<String, Long> totals = new TreeMap<>();
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      for (ScenarioResult result : runSeed(mode, seed)) {
        result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
        if (!result.failures().isEmpty()) {
          failedSeeds.add(seed);
        }
        if (!result.failures().isEmpty() || seedCount == 1) {
          System.out.println(result);
        }
      }
    }
    totals.forEach((name, count) -> System.out.println("total " + name + ": " + count));
    System.out.printf("%d of %d seeds failed %s%n", failedSeeds.size(), seedCount, failedSeeds);
    System.exit(failedSeeds.isEmpty() ? 0 : 1);
  }

  private static List<ScenarioResult> runSeed(String mode, long seed) {
    return switch (mode) {
      case "--resize" -> List.of(ResizeScenario.runSeed(seed));
      case "--resolve" -> List.of(FaultScenario.runResolveSeed(seed));
      case "--split" -> List.of(FaultScenario.runSplitSeed(seed));
      default ->
          List.of(
              FaultScenario.runSeed(seed),
              FaultScenario.runLifecycleSeed(seed),
              FaultScenario.runTransactionSeed(seed));
    };
  }
}
