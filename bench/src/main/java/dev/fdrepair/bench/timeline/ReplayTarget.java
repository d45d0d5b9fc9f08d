package dev.fdrepair.bench.timeline;

import dev.fdrepair.bench.quality.LabelledTable;
import dev.fdrepair.bench.quality.ObservedRewrite;
import dev.fdrepair.workload.timeline.Event.RowUpdate;
import java.util.List;

/** A repair system under test. Each {@code table} argument holds the rows that it has by then. */
interface ReplayTarget {
  void writeRow(long timeSeconds, RowUpdate update);

  void loadRows(List<RowUpdate> updates);

  /** Runs a pass and returns its rewrites, at most one per cell. */
  List<ObservedRewrite> runPass(LabelledTable table);

  /** Returns the number of violating groups, summed over the rules. */
  long countViolations(LabelledTable table);
}
