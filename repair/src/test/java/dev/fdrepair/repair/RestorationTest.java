package dev.fdrepair.repair;

import static dev.fdrepair.core.table.CellOrigin.LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A row that a load has damaged gets its accepted values again, without a lookup. */
class RestorationTest {
  private static final int ROWS_PER_PHONE = 10;
  private static final int ROWS_PER_ZIP = 50;

  @AutoClose private final Environment environment = Environment.createReal();

  private final VersionedTable table =
      new VersionedTable(
              "phone zip city county region area",
              "area -> region",
              "phone -> zip, region",
              "zip -> city",
              "city -> county",
              "county -> region")
          .addRows(
              2000, row -> createName(0, row / ROWS_PER_PHONE) + createAddress(row / ROWS_PER_ZIP))
          .addRows(2, _ -> "pair" + createAddress(0));

  @BeforeEach
  void acceptRows() {
    assertThat(table.runPass()).isEmpty();
  }

  @Test
  void dependentsOfARestoredKeyComeFromTheHistory() {
    table.writeCells(LOAD, 0, copyCells(100, "zip", "city", "county", "region"));

    List<Rewrite> rewrites = listRewrites();

    assertThat(rewrites)
        .map(rewrite -> String.valueOf(rewrite.newValue()))
        .containsExactly(createName(1, 0), createName(2, 0), createName(3, 0), createName(4, 0));
    assertThat(rewrites)
        .map(rewrite -> rewrite.explanation().cellCount())
        .containsExactly((long) ROWS_PER_PHONE, 1L, 1L, 1L);
  }

  @Test
  void dependentThatChangedInTheWholeGroupKeepsItsNewValue() {
    table.writeCells(LOAD, 0, copyCells(100, "zip", "city", "county", "region"));
    IntStream.range(1, ROWS_PER_ZIP).forEach(row -> table.writeCells(LOAD, row, "city=Newtown"));

    table.runPass();

    assertThat(table.getRow(0)).isEqualTo(table.getRow(1)).contains("Newtown");
  }

  @Test
  void dependentOfAMisspelledKeyIsLookedUp() {
    table.writeCells(LOAD, 0, "zip=" + table.getCell(0, "zip") + "x city=Newtown");

    assertThat(listRewrites())
        .map(rewrite -> rewrite.explanation().cellCount())
        .containsExactly((long) ROWS_PER_PHONE, ROWS_PER_ZIP + 1L);
  }

  @Test
  void dependentThatAnEarlierLoadChangedIsLookedUp() {
    table.writeCells(LOAD, 0, copyCells(200, "city"));
    table.writeCells(LOAD, 0, copyCells(100, "city", "county", "region"));
    table.writeCells(LOAD, 0, copyCells(100, "zip"));

    table.runPass();

    assertThat(table.getRow(0)).isEqualTo(table.getRow(1)).endsWith(createAddress(0));
  }

  @Test
  void reloadedRowOfAPairTakesTheOtherRowsValues() {
    int row = table.getRowCount() - 1;
    table.writeCells(LOAD, row, copyCells(100, "zip"));

    table.runPass();

    assertThat(List.of(table.getRow(row - 1), table.getRow(row)))
        .containsOnly("pair" + createAddress(0));
  }

  @Test
  void keyThatWasReloadedWithoutItsDependentsIsRestored() {
    table.writeCells(LOAD, 0, copyCells(100, "area"));

    assertThat(listRewrites())
        .singleElement()
        .returns(createName(5, 0), rewrite -> String.valueOf(rewrite.newValue()))
        .returns(RewriteReason.KEY_RECOVERY, Rewrite::reason);
  }

  @Test
  void keyThatWasReloadedWithItsDependentsStays() {
    table.writeCells(LOAD, 0, copyCells(100, "phone", "zip", "city", "county", "region", "area"));
    table.writeCells(LOAD, 0, "region=" + table.getCell(100, "region") + "x");

    table.runPass();

    assertThat(table.getRow(0)).isEqualTo(table.getRow(100));
  }

  @Test
  void restoredTypoHasAHigherConfidenceThanARestoredPlausibleValue() {
    table.writeCells(LOAD, 0, "region=" + table.getCell(0, "region") + "x");
    table.writeCells(LOAD, 500, copyCells(100, "region"));

    assertThat(listRewrites())
        .map(rewrite -> rewrite.decision().confidence())
        .satisfiesExactly(
            typo -> assertThat(typo).isGreaterThan(0.99f),
            plausible -> assertThat(plausible).isBetween(0.9f, 0.98f));
  }

  private String copyCells(int row, String... columns) {
    return Arrays.stream(columns)
        .map(column -> column + "=" + table.getCell(row, column))
        .collect(Collectors.joining(" "));
  }

  private List<Rewrite> listRewrites() {
    WorkingTable rows = table.createWorkingTable();
    return new InMemoryCluster(environment.scheduler(), 1)
        .runJob(exchange ->
            RepairPass.runFullPass(
                new WorkerContext(
                    rows.getSchema(),
                    rows.getRuleSet(),
                    List.of(rows.getSnapshot().getBatch(0)),
                    exchange,
                    environment.scheduler(),
                    64 << 20,
                    ScratchSpace.HEAP,
                    _ -> {}),
                new RepairOptions(RepairPolicy.GUARDED, 1, 1)))
        .getFirst()
        .rewritesByBatch()
        .getFirst();
  }

  private static String createAddress(int zip) {
    return IntStream.rangeClosed(1, 5)
        .mapToObj(column -> " " + createName(column, zip))
        .collect(Collectors.joining());
  }

  private static String createName(int column, int entity) {
    return Long.toString(Hashes.mixBits(1000L * column + entity + 1) >>> 24, 32);
  }
}
