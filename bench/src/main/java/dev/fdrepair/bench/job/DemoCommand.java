package dev.fdrepair.bench.job;

import dev.fdrepair.cli.PluginCommand;
import dev.fdrepair.cli.terminal.Terminal;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code fdrepair demo}: the main job at a size that suits a laptop. */
@Command(
    name = "demo",
    description = "Start three nodes, repair a generated table under load, verify it and stop.")
public final class DemoCommand implements PluginCommand {
  private static final int ROW_COUNT = 200_000;
  private static final int REQUESTS_PER_SECOND = 200;

  @Mixin Terminal terminal = new Terminal();

  @Override
  public Integer call() {
    var bench = new BenchCommand();
    bench.terminal = terminal;
    bench.workload.table = "policies";
    bench.workload.rowCount = ROW_COUNT;
    bench.job.readRate = REQUESTS_PER_SECOND;
    bench.job.writeRate = REQUESTS_PER_SECOND;
    bench.job.warmupTime = Duration.ofSeconds(1);
    bench.job.idleTime = Duration.ofSeconds(1);
    return bench.call();
  }
}
