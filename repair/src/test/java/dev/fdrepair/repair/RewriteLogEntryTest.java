package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.pass.RepairPass;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The ids and counts with which a pass logs its rewrites. */
class RewriteLogEntryTest {
  @Test
  void placeholderAndVoteForNullHaveDifferentClassIds() {
    Map<String, Rewrite> rewrites =
        new TextTable(
                "account status phone street",
                "account -> status",
                "phone -> street where status = 'open'",
                "ignore street = 'TBD'")
            .addRows("X opne 999-999-9999 -", "Y opne 999-999-9999 TBD")
            .addRows(40, row -> "B%d open 999-999-9999 Elm%d".formatted(row, row * 13))
            .addRows(8, _ -> "X open - Main1")
            .addRows(8, _ -> "Y open - Main2")
            .addRows(800, row -> "A%d open 617-555-%1$d Oak%1$d".formatted(1000 + row / 4))
            .repairRows(RepairPolicy.GUARDED);

    assertThat(rewrites.get("1 street=- vote").classId())
        .isNotEqualTo(rewrites.get("2 phone=- placeholder").classId());
  }

  @Test
  void rowsShareADecisionOnlyIfAllTheirRepairsAreEqual() {
    Map<String, Rewrite> rewrites =
        new TextTable(
                "account zip email name plan fee",
                "plan -> fee",
                "account -> zip",
                "protect fee",
                "email ~> name")
            .addRows(
                200,
                row ->
                    row == 0 || row == 7
                        ? "A0 1000x u0@example.com Name0_Smity P0 " + (row == 0 ? "5.00" : "5.0y")
                        : "A%1$d %2$d u%1$d@example.com Name%1$d_Smith P%3$d %4$d.00"
                            .formatted(row / 10, 10_000 + row / 10 * 37, row % 7, row % 7 * 10 + 5))
            .repairRows(RepairPolicy.GUARDED);

    assertThat(rewrites.get("0 name=Name0_Smith vote").decision().id())
        .isNotEqualTo(rewrites.get("7 plan=- detach").decision().id());
  }

  @ParameterizedTest
  @EnumSource
  void explanationCountsCellsAndNotWeights(RepairPolicy policy) {
    Map<String, Rewrite> rewrites =
        new TextTable("zip city feed", "zip -> city", "trust feed = 'crm' weight 10")
            .addRows("Z Boston crm", "Z Boston crm", "Z Bostn web", "Z - crm")
            .repairRows(policy);

    assertThat(rewrites.get("2 city=Boston vote").explanation().topValues())
        .containsExactly(
            new ValueCount(Value.of("Boston"), 2),
            new ValueCount(Value.of("Bostn"), 1),
            new ValueCount(null, 1));
  }

  @Test
  void rewriteOfAnInsertedCellOverrulesAClient() {
    var table = new VersionedTable("zip city", "zip -> city").addRows(6, _ -> "Z Boston");
    table.runPass();
    table.insertRow("Z Bostn");

    RepairResult result =
        table
            .runJob(context ->
                RepairPass.runFullPass(context, new RepairOptions(RepairPolicy.GUARDED, 1, 1)))
            .getFirst();

    assertThat(result.rewritesByBatch().getFirst())
        .map(Rewrite::overrulesEdit)
        .containsExactly(true);
  }
}
