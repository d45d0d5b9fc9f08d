package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.check.GroupSample;
import dev.fdrepair.repair.check.RuleChecker;
import dev.fdrepair.repair.check.RuleReport;
import dev.fdrepair.repair.verify.RuleViolations;
import dev.fdrepair.repair.verify.Verifier;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerifyAndCheckTest {
  @Test
  void verifyFindsOneViolationAmongManyKeyRanges() {
    var table =
        new TextTable("key left right", "key -> left, right")
            .addRows(9000, i -> "K" + i / 2 + " L" + i / 4 + " R")
            .addRows("K17 L8 -");
    table.setMemoryBudget(16 << 10);

    assertThat(table.runJob(Verifier::verifyTable))
        .containsOnly(List.of(new RuleViolations(0, 0, 0), new RuleViolations(1, 1, 3)));
  }

  @Test
  void verifyDistinguishesNullFromEmptyAndKeysWithEqualConcatenation() {
    var table =
        new TextTable("value first second", "first, second -> value")
            .addRows("1 a bc", "2 ab c", " x y", "- x y");

    assertThat(table.runJob(Verifier::verifyTable).getFirst())
        .containsExactly(new RuleViolations(0, 1, 2));
  }

  @Test
  void checkCountsViolationsAndShowsTheWorstGroupFirst() {
    var table =
        new TextTable("zip city", "zip -> city")
            .addRows("1 A", "1 B", "2 C", "2 C", "2 C", "2 -", "2 -", "3 D", "- E");

    RuleReport report = checkRule(table);

    assertThat(
            List.of(
                report.applicableRowCount(),
                report.violatingGroupCount(),
                report.violatingRowCount(),
                report.minorityRowCount()))
        .containsExactly(8L, 2L, 7L, 3L);
    assertThat(report.samples())
        .hasSize(2)
        .startsWith(
            new GroupSample(
                List.of(Value.of("2")),
                5,
                List.of(new ValueCount(Value.of("C"), 3), new ValueCount(null, 2))));
  }

  @Test
  void checkReportsAPlaceholder() {
    RuleReport report =
        checkRule(
            new TextTable("phone street", "phone -> street")
                .addRows(1000, i -> (i < 300 ? "000" : "P" + i) + " S" + i));

    assertThat(report.placeholders())
        .map(GroupSample::key)
        .containsExactly(List.of(Value.of("000")));
  }

  @Test
  void checkReportsAFalseRuleWithoutCallingItsKeysPlaceholders() {
    RuleReport report =
        checkRule(
            new TextTable("state city", "state -> city")
                .addRows(1000, i -> "S" + i % 5 + " C" + i % 100));

    assertThat(report.minorityRowCount()).isEqualTo(950);
    assertThat(report.placeholders()).isEmpty();
  }

  private static RuleReport checkRule(TextTable table) {
    return table.runJob(context -> RuleChecker.checkTable(context, 1)).getFirst().getFirst();
  }
}
