package dev.fdrepair.distribution.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ConcurrentStartProcessTest {
  @Test
  void concurrentFirstStartsShareOneCluster(@TempDir Path directory) throws Exception {
    Supplier<CommandResult> start =
        () ->
            CommandResult.runCommand(
                directory, "cluster start --nodes 1 --memory 128m --cluster DIR/cluster");
    var executor = Executors.newCachedThreadPool();
    try {
      List<CompletableFuture<CommandResult>> results =
          Stream.generate(() -> CompletableFuture.supplyAsync(start, executor)).limit(6).toList();

      for (CompletableFuture<CommandResult> result : results) {
        result.get().assertExitCode(0);
      }
    } finally {
      var _ = executor.shutdownNow();
      executor.close();
      var _ = CommandResult.runCommand(directory, "cluster stop --cluster DIR/cluster");
    }
  }
}
