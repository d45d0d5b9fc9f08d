package dev.fdrepair.testkit.scenario;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs a range of seeds: {@code SimulatorMain [--resize | --split | --resolve | --recover]
 * FIRST_SEED [SEED_COUNT]}. Prints each seed's result as it ends, and exits with 1 if any fails. A
 * seed that exceeds its wall-clock timeout cannot be stopped, so it ends the run with a thread
 * dump.
 */
public final class SimulatorMain {
  private static final long SEED_TIMEOUT_SECONDS = Long.getLong("fdrepair.seed.timeout", 300);

  private SimulatorMain() {}

  public static void main(String[] allArguments) throws IOException {
    String mode =
        allArguments.length > 0 && allArguments[0].matches("--resize|--split|--resolve|--recover")
            ? allArguments[0]
            : "";
    String[] arguments =
        Arrays.copyOfRange(allArguments, mode.isEmpty() ? 0 : 1, allArguments.length);
    if (arguments.length < 1 || arguments.length > 2) {
      System.err.println(
          "usage: SimulatorMain [--resize | --split | --resolve | --recover] FIRST_SEED [SEED_COUNT]");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    int seedCount = arguments.length == 2 ? Integer.parseInt(arguments[1]) : 1;
    Set<Long> failedSeeds = new TreeSet<>();
    Map<String, Long> totals = new TreeMap<>();
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      var stopwatch = Stopwatch.createStarted();
      for (ScenarioResult result : runSeedWithTimeout(mode, seed)) {
        result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
        if (!result.failures().isEmpty()) {
          failedSeeds.add(seed);
        }
        if (!result.failures().isEmpty() || seedCount == 1) {
          System.out.println(result);
        }
      }
      System.out.printf(
          "seed %d %s in %s%n", seed, failedSeeds.contains(seed) ? "FAILED" : "passed", stopwatch);
    }
    totals.forEach((name, count) -> System.out.println("total " + name + ": " + count));
    System.out.printf("%d of %d seeds failed %s%n", failedSeeds.size(), seedCount, failedSeeds);
    System.exit(failedSeeds.isEmpty() ? 0 : 1);
  }

  private static List<ScenarioResult> runSeedWithTimeout(String mode, long seed)
      throws IOException {
    var task = new FutureTask<>(() -> runSeed(mode, seed));
    Thread.ofPlatform().name("seed-" + seed).daemon().start(task);
    try {
      return Uninterruptibles.getUninterruptibly(task, SEED_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException failure) {
      throw new IllegalStateException("seed " + seed + " has thrown", failure.getCause());
    } catch (TimeoutException timeout) {
      printThreadDump();
      throw new IllegalStateException(
          "seed %d FAILED: no result after %d s".formatted(seed, SEED_TIMEOUT_SECONDS), timeout);
    }
  }

  /** Includes the virtual threads, on which the simulated tasks run. */
  private static void printThreadDump() throws IOException {
    Path directory = Files.createTempDirectory("thread-dump");
    Path file = directory.resolve("threads.txt").toAbsolutePath();
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .dumpThreads(file.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
    Files.copy(file, System.out);
    Files.delete(file);
    Files.delete(directory);
  }

  private static List<ScenarioResult> runSeed(String mode, long seed) {
    return switch (mode) {
      case "--resize" -> List.of(ResizeScenario.runSeed(seed));
      case "--recover" -> List.of(RecoveryScenario.runSeed(seed));
      case "--resolve" -> List.of(FaultScenario.runResolveSeed(seed));
      case "--split" -> List.of(FaultScenario.runSplitSeed(seed));
      default ->
          List.of(
              FaultScenario.runSeed(seed),
              FaultScenario.runLifecycleSeed(seed),
              FaultScenario.runTransactionSeed(seed),
              FaultScenario.runReadSeed(seed));
    };
  }
}
