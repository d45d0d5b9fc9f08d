package dev.fdrepair.repair;

import static dev.fdrepair.repair.RepairPolicy.GUARDED;
import static dev.fdrepair.repair.RepairPolicy.MERGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.pass.RepairPass;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairPassTest {
  @ParameterizedTest
  @EnumSource
  void minorityTakesTheMajorityValue(RepairPolicy policy) {
    var table =
        new TextTable("phone street zip", "phone -> street, zip")
            .addRows("555 Elm 10", "555 Elm 10", "555 Oak 20");

    Map<String, Rewrite> rewrites = table.repairRows(policy);

    assertThat(rewrites).containsOnlyKeys("2 street=Elm vote", "2 zip=10 vote");
    assertThat(rewrites.get("2 street=Elm vote").explanation().topValues())
        .containsExactly(new ValueCount(Value.of("Elm"), 2), new ValueCount(Value.of("Oak"), 1));
  }

  @ParameterizedTest
  @EnumSource
  void nullWinsOnlyFourToOne(RepairPolicy policy) {
    var table =
        new TextTable("zip city", "zip -> city")
            .addRows("1 Rome", "2 Oslo")
            .addRows(3, _ -> "1 -")
            .addRows(4, _ -> "2 -");

    assertThat(table.repairRows(policy))
        .containsOnlyKeys(
            "1 city=- vote", "2 city=Rome vote", "3 city=Rome vote", "4 city=Rome vote");
  }

  @ParameterizedTest
  @EnumSource
  void tiedCellsComeFromOneRow(RepairPolicy policy) {
    var table =
        new TextTable("phone street zip", "phone -> street, zip")
            .addRows(20, i -> i / 2 + " street" + i + " zip" + (19 - i));

    Set<String> rewrites = table.repairRows(policy).keySet();

    assertThat(rewrites).hasSize(20);
    assertThat(rewrites.stream().map(text -> text.substring(0, 2)).distinct()).hasSize(10);
  }

  @Test
  void frequencyInTheTableBreaksATie() {
    var table =
        new TextTable("customer name", "customer -> name")
            .addRows("1 Alan", "1 Alxn", "2 Axan", "2 Alan", "3 Alan");

    assertThat(table.repairRows(GUARDED)).containsOnlyKeys("1 name=Alan vote", "2 name=Alan vote");
  }

  @ParameterizedTest
  @CsvSource({
    "GUARDED, trust feed = 'F7' weight 3",
    "MERGE, trust feed = 'F7' weight 3",
    "GUARDED, prefer latest day for price",
    "MERGE, prefer latest day for price",
    "GUARDED, prefer edits for price",
    "MERGE, prefer edits for price"
  })
  void directiveOverridesTheMajority(RepairPolicy policy, String directive) {
    var table =
        new TextTable("plan price feed day", "plan -> price", directive)
            .addRows("A 10 F1 2026-01-05", "A 10 F1 2026-02-01")
            .addEditedRow("A 12 F7 2026-11-30");

    assertThat(table.repairRows(policy)).containsOnlyKeys("0 price=12 vote", "1 price=12 vote");
  }

  @ParameterizedTest
  @EnumSource
  void preferLatestAbortsOnAnUnsupportedTimeFormat(RepairPolicy policy) {
    var table =
        new TextTable("plan price day", "plan -> price", "prefer latest day for price")
            .addRows("A 10 01/01/2024", "A 10 02/01/2024", "A 12 01/01/2025", "B 5 -");

    assertThatThrownBy(() -> table.repairRows(policy))
        .hasMessageContaining("column \"day\", but found '01/01/2024'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"soon", "01/31/2026", "2026-02-30", "1/26", "20260231", "1577836800000"})
  void preferLatestTakesARareUnorderedTimeAsNull(String time) {
    var table =
        new TextTable("plan price day", "plan -> price", "prefer latest day for price")
            .addRows(Collections.nCopies(20, "A 10 2026-01-01").toArray(String[]::new))
            .addRows("B 5 " + time, "B 6 0000-00-00", "B 7 1999-01-01");

    assertThat(table.repairRows(MERGE)).containsOnlyKeys("20 price=7 vote", "21 price=7 vote");
    Map<String, Rewrite> rewrites = table.repairRows(GUARDED);
    assertThat(rewrites).containsOnlyKeys("20 price=7 vote", "21 price=7 vote");
    assertThat(rewrites.get("20 price=7 vote").decision().confidence()).isLessThanOrEqualTo(0.5f);
  }

  @ParameterizedTest
  @EnumSource
  void preferLatestAbortsOnAFeedOfUnorderedTimesUnlessTheyAreIgnored(RepairPolicy policy) {
    Function<String, TextTable> createTable =
        directive ->
            new TextTable(
                    "plan price day", "plan -> price", "prefer latest day for price", directive)
                .addRows(1_000, row -> "A 10 " + (row <= 100 ? "soon" : "2026-01-01"));

    assertThatThrownBy(() -> createTable.apply("").repairRows(policy))
        .hasMessageContaining("but found 'soon'");
    assertThat(createTable.apply("ignore day = 'soon'").repairRows(policy)).isEmpty();
  }

  /** As seconds, the milliseconds of 2020 would beat every timestamp. Group B has none. */
  @ParameterizedTest
  @EnumSource
  void preferLatestComparesATimestampOnlyWithEpochSeconds(RepairPolicy policy) {
    Function<String, TextTable> createTable =
        number ->
            new TextTable("plan price day", "plan -> price", "prefer latest day for price")
                .addRows("A 10 " + number, "A 10 0", "A 12 2026-01-01")
                .addRows("B 5 1000000000001", "B 6 1000000000002");

    assertThatThrownBy(() -> createTable.apply("1577836800000").repairRows(policy))
        .hasMessageContaining("column \"day\", but found '2026-01-01' and '1577836800000'");
    assertThat(createTable.apply("1577836800").repairRows(policy))
        .containsOnlyKeys("0 price=12 vote", "1 price=12 vote", "3 price=6 vote");
  }

  /** The second group's time decides whether a linear order fits in a long. */
  @ParameterizedTest
  @CsvSource({
    "1767225600000000001, 1767225600000000002, 1",
    "1767225600000000001, 1767225600000000002, 1e30",
    "20260101120000000000000000000000005, 20260101120000000000000000000000009, -",
    "20260101120000000000000000000000005, 20260101120000000000000000000000009, 0.5",
    "2026-01-01T00:00:00.0000000Z, 2026-01-01T00:00:00.0000001Z, 0001-01-01",
    "2026-01-01T00:00:00.000000000Z, 2026-01-01T00:00:00.000000001Z, 9999-12-31"
  })
  void preferLatestComparesExactly(String older, String newer, String otherTime) {
    for (RepairPolicy policy : RepairPolicy.values()) {
      var table =
          new TextTable("plan price day", "plan -> price", "prefer latest day for price")
              .addRows("A 10 " + older, "A 10 " + older, "A 12 " + newer, "B 5 " + otherTime);

      assertThat(table.repairRows(policy)).containsOnlyKeys("0 price=12 vote", "1 price=12 vote");
    }
  }

  @ParameterizedTest
  @EnumSource
  void nullIgnoredAndUnmatchedRowsAreInNoGroup(RepairPolicy policy) {
    var table =
        new TextTable(
                "phone zip country", "phone -> zip where country = 'US'", "ignore phone = '000'")
            .addRows("000 1 US", "000 2 US", "- 3 US", "- 4 US", "555 5 US", "555 6 FR", "555 7 -");

    assertThat(table.repairRows(policy)).isEmpty();
  }

  @Test
  void guardedDetachesABridgeRow() {
    assertThat(createBridgedStates("").repairRows(GUARDED)).containsOnlyKeys("0 zip=- detach");
  }

  @Test
  void mergeOverwritesTheSmallerSideOfABridge() {
    Map<String, Rewrite> rewrites = createBridgedStates("").repairRows(MERGE);

    assertThat(rewrites).containsOnlyKeys("1 state=NY vote", "2 state=NY vote", "3 state=NY vote");
    assertThat(rewrites.values().stream().map(Rewrite::classId).distinct()).hasSize(1);
  }

  @Test
  void guardedMergesWhenNoDeterminantMayBeRewritten() {
    assertThat(createBridgedStates("protect zip, area").repairRows(GUARDED))
        .containsOnlyKeys("1 state=NY vote", "2 state=NY vote", "3 state=NY vote");
  }

  @Test
  void protectedDependentIsDetachedUnderGuardedAndAbortsMerge() {
    var table =
        new TextTable("email customer", "email -> customer", "protect customer")
            .addRows("a@x C1", "a@x C1", "a@x C2");

    assertThat(table.repairRows(GUARDED)).containsOnlyKeys("2 email=- detach");
    assertThatThrownBy(() -> table.repairRows(MERGE))
        .hasMessageContainingAll("email -> customer", "never detaches", "rows (0) and (2)");
  }

  @ParameterizedTest
  @EnumSource
  void fullyProtectedConflictAbortsAndNamesRuleAndRows(RepairPolicy policy) {
    var table =
        new TextTable("policy customer", "policy -> customer", "protect policy, customer")
            .addRows("P1 C1", "P2 C2", "P1 C1", "P2 C3");

    assertThatThrownBy(() -> table.repairRows(policy))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ABORTED)
        .hasMessageContainingAll("policy -> customer", "rows (1) and (3)");
  }

  @ParameterizedTest
  @EnumSource
  void falseRuleExceedsTheRewriteLimit(RepairPolicy policy) {
    var table =
        new TextTable("state city", "state -> city")
            .addRows(600, i -> "S" + i % 2 + " C" + i % 6)
            .addRows(5000, _ -> "- C0");

    assertThat(table.runPass(policy, 0.1))
        .allSatisfy(result ->
            assertThat(result.limitBreaches())
                .singleElement()
                .asString()
                .contains("state -> city", "400 of the 600 rows"));
    assertThat(table.runPass(policy, 0.7).getFirst().limitBreaches()).isEmpty();
  }

  @Test
  void confirmedFillsAndPlaceholdersDoNotCountTowardTheRewriteLimit() {
    var gaps =
        new TextTable("zip city", "zip -> city")
            .addRows(1_000, i -> "Z" + i / 10 + (i % 10 < 3 ? " -" : " C" + i / 10));
    var placeholders =
        new TextTable("phone street", "phone -> street")
            .addRows(1_000, i -> i < 300 ? "000 T" + i : "P" + i / 2 + " S" + i / 2);

    for (TextTable table : List.of(gaps, placeholders)) {
      assertThat(table.repairRows(RepairPolicy.GUARDED)).hasSize(300);
      assertThat(table.runPass(RepairPolicy.GUARDED, 0.1).getFirst().limitBreaches()).isEmpty();
    }
  }

  @Test
  void largeFalseRuleAbortsBeforeAnyRewriteExceptInADryRunThatFitsInMemory() {
    var table = new TextTable("state city", "state -> city").addRows(18_000, i -> "S C" + i % 3);
    var dryRun = new RepairOptions(GUARDED, 0.1, true, CountOptions.createDefault(1));
    Function<WorkerContext, RepairResult> dryPass =
        context -> RepairPass.runFullPass(context, dryRun);

    assertThatThrownBy(() -> table.runPass(GUARDED, 0.1))
        .hasMessageContainingAll("state -> city", "12,000 of the table's 18,000 rows");
    List<RepairResult> results = table.runJob(dryPass);
    assertThat(results.getFirst().limitBreaches()).hasSize(1);
    assertThat(results).flatMap(result -> result.rewritesByBatch().getFirst()).hasSize(12_000);
    table.setMemoryBudget(1 << 20);
    assertThatThrownBy(() -> table.runJob(dryPass)).hasMessageContaining("the dry run stopped");
  }

  @Test
  void twoHundredRewritesAreAlwaysAllowed() {
    var table = new TextTable("state city", "state -> city").addRows(400, i -> "S C" + i % 2);

    assertThat(table.runPass(GUARDED, 0.1).getFirst().limitBreaches()).isEmpty();
    assertThat(table.addRows("S C2").runPass(GUARDED, 0.1).getFirst().limitBreaches()).hasSize(1);
  }

  @Test
  void mergeLeavesApproximateRules() {
    assertThat(
            new TextTable("phone street", "phone ~> street")
                .addRows("555 Elm", "555 Oak")
                .repairRows(MERGE))
        .isEmpty();
  }

  private static TextTable createBridgedStates(String directive) {
    return new TextTable("zip area state", "zip -> state", "area -> state", directive)
        .addRows("05401 212 NY")
        .addRows(3, _ -> "05401 802 VT")
        .addRows(4, _ -> "10027 212 NY");
  }
}
