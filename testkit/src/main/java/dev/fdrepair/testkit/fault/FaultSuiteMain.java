package dev.fdrepair.testkit.fault;

import com.google.common.collect.Iterables;
import com.google.common.math.Quantiles;
import dev.fdrepair.testkit.fault.FaultSuite.InjectedFault;
import dev.fdrepair.testkit.history.HistoryReport;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The long form of the fault suite. */
@Command(
    name = "fault-suite",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Injects faults into a new local cluster under load. Exits with 1 if a promise is broken.")
public final class FaultSuiteMain implements Callable<Integer> {
  @Option(
      names = "--directory",
      required = true,
      description = "A new directory for the nodes' data and logs.")
  private Path directory = Path.of("");

  @Option(names = "--faults")
  private int faultCount = 120;

  @Option(names = "--kinds", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private Fault[] kinds = Fault.values();

  @Option(names = "--nodes")
  private int nodeCount = 5;

  @Option(names = "--writes-per-second", description = "Also the rate of reads.")
  private int writesPerSecond = 1_000;

  @Option(names = "--seed", description = "Default: the time.")
  private long seed = System.currentTimeMillis();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultSuiteMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    System.out.println("seed " + seed);
    FaultSuite.Result result =
        FaultSuite.runFaults(
            new FaultSuite.Options(directory, nodeCount, writesPerSecond, seed),
            drawFaults(),
            System.out::println);
    System.out.println(result.lifecycle());
    System.out.println(result.transactions());
    boolean isCorrect =
        HistoryReport.checkAndPrint(
                result.history(),
                Iterables.concat(
                    result.lifecycle().findViolations(), result.transactions().findViolations()),
                System.out)
            .isEmpty();
    printFailoverTimes(result);
    return isCorrect ? 0 : 1;
  }

  /** Returns every kind equally often, in random order. */
  private List<Fault> drawFaults() {
    List<Fault> faults =
        new ArrayList<>(
            IntStream.range(0, faultCount).mapToObj(index -> kinds[index % kinds.length]).toList());
    Collections.shuffle(faults, new SplittableRandom(seed));
    return faults;
  }

  /** A fault's failover time is the longest latency of a write that was sent during it. */
  private static void printFailoverTimes(FaultSuite.Result result) {
    Map<Fault, List<Long>> millisByFault = new EnumMap<>(Fault.class);
    for (InjectedFault injected : result.faults()) {
      millisByFault
          .computeIfAbsent(injected.fault(), _ -> new ArrayList<>())
          .add(result.history().getMaxWriteLatency(injected.interval()).toMillis());
    }
    millisByFault.forEach((fault, millis) ->
        System.out.printf(
            "%-18s %3d faults, failover median %5.0f ms, max %5d ms%n",
            fault, millis.size(), Quantiles.median().compute(millis), Collections.max(millis)));
  }
}
