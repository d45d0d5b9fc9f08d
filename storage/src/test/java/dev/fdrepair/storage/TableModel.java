package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.Cell;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The plain definition of a table: a map of rows, copied for every snapshot. */
final class TableModel {
  /**
   * @param changePosition when a client or a load last changed the cell, superseded its rewrite or
   *     ended its exception
   * @param rewritePosition the marker of the last patch that changed it
   * @param writtenChanges the changes just after the last insert, edit or load; null once a patch
   *     has replaced a long value, or undone other than the last rewrite
   * @param replacedValues the old values of the rewrites since {@code writtenChanges} that are not
   *     undone
   */
  record ModelCell(
      String value,
      long writePosition,
      long valuePosition,
      long changePosition,
      long rewritePosition,
      CellHistory history,
      List<CellChange> writtenChanges,
      List<Value> replacedValues) {
    static ModelCell createWritten(
        Value value, long position, long valuePosition, CellHistory history) {
      return new ModelCell(
          Objects.toString(value, null),
          position,
          valuePosition,
          position,
          0,
          history,
          history.changes(),
          List.of());
    }

    ModelCell withWrite(Value newValue, CellOrigin origin, long position, long time) {
      if (Objects.equals(Value.ofNullable(value), newValue)) {
        return new ModelCell(
            value,
            position,
            valuePosition,
            changePosition,
            rewritePosition,
            history,
            writtenChanges,
            replacedValues);
      }
      var change = new CellChange(origin, time, Value.ofNullable(value), newValue);
      CellHistory changed = history.withChange(change);
      return createWritten(
          newValue,
          position,
          repeatsReplacedValue(newValue, origin) ? valuePosition : position,
          changed);
    }

    /**
     * Whether a write is a load of the first or one of the last three values that passes replaced.
     */
    boolean repeatsReplacedValue(Value newValue, CellOrigin origin) {
      return origin == CellOrigin.LOAD
          && IntStream.range(0, replacedValues.size())
              .filter(index -> index == 0 || index >= replacedValues.size() - 3)
              .anyMatch(index -> Objects.equals(replacedValues.get(index), newValue));
    }

    boolean isChangedAfter(long position) {
      return valuePosition > position;
    }

    ModelCell withChangePosition(long position) {
      return new ModelCell(
          value,
          writePosition,
          valuePosition,
          Math.max(changePosition, position),
          rewritePosition,
          history,
          writtenChanges,
          replacedValues);
    }

    ModelCell withException(ExemptionMark mark, long position) {
      return Objects.equals(mark, history.exception())
          ? this
          : new ModelCell(
              value,
              writePosition,
              valuePosition,
              changePosition,
              position,
              history.withException(mark),
              writtenChanges,
              replacedValues);
    }

    ModelCell withRewrite(CellRewrite rewrite, long markerPosition, long time) {
      Value oldValue = Value.ofNullable(value);
      if (Objects.equals(oldValue, rewrite.newValue())) {
        return this;
      }
      CellChange change =
          rewrite.spreadEditTime() == 0
              ? new CellChange(CellOrigin.REWRITE, time, oldValue, rewrite.newValue())
              : new CellChange(
                  CellOrigin.SPREAD_EDIT, rewrite.spreadEditTime(), oldValue, rewrite.newValue());
      boolean isUndo = rewrite.reason() == RewriteReason.UNDO;
      List<Value> stack = new ArrayList<>(replacedValues);
      boolean isReversible = !CellHistory.isTooLong(oldValue);
      int restoredIndex = isUndo ? stack.lastIndexOf(rewrite.newValue()) : -1;
      isReversible &= !isUndo || (restoredIndex >= 0 && restoredIndex == stack.size() - 1);
      if (restoredIndex >= 0) {
        stack.subList(restoredIndex, stack.size()).clear();
      } else {
        stack.add(oldValue);
      }
      return new ModelCell(
          Objects.toString(rewrite.newValue(), null),
          writePosition,
          valuePosition,
          changePosition,
          markerPosition,
          isUndo
              ? history.withUndo(oldValue, rewrite.newValue(), time)
              : history.withChange(change),
          isReversible ? writtenChanges : null,
          stack);
    }
  }

  /** A write of any value to a cell of an existing row. */
  private record CellUpdate(List<Value> key, Cell cell, long position) {}

  final Map<List<Value>, List<ModelCell>> rows = new LinkedHashMap<>();
  long repairPosition;
  private final Schema schema;
  private final List<CellUpdate> updates = new ArrayList<>();

  TableModel(Schema schema) {
    this.schema = schema;
  }

  TableModel createCopy() {
    var copy = new TableModel(schema);
    rows.forEach((key, cells) -> copy.rows.put(key, new ArrayList<>(cells)));
    copy.updates.addAll(updates);
    copy.repairPosition = repairPosition;
    return copy;
  }

  List<String> getRow(List<Value> key) {
    return rows.containsKey(key) ? rows.get(key).stream().map(ModelCell::value).toList() : null;
  }

  /** Applies a client's write if {@code origin} is EDIT, or a row of a load if it is LOAD. */
  void putRow(List<Value> key, List<Cell> cells, CellOrigin origin, long position, long time) {
    List<ModelCell> row = rows.get(key);
    if (row != null) {
      for (Cell cell : cells) {
        updates.add(new CellUpdate(key, cell, position));
        ModelCell written = row.get(cell.column()).withWrite(cell.value(), origin, position, time);
        ModelCell previous = row.set(cell.column(), written);
        if (!Objects.equals(previous.value(), written.value())
            && !previous.repeatsReplacedValue(cell.value(), origin)) {
          endExceptions(row, cell.column(), position);
        }
      }
      return;
    }
    var values = new Value[schema.getColumnCount()];
    IntStream.range(0, key.size()).forEach(i -> values[schema.keyColumns().get(i)] = key.get(i));
    cells.forEach(cell -> values[cell.column()] = cell.value());
    CellHistory history =
        CellHistory.ofInsert(origin == CellOrigin.EDIT ? CellOrigin.INSERT : origin, time);
    rows.put(
        key,
        new ArrayList<>(
            Stream.of(values)
                .map(value -> ModelCell.createWritten(value, position, position, history))
                .toList()));
  }

