package dev.fdrepair.bench.timeline;

import dev.fdrepair.bench.quality.Calibration;
import dev.fdrepair.cli.terminal.TextTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** The scores of fdrepair and of {@link MajorityVote} on one timeline. */
record TimelineReport(TimelineScore repair, TimelineScore majorityVote) {
  String formatText() {
    return String.join(
            "\n",
            String.join("\n", repair.samples()),
            formatBreakdown(),
            repair.calibration().formatReport(),
            formatComparison())
        .strip();
  }

  private String formatComparison() {
    var table = new TextTable("figure", "fdrepair", "majority vote");
    addFigure(table, "passes", TimelineScore::passes);
    addFigure(table, "precision", TimelineScore::precision);
    addFigure(table, "  above a confidence of 0.99", TimelineScore::confidentPrecision);
    addFigure(table, "wrong rewrites", TimelineScore::getWrongRewrites);
    addFigure(table, "recall", TimelineScore::recall);
    addFigure(table, "correct edits overwritten", TimelineScore::correctEditsOverwritten);
    addFigure(table, "  without batch updates", TimelineScore::staffEditsOverwritten);
    addFigure(table, "mistaken edits spread", TimelineScore::mistakenEditsSpread);
    addFigure(table, "correct identifiers set to NULL", TimelineScore::identifiersNulled);
    addFigure(table, "wrong cells without repair", TimelineScore::wrongCellsWithoutRepair);
    addFigure(table, "wrong cells", TimelineScore::wrongCells);
    addFigure(
        table, "error reduction", score -> Calibration.formatRatio(score.getErrorReduction()));
    addFigure(table, "violations", TimelineScore::violations);
    return table.toString();
  }

  private void addFigure(TextTable table, String name, Function<TimelineScore, Object> figure) {
    table.addRow(name, figure.apply(repair).toString(), figure.apply(majorityVote).toString());
  }

  private String formatBreakdown() {
    TimelineScore.Breakdown breakdown = repair.breakdown();
    var table =
        new TextTable(
            "origin of the cell",
            "wrong unrepaired",
            "wrong",
            "precision",
            "edits overwritten",
            "mistakes spread");
    List<Map<String, ?>> columns =
        List.of(
            breakdown.wrongCellsWithoutRepair(),
            breakdown.wrongCells(),
            breakdown.precision(),
            breakdown.correctEditsOverwritten(),
            breakdown.mistakenEditsSpread());
    List<String> origins =
        columns.stream().flatMap(column -> column.keySet().stream()).distinct().sorted().toList();
    for (String origin : origins) {
      Stream<String> cells =
          columns.stream().map(column -> Objects.toString(column.get(origin), ""));
      table.addRow(Stream.concat(Stream.of(origin), cells).toArray());
    }
    return table.toString();
  }
}
