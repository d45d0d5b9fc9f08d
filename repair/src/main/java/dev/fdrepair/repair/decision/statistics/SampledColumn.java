package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one column in the rows of a {@link TableSample}. All columns have their rows in the
 * same order, which depends on the placement.
 *
 * <p>The encoding of a cell is its flags, its value, and with {@code HAS_LOADED_FORMAT} a format.
 */
record SampledColumn(List<Cell> cells) {
  private static final int IS_MINORITY = 1;
  private static final int IS_OMITTED = 2;
  private static final int HAS_LOADED_FORMAT = 4;

  /**
   * One cell.
   *
   * @param isMinority whether the cell contradicts a group, or its history has forgotten the value
   * @param isOmitted whether the value is too long to be sampled
   * @param loadedFormat the {@linkplain SourceFormats format} in which the row's source last wrote
   *     the cell, or -1 if it wrote {@code value}
   */
  record Cell(@Nullable Value value, boolean isMinority, boolean isOmitted, long loadedFormat) {
    long computeLoadedFormat() {
      return loadedFormat != -1 ? loadedFormat : computeFormat(value);
    }
  }

  /** Encodes the cell that holds {@code value}. */
  static void writeCell(
      @Nullable Value value, CellHistory history, boolean isMinority, MessageWriter writer) {
    // A load must not vouch for its own values, so the sample has those that it replaced.
    boolean isReloaded =
        history.isNew() && !history.changes().isEmpty() && history.getOrigin() == CellOrigin.LOAD;
    Value sampled = isReloaded ? history.changes().getFirst().oldValue() : value;
    // A NULL that may stand for a forgotten value counts as a long value if one replaced it.
    // Otherwise it is disregarded, like the NULL of a minority cell.
    boolean isUnknown = isReloaded && !history.isOldValueKnown(0);
    Value measured = isUnknown ? value : sampled;
    boolean isOmitted = measured != null && measured.getLength() > TableSample.MAX_VALUE_LENGTH;
    Value loaded = findLoadedValue(value, history);
    boolean hasLoadedFormat = !Objects.equals(loaded, sampled);
    boolean isSuspect = isReloaded ? isUnknown && !isOmitted : isMinority;
    writer.writeVarint(
        (isSuspect ? IS_MINORITY : 0)
            | (isOmitted ? IS_OMITTED : 0)
            | (hasLoadedFormat ? HAS_LOADED_FORMAT : 0));
    writer.writeValue(isOmitted ? null : sampled);
    if (hasLoadedFormat) {
      writer.writeFixedLong(computeFormat(loaded));
    }
  }

  static SampledColumn decodeCells(byte[] messages) {
    List<Cell> cells = new ArrayList<>();
    var reader = new MessageReader(messages);
    while (reader.hasRemaining()) {
      int flags = reader.readInt();
      cells.add(
          new Cell(
              reader.readValue(),
              (flags & IS_MINORITY) != 0,
              (flags & IS_OMITTED) != 0,
              (flags & HAS_LOADED_FORMAT) != 0 ? reader.readFixedLong() : -1));
    }
    return new SampledColumn(cells);
  }

  /** Returns the value that was last loaded or inserted, even if a pass or an edit replaced it. */
  private static @Nullable Value findLoadedValue(@Nullable Value value, CellHistory history) {
    if (history.changes().isEmpty()) {
      return value;
    }
    CellChange load = history.findLastChange(CellOrigin.LOAD);
    return load != null ? load.newValue() : history.changes().getLast().oldValue();
  }

  private static long computeFormat(@Nullable Value value) {
    return value == null ? 0 : SourceFormats.computeFormat(value);
  }
}
