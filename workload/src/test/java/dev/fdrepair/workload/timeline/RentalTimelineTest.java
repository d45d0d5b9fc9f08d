package dev.fdrepair.workload.timeline;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.workload.timeline.Event.RowUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RentalTimelineTest {
  private static final Timeline TIMELINE = Timeline.generate("rental", 20_000, 4, 1);
  private static final Map<Integer, List<String>> TRUE_ROWS = new HashMap<>();
  private static final List<WrongCell> WRONG_CELLS = new ArrayList<>();

  /** A written or loaded value that differed from the truth at that time. */
  private record WrongCell(String cause, int column, String value, String trueValue) {}

  @BeforeAll
  static void replayEvents() {
    for (Event event : TIMELINE.events()) {
      switch (event) {
        case Event.TruthChange change -> TRUE_ROWS.put(change.rowId(), change.cells());
        case Event.Write write -> collectWrongCells(write.update());
        case Event.Load load -> load.rows().forEach(RentalTimelineTest::collectWrongCells);
        case Event.NightEnd _ -> {}
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"driver_no", "plate", "account_no"})
  void entitiesHaveOneTo300Rows(String keyColumn) {
    int column = getColumnIndex(keyColumn);
    LongSummaryStatistics rowCounts =
        TRUE_ROWS.values().stream()
            .map(row -> row.get(column))
            .filter(key -> !key.isEmpty())
            .collect(groupingBy(key -> key, counting()))
            .values()
            .stream()
            .collect(Collectors.summarizingLong(Long::longValue));
    assertThat(rowCounts.getMin()).isEqualTo(1);
    assertThat(rowCounts.getMax()).isBetween(150L, 300L);
  }

  @Test
  void driverAndVehicleAreIndependent() {
    int driver = getColumnIndex("driver_no");
    int plate = getColumnIndex("plate");
    long pairCount =
        TRUE_ROWS.values().stream().map(row -> row.get(driver) + row.get(plate)).distinct().count();
    assertThat((double) pairCount / TRUE_ROWS.size()).isGreaterThan(0.9);
  }

  @Test
  void copiedKeysBelongToOtherEntities() {
    int column = getColumnIndex("licence_no");
    Set<String> trueKeys =
        TRUE_ROWS.values().stream().map(row -> row.get(column)).collect(Collectors.toSet());
    assertThat(selectWrongCells("key of a copied record", column))
        .hasSizeGreaterThan(10)
        .allMatch(cell -> trueKeys.contains(cell.value()));
  }

  @Test
  void brokerWritesNamesInUpperCase() {
    assertThat(selectWrongCells("broker format", getColumnIndex("driver_name")))
        .hasSizeGreaterThan(300)
        .allMatch(cell -> cell.value().equals(cell.trueValue().toUpperCase(Locale.ROOT)));
  }

  @Test
  void onlyCausesThatNameAnErrorWriteWrongValues() {
    assertThat(WRONG_CELLS.stream().map(WrongCell::cause).distinct())
        .contains("agent typo", "agent key of another rental", "stale contact export")
        .doesNotContain(
            "load", "insert", "agent", "agent correction", "synchronization", "workshop");
  }

  private static void collectWrongCells(RowUpdate update) {
    List<String> trueRow = Objects.requireNonNull(TRUE_ROWS.get(update.rowId()));
    for (var cell : update.valuesByColumn().entrySet()) {
      String trueValue = trueRow.get(cell.getKey());
      if (!cell.getValue().equals(trueValue)) {
        WRONG_CELLS.add(new WrongCell(update.cause(), cell.getKey(), cell.getValue(), trueValue));
      }
    }
  }

  private static List<WrongCell> selectWrongCells(String cause, int column) {
    return WRONG_CELLS.stream()
        .filter(cell -> cell.cause().equals(cause) && cell.column() == column)
        .toList();
  }

  private static int getColumnIndex(String name) {
    return TIMELINE.schema().getColumnIndex(name);
  }
}
