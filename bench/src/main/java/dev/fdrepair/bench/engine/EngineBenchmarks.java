package dev.fdrepair.bench.engine;

import picocli.CommandLine.Command;

/** {@code fdrepair bench engine}. */
@Command(
    name = "engine",
    description = "Compare settings of the repair algorithm, with all workers in this process.",
    subcommands = {
      PassBenchmark.class,
      ScreenBenchmark.class,
      IncrementalBenchmark.class,
      VerifyBenchmark.class
    })
public final class EngineBenchmarks {}
