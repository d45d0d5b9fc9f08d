package dev.fdrepair.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryRecordTest {
  private static final int ZIP = 1;
  private static final int CITY = 2;
  private static final long INSERT_POSITION = 3;
  private static final long EDIT_TIME = 1_800_000_000_000L;
  private static final Value BOSTON = Value.of("Boston");
  private static final Value AUSTIN = Value.of("Austin");
  private static final ExemptionMark MARK = new ExemptionMark(7, List.of(ZIP));

  @Test
  void editOfFormatVersion1KeepsItsTime() {
    assertThat(readCity(decodeVersion1(5, 0)).changes())
        .containsExactly(new CellChange(CellOrigin.EDIT, EDIT_TIME, null, BOSTON));
  }

  @Test
  void insertOfFormatVersion1IsNoEdit() {
    CellHistory city = readCity(decodeVersion1(INSERT_POSITION, 0));

    assertThat(city.getOrigin()).isEqualTo(CellOrigin.INSERT);
    assertThat(city.getWriteTime()).isEqualTo(EDIT_TIME);
  }

  @Test
  void overruledEditOfFormatVersion1ReappearsWhenAllRewritesAreUndone() {
    HistoryRecord history = decodeVersion1(5, 2);
    history.recordUndo(CITY, Value.of("Dallas"), AUSTIN, new WriteStamp(20, 1));
    assertThat(readCity(history).findLastEdit()).isNull();

    history.recordUndo(CITY, AUSTIN, BOSTON, new WriteStamp(30, 2));

    assertThat(readCity(history).changes())
        .containsExactly(new CellChange(CellOrigin.EDIT, EDIT_TIME, null, BOSTON));
  }

  @Test
  void editSurvivesAnyNumberOfLoadsAndRewrites() {
    var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));
    var edit = new CellChange(CellOrigin.EDIT, 2, AUSTIN, BOSTON);
    history.recordChange(CITY, AUSTIN, edit, 2);
    for (int position = 3; position < 40; position += 2) {
      history.recordChange(
          CITY, BOSTON, new CellChange(CellOrigin.LOAD, position, BOSTON, AUSTIN), position);
      history.recordChange(
          CITY, AUSTIN, new CellChange(CellOrigin.REWRITE, position, AUSTIN, BOSTON), position + 1);
    }

    assertThat(readCity(history).findLastEdit()).isEqualTo(edit);
    // The changes up to the last load, the edit, and the last rewrite.
    assertThat(readCity(history).changes()).hasSize(CellHistory.RETAINED_CHANGE_COUNT + 2);
  }

  @ParameterizedTest
  @CsvSource({"LOAD, 1, true", "EDIT, 2, true", "EDIT, 3, false", "REWRITE, 1, false"})
  void exceptionLapsesWhenAUserChangesTheCellOrItsDeterminant(
      CellOrigin origin, int column, boolean lapses) {
    var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));
    markCity(history);

    history.recordChange(column, AUSTIN, new CellChange(origin, 4, AUSTIN, BOSTON), 4);

    assertThat(readCity(history).exception())
        .isEqualTo(
            lapses
                ? null
                : new ExemptionMark(
                    7, List.of(ZIP), origin.isMadeByPass() ? List.of() : List.of(column)));
    assertThat(history.findColumnsChangedAfter(3, 4).get(CITY)).isEqualTo(!origin.isMadeByPass());
  }

  @Test
  void changeOfAnotherColumnIsNoChangeOfAMarkedCell() {
    var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));
    markCity(history);

    history.recordChange(3, AUSTIN, new CellChange(CellOrigin.LOAD, 4, AUSTIN, BOSTON), 4);
    history.recordWrite(BitSet.valueOf(new byte[] {1 << CITY}), 4);

    assertThat(history.isChangedAfter(CITY, 2)).isFalse();
  }

  /**
   * Step {@code i} has the position {@code 10 * (i + 1)}, and is an edit, load, rewrite or undo
   * with its new value. Flag {@code i} says whether the cell has changed since just before that
   * step.
   */
  @ParameterizedTest
  @CsvSource({
    "Rb Ua, 01",
    "Eb Rc Ub, 101",
    "Rb Rc Ub, 101",
    "Rb Rc Ub Ua, 0111",
    "Rb Ua Rc Ua, 0101",
    "Rb Rc Rb Ua, 0111",
    "Rb Rc Rd Re Rf Ue, 111101",
    "Rb Ua Ec, 111",
    "Rb La Rb Rc Ub, 10001",
    "Rb Ua Rb Ua Rb Ua Rb Ua Rb Ua, 0111010101"
  })
  void undoIsAChangeOnlySinceTheUndoneRewrite(String steps, String expectedFlags) {
    assertThat(replaySteps(steps, 1)).isEqualTo(expectedFlags + "0");
    assertThat(replaySteps(steps, 600)).isEqualTo(expectedFlags + "0");
  }

  private static String replaySteps(String steps, int valueLength) {
    var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));
    var origins = Map.of('E', CellOrigin.EDIT, 'L', CellOrigin.LOAD, 'R', CellOrigin.REWRITE);
    Value value = Value.of("a".repeat(valueLength));
    int position = 0;
    for (String step : steps.split(" ", -1)) {
      position += 10;
      Value newValue = Value.of(step.substring(1).repeat(valueLength));
      CellOrigin origin = origins.get(step.charAt(0));
      if (origin == null) {
        history.recordUndo(ZIP, value, newValue, new WriteStamp(position, position));
      } else {
        history.recordChange(
            ZIP, value, new CellChange(origin, position, value, newValue), position);
      }
      value = newValue;
      history = HistoryRecord.parseHistory(history.packHistory());
    }

    var flags = new StringBuilder();
    for (int marker = 5; marker < position + 10; marker += 10) {
      flags.append(history.isChangedAfter(ZIP, marker) ? 1 : 0);
    }
    return flags.toString();
  }

  @ParameterizedTest
  @CsvSource({"2", "3", "9"})
  void repeatedLoadEndsNoExceptionAfterAnyNumberOfRewrites(int rewriteCount) {
    var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));
    markCity(history);
    Value value = AUSTIN;
    for (int position = 3; position < 3 + rewriteCount; position++) {
      Value newValue = Value.of("zip" + position);
      history.recordChange(
          ZIP, value, new CellChange(CellOrigin.REWRITE, position, value, newValue), position);
      value = newValue;
    }

    history.recordChange(ZIP, value, new CellChange(CellOrigin.LOAD, 20, value, AUSTIN), 20);

    assertThat(readCity(history).exception()).isEqualTo(MARK);
  }

  @Test
  void undoOfAPassIsNoChangeAfterThatPass() {
    var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));
    history.recordChange(ZIP, AUSTIN, new CellChange(CellOrigin.REWRITE, 4, AUSTIN, BOSTON), 4);

    history.recordUndo(ZIP, BOSTON, AUSTIN, new WriteStamp(8, 8));

    assertThat(history.isChangedAfter(ZIP, 4)).isFalse();
  }

  @Test
  void exceptionLapsesIfItsDeterminantWasChangedBeforeTheCommit() {
    var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(1, 1));
    history.recordWrite(BitSet.valueOf(new byte[] {1 << ZIP}), 3);

    history.recordChange(ZIP, AUSTIN, new CellChange(CellOrigin.EDIT, 3, AUSTIN, BOSTON), 3);

    markCity(history);

    assertThat(readCity(history).exception()).isNull();
  }

  private static void markCity(HistoryRecord history) {
    history.setException(CITY, MARK, 2);
  }

  private static HistoryRecord decodeVersion1(long writePosition, int rewriteCount) {
    return new HistoryRecord(
        StoredRowHistory.newBuilder()
            .setWritePosition(10)
            .setInsertPosition(INSERT_POSITION)
            .addStamps(
                StoredCellStamp.newBuilder()
                    .setWritePosition(writePosition)
                    .setEditTimeMillis(EDIT_TIME)
                    .setRewriteCount(rewriteCount)
                    .setColumns(ByteString.copyFrom(new byte[] {1 << CITY})))
            .build());
  }

  private static CellHistory readCity(HistoryRecord history) {
    return HistoryDecoder.decodeHistory(history.packHistory().getBytes())
        .toRowHistory(Iterators.cycle(BOSTON), 0)
        .getCell(CITY);
  }
}
