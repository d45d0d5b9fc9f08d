package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request that outlasts its client's attempts keeps its position and its progress. */
class WaitingRequestTest {
  @Test
  void requestsGetTheLockInTheOrderOfTheirArrival() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(1);
      Scheduler scheduler = fixture.client.getEnvironment().scheduler();
      List<CompletableFuture<Long>> versions = new ArrayList<>();
      try (var _ = fixture.admin.beginLoad(TABLE)) {
        for (int index = 0; index < 6; index++) {
          versions.add(
              scheduler.startTask(
                  "load", () -> fixture.admin.beginLoad(TABLE).commit().getVersion()));
          fixture.simulation.runFor(Duration.ofMillis(730));
        }
      }

      assertThat(scheduler.await(Futures.collectResults(versions))).isSorted();
    }
  }

  @Test
  void backupKeepsItsPositionWhileClientsQueueForTwoTables(@TempDir Path directory) {
    try (var fixture = new ClusterFixture(1, 3)) {
      Scheduler scheduler = fixture.client.getEnvironment().scheduler();
      long endNanos = scheduler.getNanoTime() + Duration.ofMinutes(3).toNanos();
      for (String table : List.of("orders", "payments")) {
        fixture.admin.createTable(table, Schema.of(List.of("id"), List.of("id"), List.of()));
        for (int client = 0; client < 3; client++) {
          scheduler.startDetachedTask(
              "load",
              () -> {
                while (scheduler.getNanoTime() < endNanos) {
                  try (var _ = fixture.admin.beginLoad(table)) {
                    scheduler.sleep(Duration.ofSeconds(6));
                  }
                }
              });
        }
        fixture.simulation.runFor(Duration.ofSeconds(3));
      }

      new BackupDirectory(directory).createBackup(fixture, 0);

      assertThat(scheduler.getNanoTime()).isLessThan(endNanos);
    }
  }

  @Test
  void retryOfARemovalJoinsItsSlowPlanning() {
    try (var fixture = new ClusterFixture(1, 5)) {
      var membership = new MembershipClient(fixture.client.getControllerClient());
      // One attempt of the client has 7.5 s.
      for (int node = 0; node < 5; node++) {
        fixture
            .cluster
            .getProcess(node)
            .getScheduler()
            .setNamedTaskDuration("plan-nodes", Duration.ofSeconds(12));
      }

      var _ = fixture.client.getEnvironment().scheduler().await(membership.removeNodes(List.of(4)));

      assertThat(fixture.cluster.getShardMap().getChanges().getNodesVersion()).isOne();
    }
  }
}
