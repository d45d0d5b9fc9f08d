package dev.fdrepair.testkit.history;

import dev.fdrepair.testkit.history.OperationRecord.LogLine;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Something that takes effect on one row at one instant within its interval. */
sealed interface RowStep {
  Interval interval();

  /**
   * Returns the state after this step, or null if the step's recorded result is impossible in
   * {@code model}.
   *
   * @param checksCity false to ignore all that was observed about the cell that passes rewrite
   */
  @Nullable RowModel applyTo(RowModel model, boolean checksCity);

  /** Whether the step may take effect after its interval, or never. */
  default boolean isOptional() {
    return false;
  }

  private static boolean isSameRow(RowState expected, RowState actual, boolean checksCity) {
    return expected.equals(checksCity ? actual : actual.withCity(expected.city()));
  }

  /** A client's write. */
  record Write(WriteRecord record) implements RowStep {
    @Override
    public Interval interval() {
      return record.interval();
    }

    @Override
    public boolean isOptional() {
      return record.isOutcomeUnknown();
    }

    @Override
    public @Nullable RowModel applyTo(RowModel model, boolean checksCity) {
      RowWrite write = record.write();
      boolean applies = write.appliesTo(model.row());
      if (applies != (record.isApplied() || isOptional())) {
        return null;
      }
      return applies
          ? new RowModel(
              write.applyTo(model.row()),
              model.isCityWritten() || write.replacesCity(),
              model.tableStepCount())
          : model;
    }
  }

  /** This row's part of a read. */
  record Read(Interval interval, RowState result) implements RowStep {
    @Override
    public @Nullable RowModel applyTo(RowModel model, boolean checksCity) {
      return isSameRow(model.row(), result, checksCity) ? model : null;
    }
  }

  /** A load that contains this row. */
  record Load(Interval interval, int stepIndex, String zip, String city) implements RowStep {
    @Override
    public @Nullable RowModel applyTo(RowModel model, boolean checksCity) {
      return model.tableStepCount() == stepIndex
          ? new RowModel(new RowState(zip, city, model.row().note()), true, stepIndex + 1)
          : null;
    }
  }

  /**
   * The instant of a pass's snapshot.
   *
   * @param expectsCityWritten for an undo of a rewrite of this row, whether the undo skipped it
   */
  record Marker(
      Interval interval, int stepIndex, RowState snapshot, Optional<Boolean> expectsCityWritten)
      implements RowStep {
    @Override
    public @Nullable RowModel applyTo(RowModel model, boolean checksCity) {
      if (model.tableStepCount() != stepIndex || !isSameRow(model.row(), snapshot, checksCity)) {
        return null;
      }
      if (checksCity
          && expectsCityWritten.isPresent()
          && expectsCityWritten.get() != model.isCityWritten()) {
        return null;
      }
      return new RowModel(model.row(), false, stepIndex + 1);
    }
  }

  /** The commit of a pass that rewrites this row. */
  record Commit(Interval interval, int stepIndex, LogLine line) implements RowStep {
    @Override
    public @Nullable RowModel applyTo(RowModel model, boolean checksCity) {
      if (model.tableStepCount() != stepIndex
          || (checksCity && line.superseded() != model.isCityWritten())) {
        return null;
      }
      boolean keepsRow = model.isCityWritten() || !model.row().isPresent();
      return new RowModel(
          keepsRow ? model.row() : model.row().withCity(line.newValue()),
          model.isCityWritten(),
          stepIndex + 1);
    }
  }
}
