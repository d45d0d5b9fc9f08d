package dev.fdrepair.testkit.history;

import dev.fdrepair.testkit.history.OperationRecord.CommittedPass;
import dev.fdrepair.testkit.history.OperationRecord.LogLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Checks that each writable row is linearizable, with markers, commits and loads among its steps.
 *
 * <p>A row that has no valid order even when its city is ignored has lost, repeated or invented a
 * write, which breaks P1. If only the city is wrong, a pass and a write were combined wrongly,
 * which breaks P4.
 */
final class RowChecker {
  private final History history;
  private final List<List<RowStep>> clientStepsByRow = new ArrayList<>();

  RowChecker(History history) {
    this.history = history;
    for (int row = 0; row < history.table().getRowCount(); row++) {
      clientStepsByRow.add(new ArrayList<>());
    }
    for (WriteRecord write : history.writes()) {
      if (!write.isRefused()) {
        clientStepsByRow.get(write.write().row()).add(new RowStep.Write(write));
      }
    }
    for (ReadRecord read : history.reads()) {
      for (int i = 0; i < read.rows().size(); i++) {
        int row = read.rows().get(i);
        if (HistoryTable.isWritable(row)) {
          clientStepsByRow.get(row).add(new RowStep.Read(read.interval(), read.states().get(i)));
        }
      }
    }
  }

  List<PromiseViolation> findViolations() {
    return IntStream.range(0, clientStepsByRow.size())
        .parallel()
        .filter(HistoryTable::isWritable)
        .mapToObj(this::checkRow)
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<PromiseViolation> checkRow(int row) {
    List<RowStep> steps = getTableSteps(row);
    steps.addAll(clientStepsByRow.get(row));
    steps.sort(Comparator.comparingLong(step -> step.interval().startNanos()));
    RowState initialRow = HistoryTable.getInitialState(row);
    return new LinearizabilitySearch(initialRow, true)
        .findContradiction(steps)
        .map(contradiction -> {
          Optional<String> withoutCity =
              new LinearizabilitySearch(initialRow, false).findContradiction(steps);
          return new PromiseViolation(
              withoutCity.isPresent() ? Promise.P1_WRITES_ARE_SAVED : Promise.P4_LATER_WRITES_WIN,
              "row " + row + ": " + withoutCity.orElse(contradiction));
        });
  }

  private List<RowStep> getTableSteps(int row) {
    List<RowStep> steps = new ArrayList<>();
    boolean wasRewritten = false;
    for (OperationRecord operation : history.operations()) {
      if (operation instanceof OperationRecord.Load load && HistoryTable.isLoaded(row)) {
        steps.add(
            new RowStep.Load(load.interval(), steps.size(), HistoryTable.getZip(row), load.city()));
      } else if (operation instanceof CommittedPass pass) {
        LogLine line = pass.log().get(row);
        Optional<Boolean> expectsCityWritten =
            pass.isUndo() && wasRewritten ? Optional.of(line == null) : Optional.empty();
        steps.add(
            new RowStep.Marker(
                pass.interval(), steps.size(), pass.before().get(row), expectsCityWritten));
        if (line != null) {
          steps.add(new RowStep.Commit(pass.interval(), steps.size(), line));
        }
        wasRewritten = line != null;
      }
    }
    return steps;
  }
}
