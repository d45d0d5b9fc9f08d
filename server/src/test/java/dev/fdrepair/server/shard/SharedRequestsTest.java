package dev.fdrepair.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedRequestsTest {
  private final List<CompletableFuture<Integer>> executions = new ArrayList<>();
  private final SharedRequests<String, Integer> requests =
      new SharedRequests<>(_ -> {
        executions.add(new CompletableFuture<>());
        return executions.getLast();
      });

  @Test
  void aRetryGetsTheResultOfTheRunningRequest() {
    var _ = requests.handleRequest("undo");
    CompletableFuture<Integer> retry = requests.handleRequest("undo");
    executions.getFirst().complete(7);
    assertThat(retry).isCompletedWithValue(7);
    assertThat(executions).hasSize(1);
  }

  @Test
  void aRetryAfterAFailureRunsAgain() {
    var _ = requests.handleRequest("undo");
    executions
        .getFirst()
        .completeExceptionally(new FdRepairException(ErrorCode.IO_ERROR, "the disk is full"));
    assertThat(requests.handleRequest("undo")).isNotDone();
    assertThat(executions).hasSize(2);
  }
}
