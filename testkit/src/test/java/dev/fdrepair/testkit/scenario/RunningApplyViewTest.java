package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.engine.Engine;
import dev.fdrepair.sql.fragment.FragmentExecutor;
import dev.fdrepair.sql.parse.SqlParser;
import dev.fdrepair.sql.session.FormatCodes;
import dev.fdrepair.sql.session.Portal;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningApplyViewTest {
  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @ParameterizedTest
  @ValueSource(
      strings = {"decisions", "rewrites", "rewrites WHERE pass = 1", "rewrites WHERE key = '0'"})
  void viewShowsADryRunUntilItsApplyCommits(String source) {
    String query = "SELECT state FROM fdrepair." + source;
    fixture.loadDirtyTable(1);
    int number =
        fixture
            .passes
            .repairTable(TABLE, PassOptions.newBuilder().setDryRun(true).build())
            .getNumber();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.startsWith("operation.") ? 200 : 0));

    var _ = fixture.passes.startApply(TABLE, number);

    assertThat(selectCells(query)).containsExactly("dry_run");
    while (fixture.passes.getPass(TABLE, number).getState() == Pass.State.RUNNING) {
      assertThat(selectCells(query)).singleElement().isIn("dry_run", "committed");
    }
    assertThat(selectCells(query)).containsExactly("committed");
  }

  private List<String> selectCells(String query) {
    MemoryAccount memory = MemoryAccount.createUnlimited();
    try (var session =
            new Session(
                new FragmentExecutor(
                    fixture.client,
                    new Engine(Path.of("sql-scratch"), fixture.client.getEnvironment().memory()),
                    /* nodeId= */ 0),
                Path.of(""),
                Role.READER,
                Settings.DEFAULTS,
                memory);
        var portal =
            new Portal(
                SqlParser.parseStatements(query, memory).getFirst(), List.of(), FormatCodes.TEXT)) {
      var rows = (Result.Rows) portal.execute(session);
      return Streams.stream(rows.stream().iterator())
          .map(row -> String.valueOf(row.getFirst()))
          .toList();
    }
  }
}
