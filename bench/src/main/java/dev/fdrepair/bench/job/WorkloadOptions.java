package dev.fdrepair.bench.job;

import com.google.common.collect.Maps;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Identifies a generated table. Nodes recreate it from {@link #toArguments}. */
final class WorkloadOptions {
  private static final String NAME = "workload";
  private static final String ROWS = "rows";
  private static final String SEED = "seed";
  private static final int DEFAULT_SEED_BOUND = 1_000_000_000;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "A generator, such as insurer (the default) or random.")
  String name = "insurer";

  @Option(names = "--rows", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long rowCount = 1_000_000;

  @Option(names = "--seed", paramLabel = "S", description = "Default: a new random seed.")
  long seed = ThreadLocalRandom.current().nextInt(DEFAULT_SEED_BOUND);

  @Option(
      names = {"-P", "--parameter"},
      paramLabel = "NAME=VALUE",
      description =
          "A workload parameter, such as error-rate, repeated-error-rate, hot-zip-share or placeholder-share.")
  Map<String, String> parameters = new TreeMap<>();

  @Option(names = "--table", paramLabel = "TABLE", description = "Default: bench_SEED.")
  @Nullable String table;

  static Workload createWorkload(Map<String, String> arguments) {
    return Workloads.createWorkload(
        arguments.getOrDefault(NAME, ""),
        Long.parseLong(arguments.getOrDefault(ROWS, "")),
        Long.parseLong(arguments.getOrDefault(SEED, "")),
        Maps.filterKeys(arguments, key -> !List.of(NAME, ROWS, SEED).contains(key)));
  }

  Map<String, String> toArguments() {
    Map<String, String> arguments = new TreeMap<>(parameters);
    arguments.put(NAME, name);
    arguments.put(ROWS, Long.toString(rowCount));
    arguments.put(SEED, Long.toString(seed));
    return arguments;
  }

  String getTableName() {
    return Objects.requireNonNullElse(table, "bench_" + Long.toUnsignedString(seed));
  }
}
