package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.fdrepair.client.DecisionLine;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.client.discovery.RuleSuggester;
import dev.fdrepair.client.discovery.RuleSuggester.Suggestion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules that are tried or suggested, but not set, on a simulated cluster. */
class TrialRulesTest {
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();
  private static final PassOptions TRIAL =
      REPAIR.toBuilder().setDryRun(true).setTrialRules("zip -> city").build();

  private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void checkAndDryRunTryRulesOnATableWithoutAny() {
    fixture.loadRows(
        List.of("id", "zip", "city"),
        List.of(
            List.of("1", "z", "Boston"), List.of("2", "z", "Boston"), List.of("3", "z", "Bostn")));

    assertThat(fixture.passes.checkRules(TABLE, "zip -> city", _ -> {}).getViolations())
        .isEqualTo(1);
    int trial = fixture.passes.repairTable(TABLE, TRIAL).getNumber();

    assertThat(
            PassLog.openLog(fixture.client, fixture.client.openTable(TABLE), trial)
                .readDecisions(1))
        .map(DecisionLine::rule)
        .containsExactly("zip -> city");
    assertThat(fixture.passes.verifyTable(TABLE, trial, _ -> {}).getRulesList())
        .map(RuleViolations::getViolatingGroups)
        .containsExactly(0L);
    assertThat(fixture.admin.getRules(TABLE, trial).getText()).isEqualTo("zip -> city");
    assertThat(fixture.admin.getRules(TABLE).getVersion()).isZero();
    assertThatThrownBy(() -> fixture.passes.startApply(TABLE, trial))
        .hasMessageContaining("only tried its rules");
    assertThatThrownBy(() -> fixture.passes.startRejectUpTo(TABLE, trial, 1))
        .hasMessageContaining("only tried its rules");
    assertThatThrownBy(
            () -> fixture.passes.startRepair(TABLE, TRIAL.toBuilder().setDryRun(false).build()))
        .hasMessageContaining("only a dry run");
    assertThatThrownBy(() -> fixture.passes.checkRules(TABLE, "zip -> town", _ -> {}))
        .hasMessageContaining("town");
  }

  @Test
  void trialIgnoresTheBaselineAndLeavesItAndTheSchedule() {
    fixture.loadDirtyTable(12);
    fixture.admin.setRules(TABLE, "id -> zip");
    var _ = fixture.passes.repairTable(TABLE, REPAIR);
    fixture.passes.setSchedule(TABLE, Duration.ofDays(1));

    assertThat(fixture.passes.repairTable(TABLE, TRIAL).getStatistics().getRewrites())
        .isEqualTo(12);

    assertThat(fixture.passes.listPasses(TABLE).getScheduleIntervalMillis()).isPositive();
    assertThat(fixture.passes.repairTable(TABLE, REPAIR).getStatistics())
        .extracting(PassStatistics::getIncremental, PassStatistics::getRewrites)
        .containsExactly(true, 0L);
  }

  /** The larger table needs samples, in which few customers repeat. */
  @ParameterizedTest
  @ValueSource(ints = {4_000, 60_000})
  void suggestionsAreTheExactAndTheApproximateDependencies(int rowCount) {
    var random = new SplittableRandom(rowCount);
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int customer = row / 4;
      int plan = random.nextInt(8);
      int tier = random.nextInt(5);
      int branch = random.nextInt(100);
      // A tenth of the branches have two managers.
      int manager = branch < 10 && random.nextBoolean() ? 100 + branch % 2 : branch % 30;
      List<String> cells =
          Lists.newArrayList(
              "" + row,
              "C" + customer,
              "name" + customer % 500,
              "P" + plan,
              "T" + tier,
              "fee" + (plan + tier) % 8 * (tier % 2 + 1),
              "B" + branch,
              "M" + manager,
              "note" + random.nextInt(50));
      for (int column = 1; column < cells.size(); column++) {
        cells.set(column, random.nextInt(100) == 0 ? "typo" + random.nextInt() : cells.get(column));
      }
      rows.add(cells);
    }
    fixture.loadRows(
        List.of("id", "customer", "name", "plan", "tier", "fee", "branch", "manager", "note"),
        rows);

    assertThat(new RuleSuggester(fixture.client, TABLE).suggestRules(_ -> {}))
        .map(Suggestion::rule)
        .containsExactlyInAnyOrder(
            "customer -> name", "plan, tier -> fee", "tier, fee -> plan", "branch ~> manager");
  }

  @Test
  void columnWhoseNameHasALineBreakIsNotSuggested() {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 1000; row++) {
      rows.add(List.of("" + row, "Z" + row % 60, "C" + row % 20, "T" + row % 3));
    }
    fixture.loadRows(List.of("id", "zip", "city", "tax\nclass"), rows);

    assertThat(new RuleSuggester(fixture.client, TABLE).suggestRules(_ -> {}))
        .map(Suggestion::rule)
        .containsExactly("zip -> city");
  }

  @Test
  void compositeWhoseExceptionsShareFewGroupsIsNotSuggested() {
    var random = new SplittableRandom(1);
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 12_000; row++) {
      int plan = random.nextInt(20);
      int tier = random.nextInt(50) == 0 ? 4 : random.nextInt(4);
      // The rare tier of two plans has the premium of a common one.
      int premium = (plan * 3 + (plan < 2 && tier == 4 ? 1 : tier) * (plan % 5 + 1)) % 11;
      int zip = random.nextInt(300);
      rows.add(
          List.of(
              "" + row,
              "P" + plan,
              "T" + tier,
              "F" + premium,
              "Z" + zip,
              (random.nextInt(250) == 0 ? "x" : "C") + zip / 2));
    }
    fixture.loadRows(List.of("id", "plan", "tier", "premium", "zip", "city"), rows);

    assertThat(new RuleSuggester(fixture.client, TABLE).suggestRules(_ -> {}))
        .map(Suggestion::rule)
        .contains("plan, tier -> premium")
        .doesNotContain("plan, premium -> tier");
  }

  @Test
  void compositeWithMoreExceptionsThanErrorsIsNotSuggested() {
    var random = new SplittableRandom(1);
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 8000; row++) {
      int plan = random.nextInt(40);
      // The plans 0 and 1 share a code, and their regions separate them in all but a few rows.
      int region = plan == 0 || (plan == 1 && random.nextInt(20) == 0) ? 0 : 1 + random.nextInt(9);
      rows.add(List.of("" + row, "P" + plan, "C" + Math.max(1, plan), "R" + region));
    }
    fixture.loadRows(List.of("id", "plan", "code", "region"), rows);

    assertThat(new RuleSuggester(fixture.client, TABLE).suggestRules(_ -> {}))
        .map(Suggestion::rule)
        .contains("plan -> code")
        .doesNotContain("code, region -> plan");
  }
}
