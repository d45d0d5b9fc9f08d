package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.check.RuleChecker;
import dev.fdrepair.repair.check.RuleReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An excepted cell keeps its value, and its row is outside every rule that names its column. */
class ExceptionInvariantTest {
  @Test
  void exemptRowsDoNotMakeTheirKeyAPlaceholder() {
    VersionedTable table = createTableWithLargeException();

    table.runPass();

    assertThat(table.getRows().subList(0, 480)).containsOnly("PL0 1500.00 USD");
    assertThat(table.getRows().subList(480, 567)).containsOnly("PL0 1200.00 USD");
  }

  @Test
  void checkOmitsExemptRows() {
    List<RuleReport> reports =
        createTableWithLargeException()
            .runJob(context -> RuleChecker.checkTable(context, 1))
            .getFirst();

    assertThat(reports).extracting(RuleReport::applicableRowCount).containsExactly(4087L, 4567L);
    assertThat(reports.getFirst().samples().getFirst().rowCount()).isEqualTo(87);
    assertThat(reports.getFirst().placeholders()).isEmpty();
  }

  @Test
  void fallbackKeepsExceptedCells() {
    var table =
        new VersionedTable(
                "policy customer branch",
                "policy -> branch",
                "customer -> branch",
                "protect policy, customer")
            .addRows(60, row -> "P%d C%1$d B%1$d".formatted(row / 6))
            .addRows("P1 C2 B1", "P2 C3 B2", "P3 C4 B3");
    table.addException(0, "branch", "confirmed");

    table.runPass(VersionedTable.FALLBACK_ONLY);

    assertThat(table.getRows().subList(0, 2)).containsExactly("P0 C0 confirmed", "P0 C0 B0");
  }

  @Test
  void exceptedCellsNeitherVoteNorChangeUnderMerge() {
    var table = new VersionedTable("k v", "k -> v").addRows(5, _ -> "K right").addRows("K typo");
    IntStream.range(0, 3).forEach(row -> table.addException(row, "v", "confirmed"));

    table.runPass(new RepairOptions(RepairPolicy.MERGE, 1, 1));

    assertThat(table.getRows().subList(0, 3)).containsOnly("K confirmed");
    assertThat(table.getRows().subList(3, 6)).containsOnly("K right");
  }

  @Test
  void exemptRowKeepsAPlaceholderKey() {
    var table =
        new VersionedTable("phone street", "phone -> street")
            .addRows(30, row -> "555-0100 Elm" + row * 37)
            .addRows(800, row -> "555-%d Oak%1$d".formatted(1000 + row / 4));
    table.addException(0, "street", "Main");

    table.runPass();

    assertThat(table.getRows().subList(0, 2)).containsExactly("555-0100 Main", "- Elm37");
  }

  @Test
  void rowWithAnExceptedKeyCellEntersNoGroup() {
    var table =
        new VersionedTable(
                "policy plan tier premium", "policy -> plan, tier", "plan, tier -> premium")
            .addRows(
                360,
                row ->
                    "P%d plan%d T%d %d"
                        .formatted(
                            row / 6,
                            row / 6 % 5,
                            row / 6 % 3,
                            100 + row / 6 % 5 * 40 + row / 6 % 3 * 7))
            .addRows("P0 plan1 T0 140");
    table.addException(360, "plan", "plan1");
    table.runPass();
    table.writeCells(CellOrigin.EDIT, 1, "tier=T1");

    table.runPass();

    assertThat(table.getCell(360, "premium")).isEqualTo("140");
  }

  @Test
  void abortNamesNoExemptRow() {
    var table = new VersionedTable("k v", "k -> v", "protect k, v").addRows("K a", "K b", "K c");
    table.addException(0, "v", "a");

    assertThatThrownBy(table::runPass).hasMessageContaining("rows (1) and (2) conflict");
  }

  private static VersionedTable createTableWithLargeException() {
    var table =
        new VersionedTable("plan premium currency", "plan -> premium, currency")
            .addRows(560, _ -> "PL0 1200.00 USD")
            .addRows(7, row -> "PL0 1200.0%d USD".formatted(row + 1))
            .addRows(4000, row -> "PL%d %d.00 USD".formatted(1 + row % 20, 1320 + row % 20 * 120));
    IntStream.range(0, 480).forEach(row -> table.addException(row, "premium", "1500.00"));
    return table;
  }
}