  boolean isSuperseded(CellRewrite rewrite, long markerPosition) {
    List<ModelCell> row = rows.get(rewrite.key());
    return row == null || row.get(rewrite.column()).writePosition() > markerPosition;
  }

  /** Applies the rewrites that are not superseded, and returns the log. */
  List<LogEntry> applyPatch(List<CellRewrite> rewrites, long markerPosition, long time) {
    List<LogEntry> log = new ArrayList<>();
    for (CellRewrite rewrite : rewrites) {
      log.add(new LogEntry(rewrite, isSuperseded(rewrite, markerPosition)));
      List<ModelCell> row = rows.get(rewrite.key());
      if (row != null) {
        for (CellRewrite other : rewrites) {
          if (other.key().equals(rewrite.key())
              && other.reason() == RewriteReason.UNDO
              && (other.equals(rewrite) || rewrite.exception() != null)) {
            orderBeforeLaterWrites(row, other, markerPosition, time);
          }
        }
        row.set(
            rewrite.column(),
            applyRewrite(
                row,
                rewrite,
                markerPosition,
                time,
                column -> row.get(column).isChangedAfter(markerPosition)));
      }
    }
    return log;
  }

  /** A write after the marker follows the {@code restoration} of its cell. */
  private void orderBeforeLaterWrites(
      List<ModelCell> row, CellRewrite restoration, long markerPosition, long time) {
    int column = restoration.column();
    ModelCell cell = row.get(column);
    boolean isReinserted = row.get(schema.keyColumns().getFirst()).isChangedAfter(markerPosition);
    boolean isChange =
        updates.stream()
            .anyMatch(update ->
                update.position() > markerPosition
                    && update.key().equals(restoration.key())
                    && update.cell().column() == column
                    && !Objects.equals(update.cell().value(), restoration.newValue()));
    if (isReinserted || isChange == cell.isChangedAfter(markerPosition)) {
      return;
    }
    if (isChange) {
      row.set(
          column,
          cell.withRewrite(restoration, markerPosition, time)
              .withWrite(
                  Value.ofNullable(cell.value()), CellOrigin.EDIT, cell.writePosition(), time));
      endExceptions(row, column, cell.writePosition());
      return;
    }
    CellHistory history = cell.history();
    List<CellChange> changes = history.changes();
    if (changes.size() > 1 && changes.get(1).origin().isMadeByPass()) {
      history =
          new CellHistory(
                  history.insertOrigin(),
                  history.insertTime(),
                  changes.subList(1, changes.size()),
                  history.isNew(),
                  history.exception())
              .withUndo(changes.getFirst().oldValue(), restoration.newValue(), time);
    }
    row.set(
        column,
        new ModelCell(
            cell.value(),
            cell.writePosition(),
            markerPosition,
            cell.changePosition(),
            markerPosition,
            history,
            null,
            List.of()));
  }

  private static ModelCell applyRewrite(
      List<ModelCell> row,
      CellRewrite rewrite,
      long markerPosition,
      long time,
      IntPredicate isChangedColumn) {
    ModelCell cell = row.get(rewrite.column());
    boolean marksUnchangedCell =
        rewrite.exception() != null
            && Objects.equals(Value.ofNullable(cell.value()), rewrite.newValue())
            && !isChangedColumn.test(rewrite.column());
    if (cell.writePosition() > markerPosition && !marksUnchangedCell) {
      return cell.withChangePosition(markerPosition + 1);
    }
    cell = cell.withRewrite(rewrite, markerPosition, time);
    if (cell.writtenChanges() != null && cell.replacedValues().isEmpty()) {
      // The model shares CellHistory with the store, so its undo needs an independent check.
      assertThat(cell.history().changes()).isEqualTo(cell.writtenChanges());
    }
    ExemptionMark mark = rewrite.exception();
    if (mark == null) {
      return rewrite.isLogged() ? cell : cell.withException(null, markerPosition);
    }
    List<Integer> changedColumns =
        IntStream.range(0, row.size())
            .filter(column ->
                column != rewrite.column()
                    && isChangedColumn.test(column)
                    && !row.get(column).history().changes().isEmpty())
            .boxed()
            .toList();
    return mark.determinantColumns().stream().anyMatch(isChangedColumn::test)
        ? cell.withChangePosition(markerPosition + 1)
        : cell.withException(
            new ExemptionMark(mark.id(), mark.determinantColumns(), changedColumns),
            markerPosition);
  }

  private static void endExceptions(List<ModelCell> row, int writtenColumn, long position) {
    for (int column = 0; column < row.size(); column++) {
      ExemptionMark mark = row.get(column).history().exception();
      if (mark != null && !mark.changedColumns().contains(writtenColumn)) {
        ExemptionMark changed =
            mark.determinantColumns().contains(writtenColumn)
                ? null
                : new ExemptionMark(
                    mark.id(),
                    mark.determinantColumns(),
                    Stream.concat(mark.changedColumns().stream(), Stream.of(writtenColumn))
                        .toList());
        row.set(
            column, row.get(column).withException(changed, position).withChangePosition(position));
      }
    }
  }
}
