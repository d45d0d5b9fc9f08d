package dev.fdrepair.storage.load;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.tombstone.Tombstone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reduces the input rows of one key to the events that can affect the table, whatever the key's
 * stored row is at the commit, and whichever files are undone later. Its memory does not grow with
 * the number of rows. Confined to one thread.
 */
final class EventChainBuilder {
  /** Every point read of the key applies its events until a compaction has merged them. */
  private static final int MAX_EVENT_COUNT = 1024;

  private static final int MIN_BUFFERED_ROW_COUNT = 4 * MAX_EVENT_COUNT;

  private final LoadOptions options;
  private final List<Value> key;
  private final BitSet loadColumns = new BitSet();
  private final BitSet keyColumns = new BitSet();
  private List<InputRow> rows = new ArrayList<>();
  private int maxRowCount = MIN_BUFFERED_ROW_COUNT;
  private int firstFile = -1;
  private boolean hasSeveralFiles;

  /** Whether a file's row has lost to those of other files, without which it would apply. */
  private boolean hasDiscardedFile;

  /** Whether an event stays although an event of another file replaces it. */
  private boolean separatesFiles;

  /**
   * The events of one key, in order.
   *
   * @param hasMergedFiles see {@link RowActions#hasMergedFiles}
   */
  record EventChain(List<RowEvent> events, long lastSourceTag, boolean hasMergedFiles) {}

  /**
   * A row, and those of its cells that can affect the table.
   *
   * @param isDeletedLater whether it can affect only a tombstone
   */
  private record Step(InputRow row, BitSet columns, boolean isDeletedLater) {}

  EventChainBuilder(LoadOptions options, Schema schema, List<Value> key, boolean separatesFiles) {
    this.options = options;
    this.key = key;
    this.separatesFiles = separatesFiles;
    options.columns().forEach(loadColumns::set);
    schema.keyColumns().forEach(keyColumns::set);
  }

  /** Adds a row. They may come in any order. */
  void addRow(InputRow row) {
    rows.add(row);
    if (rows.size() >= maxRowCount) {
      rows = new ArrayList<>(Lists.transform(selectSteps(), Step::row));
      maxRowCount = Math.max(MIN_BUFFERED_ROW_COUNT, 2 * rows.size());
    }
  }

  /** Returns nothing if the events have the effect of {@code winner} alone. */
  Optional<EventChain> buildChain(InputRow winner) {
    List<Step> steps = selectSteps();
    if (steps.size() == 1 && steps.getFirst().row().equals(winner) && !hasMergedFiles()) {
      return Optional.empty();
    }
    Optional<List<RowEvent>> events = tryReadEvents(steps);
    if (events.isEmpty() && separatesFiles) {
      separatesFiles = false;
      return buildChain(winner);
    }
    return Optional.of(
        new EventChain(
            events.orElseThrow(() -> createSizeError(key, options)),
            steps.getLast().row().getSourceTag(),
            hasMergedFiles()));
  }

  static FdRepairException createSizeError(List<Value> key, LoadOptions options) {
    return new FdRepairException(
        ErrorCode.LIMIT_EXCEEDED,
        "the load's rows with the key %s would together grow that row beyond the limit of %d bytes"
            .formatted(
                Abbreviations.abbreviateText(key.toString(), Abbreviations.MAX_LABEL_LENGTH),
                options.maxRowBytes()));
  }

  private boolean hasMergedFiles() {
    return hasDiscardedFile || (hasSeveralFiles && !separatesFiles);
  }

  private List<Step> selectSteps() {
    Comparator<InputRow> sequenceOrder = this::compareSequences;
    rows.sort(sequenceOrder.thenComparingLong(InputRow::getSourceTag));
    if (options.duplicatePolicy() == DuplicatePolicy.FIRST
        || options.duplicatePolicy() == DuplicatePolicy.DISJOINT) {
      rows = selectDisjointRows();
    }
    for (InputRow row : rows) {
      firstFile = firstFile < 0 ? row.getFile() : firstFile;
      hasSeveralFiles |= row.getFile() != firstFile;
    }
    if (separatesFiles && hasSeveralFiles) {
      List<Step> steps = selectStepsByFile();
      if (steps.size() <= MAX_EVENT_COUNT) {
        return steps;
      }
      separatesFiles = false;
    }
    return selectLastSteps();
  }

  private int compareSequences(InputRow first, InputRow second) {
    if (options.ifNewerColumn().isEmpty()) {
      return 0;
    }
    int column = options.ifNewerColumn().getAsInt();
    return DuplicateResolver.compareTimestamps(
        key, first.getValue(column), second.getValue(column));
  }

