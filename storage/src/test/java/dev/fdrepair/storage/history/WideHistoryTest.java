package dev.fdrepair.storage.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ExemptionMark;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WideHistoryTest {
  /** Linear time is under a second, and quadratic time is 10^11 steps. */
  @Test
  void overwriteOfAllCellsTakesLinearTime() {
    int columnCount = 300_000;
    var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));

    assertTimeoutPreemptively(Duration.ofMinutes(1), () -> overwriteCells(history, columnCount, 2));

    assertThat(history.findColumnsChangedAfter(1, columnCount).cardinality())
        .isEqualTo(columnCount);
  }

  @Test
  void wideHistoryKeepsTheChangesAndMarksOfEachCell() {
    int columnCount = 100;
    var original = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));
    overwriteCells(original, columnCount, 2);
    overwriteCells(original, columnCount, 3);
    original.setException(70, new ExemptionMark(7, List.of(5)), 4);
    original.setException(80, new ExemptionMark(8, List.of(90)), 4);
    var history = HistoryRecord.parseHistory(original.packHistory());

    overwriteCells(history, 10, 5);

    assertThat(HistoryMessages.toMessage(history).getCellsCount()).isEqualTo(columnCount);
    for (int column = 0; column < columnCount; column++) {
      assertThat(history.isChangedAfter(column, 4)).isEqualTo(column < 10);
      assertThat(history.getCell(column, null).exception() != null).isEqualTo(column == 80);
    }
  }

  private static void overwriteCells(HistoryRecord history, int columnCount, long position) {
    Value oldValue = Value.of("old");
    var change = new CellChange(CellOrigin.EDIT, position, oldValue, Value.of("v" + position));
    for (int column = columnCount - 1; column >= 0; column--) {
      history.recordChange(column, oldValue, change, position);
    }
  }
}
