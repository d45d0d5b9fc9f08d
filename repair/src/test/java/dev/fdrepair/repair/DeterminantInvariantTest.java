package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.fdrepair.core.table.CellOrigin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One contradicting dependent is no reason to replace or erase its determinant. */
class DeterminantInvariantTest {
  private static final int SHIP_COUNT = 120;
  private static final String HEADER = "ship berth port country day";

  static LongStream listSeeds() {
    return LongStream.range(0, 8);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "prefer latest day for port",
        "prefer edits for port",
        "prefer majority for port",
        "trust day = '1' weight 5",
        "ignore port = 'TBD'"
      })
  void keyStaysUnderEachDirective(String directive) {
    for (long seed : listSeeds().toArray()) {
      var table = new VersionedTable(HEADER, "ship -> port", directive).addRows(drawVoyages(seed));
      List<String> expected = getColumn(table, 0);

      table.runPass();

      assertThat(getColumn(table, 0)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void keyStaysIfAReferenceTableContradictsAllItsRows() {
    var table =
        new VersionedTable("zip city", "zip -> city from zips")
            .addRows(7, _ -> "55305 Minnetonka")
            .addRows(3, _ -> "55345 Minnetonka")
            .addRows(200, row -> (60000 + row / 2 * 37) + " Town" + row / 2);
    table.setReferenceValue(0, "55305", "Hopkins");

    table.runPass();

    assertThat(table.getRows().subList(0, 7)).containsOnly("55305 Hopkins");
  }

  @Test
  void moveKeepsTheKeysOfTheCustomer() {
    var random = new SplittableRandom(1);
    var table =
        new VersionedTable(
            "customer phone address street",
            "customer -> phone, address",
            "phone -> street",
            "address -> street");
    for (int customer = 0; customer < 200; customer++) {
      String line =
          "C%d %d A%d %s"
              .formatted(
                  customer,
                  random.nextInt(2_000_000, 9_999_999),
                  random.nextInt(100_000, 999_999),
                  drawName(random));
      table.addRows(10, _ -> line);
    }
    table.runPass();
    String keys = table.getRow(3).substring(0, "C0 2000000".length());
    String address = "A555123 " + drawName(random);
    table.writeCells(CellOrigin.EDIT, 3, "address=" + address.replace(" ", " street="));

    table.runPass();

    assertThat(table.getRows().subList(0, 10)).containsOnly(keys + " " + address);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyChangedRowsLeaveTheGroupOfAProtectedDependent(long seed) {
    var random = new SplittableRandom(seed);
    int policyCount = 5 * random.nextInt(1, 10);
    var table =
        new VersionedTable(
                "policy plan premium", "policy -> plan", "plan -> premium", "protect premium")
            .addRows(
                4 * policyCount,
                row -> "P%d L%d %d00".formatted(row % policyCount, row % 5, 12 + row % 5));
    table.runPass();
    List<String> previousRows = table.getRows();
    double editedShare = random.nextDouble(0.1, 0.9);
    var editedRows = new BitSet();
    for (int row = 5; row < previousRows.size(); row += 5) {
      if (row == 5 || random.nextDouble() < editedShare) {
        editedRows.set(row);
        table.writeCells(seed % 2 == 0 ? CellOrigin.EDIT : CellOrigin.LOAD, row, "premium=1764");
      }
    }

    table.runPass();

    assertThat(IntStream.range(0, previousRows.size()).filter(row -> !editedRows.get(row)))
        .allSatisfy(row -> assertThat(table.getRow(row)).isEqualTo(previousRows.get(row)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void impliedRuleDoesNotChangeTheRepair(long seed) {
    String[] rows = drawVoyages(seed);
    var table = new VersionedTable(HEADER, "ship -> port", "port -> country").addRows(rows);
    table.runPass();

    for (String rule :
        List.of("ship, berth -> port", "ship -> port where day = '1'", "ship -> country")) {
      var extended =
          new VersionedTable(HEADER, "ship -> port", "port -> country", rule).addRows(rows);
      extended.runPass();
      assertThat(getColumn(extended, 0)).as(rule).isEqualTo(getColumn(table, 0));
      if (!rule.endsWith("country")) {
        assertThat(extended.getRows()).as(rule).isEqualTo(table.getRows());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"200, 0", "260, 1"})
  void detachingManyRowsThatAgreeOnAProtectedValueExceedsTheLimit(int rowCount, int expectedCount) {
    var table =
        new TextTable("plan premium", "plan -> premium", "protect premium")
            .addRows(rowCount, _ -> "L0 1764")
            .addRows(5000, row -> "L" + row % 5 + " " + (1200 + 120 * (row % 5)));

    assertThat(table.runPass(RepairPolicy.GUARDED, 0.5).getFirst().limitBreaches())
        .hasSize(expectedCount)
        .allMatch(message -> message.contains("agree on a protected value"));
  }

  @Test
  void impliedRuleIsEnforcedWhereANullBreaksItsChain() {
    var table =
        new VersionedTable("ship port country", "ship -> port, country", "port -> country")
            .addRows(9, _ -> "V1 - Norway")
            .addRows("V1 - Norwya", "V2 Bergen Norwya")
            .addRows(9, _ -> "V2 Oslo Norway");

    table.runPass();

    assertThat(table.getRows()).containsOnly("V1 - Norway", "V2 Oslo Norway");
  }

  /** Through the subsumed rule, a berth seems to determine the ship and so to be a witness. */
  @Test
  void subsumedRuleAddsNoSupportAgainstAnEdit() {
    var random = new SplittableRandom(1);
    var table =
        new VersionedTable(
            "ship signal berth pier",
            "ship -> signal",
            "signal -> ship",
            "berth -> pier",
            "pier -> berth",
            "ship, berth -> signal");
    for (int ship = 0; ship < SHIP_COUNT; ship++) {
      String prefix = "V" + ship + " " + drawName(random);
      table.addRows(30, row -> prefix + " Q" + row + " P" + row);
    }
    table.runPass();
    String signal = drawName(random);
    table.writeCells(CellOrigin.EDIT, 0, "signal=" + signal);

    table.runPass();

    assertThat(getColumn(table, 1).subList(0, 30)).containsOnly(signal);
  }

  /**
   * Gives some rows of every fifth ship one wrong port: another ship's, a new one, a typo, a marker
   * or NULL. They may be a minority, half or a majority.
   */
  private static String[] drawVoyages(long seed) {
    var random = new SplittableRandom(seed);
    List<String> ports = IntStream.range(0, SHIP_COUNT).mapToObj(_ -> drawName(random)).toList();
    List<String> lines = new ArrayList<>();
    for (int ship = 0; ship < SHIP_COUNT; ship++) {
      String port = ports.get(ship);
      String wrongPort =
          List.of(ports.get(random.nextInt(SHIP_COUNT)), drawName(random), port + "x", "TBD", "-")
              .get(random.nextInt(5));
      int rowCount = random.nextInt(2, ship % 4 == 0 ? 40 : 8);
      int wrongRowCount = ship % 5 == 0 ? random.nextInt(1, rowCount) : 0;
      for (int row = 0; row < rowCount; row++) {
        lines.add(
            "V%d Q%d %s N%d %d"
                .formatted(
                    1000 + ship,
                    random.nextInt(4),
                    row < wrongRowCount ? wrongPort : port,
                    ship % 7,
                    random.nextInt(1, 3)));
      }
    }
    return lines.toArray(String[]::new);
  }

  private static String drawName(SplittableRandom random) {
    return random
        .ints(9, 'a', 'z' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static List<String> getColumn(VersionedTable table, int column) {
    return table.getRows().stream()
        .map(row -> Splitter.on(' ').splitToList(row).get(column))
        .toList();
  }
}