  /**
   * Rows of different files that write no common column are parts of one row. Any other duplicate
   * is an error, or under FIRST it loses to the earlier rows that are equally new.
   */
  private List<InputRow> selectDisjointRows() {
    boolean keepsFirst = options.duplicatePolicy() == DuplicatePolicy.FIRST;
    List<InputRow> selected = new ArrayList<>();
    int firstTiedIndex = 0;
    boolean followsDeletion = false;
    for (InputRow row : rows) {
      if (keepsFirst && !selected.isEmpty() && compareSequences(selected.getLast(), row) != 0) {
        firstTiedIndex = selected.size();
        followsDeletion = false;
      }
      Optional<InputRow> conflict =
          findConflict(selected.subList(firstTiedIndex, selected.size()), row);
      if (conflict.isPresent() && !keepsFirst) {
        throw new DuplicateKeyException(key, conflict.get().getSourceTag(), row.getSourceTag());
      }
      if (conflict.isEmpty() && !followsDeletion) {
        selected.add(row);
      } else {
        hasDiscardedFile |=
            selected.stream()
                .skip(firstTiedIndex)
                .noneMatch(kept -> kept.getFile() == row.getFile());
      }
      followsDeletion |= row.isDeleting();
    }
    return selected;
  }

  private Optional<InputRow> findConflict(List<InputRow> earlierRows, InputRow row) {
    BitSet columns = row.copyWrittenColumns(loadColumns);
    columns.andNot(keyColumns);
    if (options.duplicatePolicy() == DuplicatePolicy.FIRST) {
      options.ifNewerColumn().ifPresent(columns::clear);
    }
    return earlierRows.stream()
        .filter(earlier ->
            earlier.isDeleting()
                || row.isDeleting()
                || earlier.getFile() == row.getFile()
                || earlier.copyWrittenColumns(loadColumns).intersects(columns))
        .findFirst();
  }

  /** Omits the cells that the same file writes again before the next deletion. */
  private List<Step> selectStepsByFile() {
    List<Step> steps = new ArrayList<>();
    Map<Integer, BitSet> laterColumnsByFile = new HashMap<>();
    for (InputRow row : rows.reversed()) {
      if (row.isDeleting()) {
        laterColumnsByFile.clear();
        steps.add(createDeletion(row));
      } else {
        addUpsert(
            row,
            laterColumnsByFile.computeIfAbsent(row.getFile(), _ -> new BitSet()),
            false,
            steps);
      }
    }
    return steps.reversed();
  }

  /**
   * Keeps the last writes of the final row, and of the last deleted row, whose cells the tombstone
   * has.
   */
  private List<Step> selectLastSteps() {
    int end = rows.size();
    if (options.isUpdateOnly() && options.ifNewerColumn().isEmpty()) {
      int firstDeletion = Iterables.indexOf(rows, InputRow::isDeleting);
      end = firstDeletion < 0 ? end : firstDeletion + 1;
    }
    List<Step> steps = new ArrayList<>();
    var laterColumns = new BitSet();
    int deletionCount = 0;
    for (int index = end - 1; index >= 0 && deletionCount < 2; index--) {
      InputRow row = rows.get(index);
      if (!row.isDeleting()) {
        addUpsert(row, laterColumns, deletionCount > 0, steps);
      } else if (deletionCount == 0 || !laterColumns.isEmpty()) {
        deletionCount++;
        laterColumns.clear();
        steps.add(createDeletion(row));
      }
    }
    return steps.reversed();
  }

  private Step createDeletion(InputRow row) {
    return new Step(row, addRequiredColumns(new BitSet()), /* isDeletedLater= */ false);
  }

  private void addUpsert(
      InputRow row, BitSet laterColumns, boolean isDeletedLater, List<Step> steps) {
    BitSet columns = row.copyWrittenColumns(loadColumns);
    columns.andNot(laterColumns);
    if (!columns.isEmpty()) {
      laterColumns.or(columns);
      steps.add(new Step(row, addRequiredColumns(columns), isDeletedLater));
    }
  }

  private BitSet addRequiredColumns(BitSet columns) {
    columns.or(keyColumns);
    options.ifNewerColumn().ifPresent(columns::set);
    return columns;
  }

  /** Returns nothing once the cells exceed twice the limit of a row, as one input row may. */
  private Optional<List<RowEvent>> tryReadEvents(List<Step> steps) {
    List<RowEvent> events = new ArrayList<>();
    long byteCount = 0;
    for (Step step : steps) {
      List<Cell> cells = new ArrayList<>();
      for (int column : step.columns().stream().toArray()) {
        Value value = step.row().getValue(column);
        boolean isNeeded =
            !step.isDeletedLater() || keyColumns.get(column) || Tombstone.isRetained(value);
        cells.add(new Cell(column, isNeeded ? value : null));
        byteCount += cells.getLast().getByteCount();
        if (byteCount > 2 * options.maxRowBytes()) {
          return Optional.empty();
        }
      }
      events.add(new RowEvent(step.row().getFile(), step.row().isDeleting(), cells));
    }
    return Optional.of(events);
  }
}
