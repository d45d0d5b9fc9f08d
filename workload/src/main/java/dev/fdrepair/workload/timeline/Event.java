package dev.fdrepair.workload.timeline;

import java.util.List;
import java.util.Map;

/** One step of a {@link Timeline}. Row ids are consecutive from 0, in order of first appearance. */
public sealed interface Event {
  /**
   * Values for some cells of one row.
   *
   * @param cause the mechanism that produced the values, such as "staff typo"
   */
  record RowUpdate(int rowId, Map<Integer, String> valuesByColumn, String cause) {}

  /** The kind of client that sends a {@link Write}. */
  enum Writer {
    /** A person, through an application that sends only the edited cells. */
    STAFF,
    /** A person, through a form that also sends the stored values of the row's other cells. */
    STAFF_FORM,
    /** A program that updates many rows, one at a time. */
    BATCH,
    /** An application that creates the row. An insert is not an edit. */
    INSERT
  }

  /** The true cells of a row change, or a new row begins to exist. The table is unaffected. */
  record TruthChange(int rowId, List<String> cells) implements Event {}

  /** A client's write, {@code timeSeconds} after the start of the timeline. */
  record Write(long timeSeconds, Writer writer, RowUpdate update) implements Event {}

  /** An atomic upsert of at least one row. All rows have the same columns, including the key. */
  record Load(List<RowUpdate> rows) implements Event {}

  /** The initial load or a night's feeds are complete, and the nightly pass is due. */
  record NightEnd() implements Event {}
}
