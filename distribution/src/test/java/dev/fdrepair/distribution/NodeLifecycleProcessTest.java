package dev.fdrepair.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.NodeProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starting and stopping nodes. */
@Timeout(120)
class NodeLifecycleProcessTest {
  @TempDir Path directory;

  @Test
  void concurrentStartsCreateOneProcessPerNode() {
    try (LocalCluster cluster = LocalCluster.create(directory, 1, OptionalInt.empty());
        var executor = Executors.newCachedThreadPool()) {
      Runnable start = () -> LocalCluster.open(directory).start(NodeOptions.TEMPORARY);

      Stream.generate(() -> CompletableFuture.runAsync(start, executor))
          .limit(6)
          .toList()
          .forEach(CompletableFuture::join);

      LocalNode node = cluster.getNode(0);
      assertThat(ProcessHandle.current().children())
          .filteredOn(child ->
              child
                  .info()
                  .arguments()
                  .map(List::of)
                  .orElse(List.of())
                  .contains(node.getDataDirectory().toString()))
          .containsExactly(node.findProcess().orElseThrow());
      assertThat(node.getLogFile()).content().doesNotContain("in use");
    }
  }

  @Test
  void stoppingNodeFailsItsOpenRequestsWithARetryableError() throws InterruptedException {
    Method<Empty, Empty> method =
        Method.of("test.sleep", Role.ADMIN, Empty.parser(), Empty.parser());
    var runningCalls = new CountDownLatch(8);
    LocalCluster cluster = LocalCluster.create(directory, 1, OptionalInt.empty());
    try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
      List<CompletableFuture<Empty>> calls;
      try (var node =
          NodeProcess.start(
              cluster.getDirectory(), 0, cluster.getNode(0).getDataDirectory(), false)) {
        Scheduler scheduler = node.getClient().getEnvironment().scheduler();
        node.getDispatcher()
            .register(
                method,
                request ->
                    scheduler.startTask(
                        "sleep",
                        () -> {
                          runningCalls.countDown();
                          scheduler.sleep(Duration.ofMinutes(1));
                          return request;
                        }));
        calls =
            Stream.generate(() ->
                    client
                        .getTransport()
                        .call(0, method, Empty.getDefaultInstance(), Duration.ofMinutes(1)))
                .limit(runningCalls.getCount())
                .toList();
        runningCalls.await();
      }

      assertThat(calls)
          .map(
              call -> call.handle((_, failure) -> FdRepairException.from(failure).getCode()).join())
          .allMatch(ErrorCode::isRetryable);
    }
  }
}
