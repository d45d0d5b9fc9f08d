package dev.fdrepair.bench.engine;

import static dev.fdrepair.bench.engine.Comparison.formatNumber;

import dev.fdrepair.bench.engine.AssignmentInstance.Placement;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.repair.count.ResolverAssignment;
import dev.fdrepair.repair.count.ResolverStrategy;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Compares the resolver strategies with the exact optimum of small random instances, and with a
 * lower bound on large ones. The reference must keep the load cap, or the greedy assignment's
 * largest load if that is higher, so a strategy that ships fewer bytes has overloaded a worker.
 */
@Command(name = "assignment", description = "Compare the resolver strategies with the optimum.")
final class AssignmentBenchmark implements Runnable {
  private static final int MAX_EXACT_GROUP_COUNT = 24;

  @Mixin Terminal terminal = new Terminal();

  @Option(names = "--workers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int workerCount = 4;

  @Option(names = "--groups", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int groupCount = 20;

  @Option(names = "--instances", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int instanceCount = 100;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  private record SolvedInstance(AssignmentInstance instance, long referenceBytes) {}

  /** Bytes are relative to the reference, and the busiest worker's load to the mean load. */
  record Result(
      Placement placement,
      ResolverStrategy strategy,
      double meanBytes,
      double worstBytes,
      double busiestWorker) {}

  @Override
  public void run() {
    var random = new SplittableRandom(seed);
    List<Result> results = new ArrayList<>();
    var text =
        new TextTable("placement", "strategy", "mean bytes", "worst bytes", "busiest worker");
    for (Placement placement : Placement.values()) {
      List<SolvedInstance> instances =
          Stream.generate(
                  () -> AssignmentInstance.drawInstance(random, placement, workerCount, groupCount))
              .limit(instanceCount)
              .map(AssignmentBenchmark::solveInstance)
              .toList();
      for (ResolverStrategy strategy : ResolverStrategy.values()) {
        Result result = evaluateStrategy(placement, strategy, instances);
        results.add(result);
        text.addRow(
            placement,
            strategy,
            formatNumber(result.meanBytes()),
            formatNumber(result.worstBytes()),
            formatNumber(result.busiestWorker()));
      }
    }
    terminal.printResult(Map.of("results", results), text.toString());
  }

  private static SolvedInstance solveInstance(AssignmentInstance instance) {
    int[] greedy = instance.assignResolvers(ResolverStrategy.GREEDY);
    long nominalCap = (long) (ResolverAssignment.LOAD_CAP_FACTOR * instance.computeMeanLoad());
    var bounds =
        new AssignmentBounds(instance, Math.max(nominalCap, instance.computeMaxLoad(greedy)));
    return new SolvedInstance(
        instance,
        greedy.length <= MAX_EXACT_GROUP_COUNT
            ? bounds.findOptimum(instance.sumShippedBytes(greedy))
            : bounds.computeLowerBound());
  }

  private static Result evaluateStrategy(
      Placement placement, ResolverStrategy strategy, List<SolvedInstance> instances) {
    var bytes = new DoubleSummaryStatistics();
    var loads = new DoubleSummaryStatistics();
    for (SolvedInstance solved : instances) {
      AssignmentInstance instance = solved.instance();
      int[] resolvers = instance.assignResolvers(strategy);
      bytes.accept((double) instance.sumShippedBytes(resolvers) / (double) solved.referenceBytes());
      loads.accept((double) instance.computeMaxLoad(resolvers) / instance.computeMeanLoad());
    }
    return new Result(placement, strategy, bytes.getAverage(), bytes.getMax(), loads.getAverage());
  }
}
