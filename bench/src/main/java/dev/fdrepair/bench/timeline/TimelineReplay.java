package dev.fdrepair.bench.timeline;

import dev.fdrepair.bench.quality.DecisionScorer;
import dev.fdrepair.bench.quality.ObservedRewrite;
import dev.fdrepair.bench.timeline.EditTracker.Edit;
import dev.fdrepair.bench.timeline.TimelineScore.Fraction;
import dev.fdrepair.workload.timeline.Event;
import dev.fdrepair.workload.timeline.Event.RowUpdate;
import dev.fdrepair.workload.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sends a timeline to a {@link ReplayTarget} once, and scores each pass. */
final class TimelineReplay {
  private static final double HIGH_CONFIDENCE = 0.99;

  private final Timeline timeline;
  private final ReplayTarget target;
  private final int writesPerPass;
  private final TrackedTable table;
  private final TrackedTable unrepairedTable;
  private final EditTracker edits;
  private final DecisionScorer decisions;
  private final Map<String, Fraction> precisionByErrorType = new TreeMap<>();
  private Fraction confidentPrecision = Fraction.EMPTY;
  private long writeCount;
  private long passCount;
  private long nulledIdentifierCount;
  private long violationCount;

  /** With a {@code writesPerPass} of 0, only the nightly passes run. */
  TimelineReplay(Timeline timeline, ReplayTarget target, int writesPerPass, int sampleCount) {
    this.timeline = timeline;
    this.target = target;
    this.writesPerPass = writesPerPass;
    table = new TrackedTable(timeline);
    unrepairedTable = new TrackedTable(timeline);
    edits = new EditTracker(table);
    decisions = new DecisionScorer(sampleCount);
  }

  TimelineScore replayEvents() {
    for (Event event : timeline.events()) {
      switch (event) {
        case Event.TruthChange change -> {
          table.changeTruth(change);
          unrepairedTable.changeTruth(change);
        }
        case Event.Write write -> sendWrite(write);
        case Event.Load load -> {
          load.rows().forEach(this::applyUpdate);
          target.loadRows(load.rows());
        }
        case Event.NightEnd _ -> {
          runPass();
          violationCount += target.countViolations(table);
        }
      }
    }
    return createScore();
  }

  private void sendWrite(Event.Write write) {
    RowUpdate update = write.update();
    applyUpdate(update);
    edits.recordWrite(write);
    target.writeRow(
        write.timeSeconds(),
        write.writer() == Event.Writer.STAFF_FORM ? addStoredCells(update) : update);
    writeCount++;
    if (writesPerPass > 0 && writeCount % writesPerPass == 0) {
      runPass();
    }
  }

  private RowUpdate addStoredCells(RowUpdate update) {
    Map<Integer, String> values = new TreeMap<>();
    table.getStoredRow(update.rowId()).forEach(value -> values.put(values.size(), value));
    return new RowUpdate(update.rowId(), values, update.cause());
  }

  private void applyUpdate(RowUpdate update) {
    table.applyUpdate(update);
    unrepairedTable.applyUpdate(update);
  }

  private void runPass() {
    passCount++;
    List<ObservedRewrite> rewrites = target.runPass(table);
    decisions.addPass(table, rewrites);
    for (ObservedRewrite rewrite : rewrites) {
      int rowId = rewrite.rowId();
      int column = rewrite.column();
      Fraction outcome = Fraction.ofOutcome(rewrite.isCorrect(table));
      precisionByErrorType.merge(table.getErrorType(rowId, column), outcome, Fraction::plus);
      if (rewrite.confidence() > HIGH_CONFIDENCE) {
        confidentPrecision = confidentPrecision.plus(outcome);
      }
      if (rewrite.newValue().isEmpty()
          && timeline.identifierColumns().contains(column)
          && table.isCorrect(rowId, column)) {
        nulledIdentifierCount++;
      }
      edits.detectOverwrite(rewrite);
      table.setCell(rowId, column, rewrite.newValue(), "wrong rewrite");
    }
    edits.detectSpread(rewrites);
  }

  private TimelineScore createScore() {
    return new TimelineScore(
        passCount,
        precisionByErrorType.values().stream().reduce(Fraction.EMPTY, Fraction::plus),
        confidentPrecision,
        new Fraction(table.countRepairedCells(unrepairedTable), unrepairedTable.countWrongCells()),
        edits.countMishandledEdits(Edit::isCorrect),
        edits.countMishandledEdits(edit -> edit.isCorrect() && edit.writer() != Event.Writer.BATCH),
        edits.countMishandledEdits(edit -> !edit.isCorrect()),
        nulledIdentifierCount,
        table.countWrongCells(),
        unrepairedTable.countWrongCells(),
        violationCount,
        new TimelineScore.Breakdown(
            precisionByErrorType,
            edits.countMishandledEditsByCause(Edit::isCorrect),
            edits.countMishandledEditsByCause(edit -> !edit.isCorrect()),
            table.countWrongCellsByType(),
            unrepairedTable.countWrongCellsByType()),
        decisions.computeCalibration(),
        decisions.getSamples());
  }
}
