package dev.fdrepair.storage.load;

import static java.util.Objects.requireNonNull;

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
import dev.fdrepair.storage.row.FirstRowFilter;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.tombstone.Tombstone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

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

  /** Under FIRST, whether {@code rows} still has every row that can apply without some files. */
  private boolean hasAllCandidates = true;

  /** Whether an event stays although an event of another file replaces it. */
  private boolean separatesFiles;

  /**
   * The events of one key, in order.
   *
   * @param candidates see {@link RowActions#isCandidate}
   * @param hasMergedFiles see {@link RowActions#hasMergedFiles}
   */
  record EventChain(
      List<RowEvent> candidates,
      List<RowEvent> events,
      long lastSourceTag,
      boolean hasMergedFiles) {}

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
      sortRows();
      if (!keepsFirst() || rows.size() > MAX_EVENT_COUNT) {
        rows = new ArrayList<>(Lists.transform(selectSteps(selectRows()), Step::row));
        hasAllCandidates = false;
      }
      maxRowCount = Math.max(MIN_BUFFERED_ROW_COUNT, 2 * rows.size());
    }
  }

  /** Returns nothing if the events have the effect of {@code winner} alone. */
  Optional<EventChain> buildChain(InputRow winner) {
    sortRows();
    List<InputRow> selectedRows = selectRows();
    List<RowEvent> candidates = hasDiscardedFile ? readCandidates() : List.of();
    // The undo of a file uses only the candidates, or else skips the key.
    separatesFiles &= !hasDiscardedFile;
    List<Step> steps = selectSteps(selectedRows);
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
            candidates,
            events.orElseThrow(() -> createSizeError(key, options)),
            steps.getLast().row().getSourceTag(),
            candidates.isEmpty() && hasMergedFiles()));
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

  private boolean keepsFirst() {
    return options.duplicatePolicy() == DuplicatePolicy.FIRST;
  }

  /**
   * Under FIRST, it also drops the rows that matter neither with nor without other files. Of a
   * file's equally new rows, only the first one can apply, and its first deletion can discard
   * others.
   */
  private void sortRows() {
    Comparator<InputRow> sequenceOrder = this::compareSequences;
    rows.sort(sequenceOrder.thenComparingLong(InputRow::getSourceTag));
    if (!options.files().possibleOrders().isEmpty()
        && options.duplicatePolicy() != DuplicatePolicy.DISJOINT) {
      groupTiedRows().forEach(this::checkRowsAreOrdered);
    }
    if (!keepsFirst()) {
      return;
    }
    List<InputRow> candidates = new ArrayList<>();
    for (List<InputRow> tiedRows : groupTiedRows()) {
      Set<Integer> files = new HashSet<>();
      Set<Integer> deletingFiles = new HashSet<>();
      for (InputRow row : tiedRows) {
        boolean isFirstDeletion = row.isDeleting() && deletingFiles.add(row.getFile());
        if (files.add(row.getFile()) || isFirstDeletion) {
          candidates.add(row);
        }
      }
    }
    rows = candidates;
  }

  /** Only the order of their files decides among {@code tiedRows}. */
  private void checkRowsAreOrdered(List<InputRow> tiedRows) {
    Map<Integer, Long> sourceTagsByFile = new HashMap<>();
    tiedRows.forEach(row -> sourceTagsByFile.put(row.getFile(), row.getSourceTag()));
    Optional<List<Integer>> files = options.files().findUnorderedFiles(sourceTagsByFile.keySet());
    if (files.isPresent() && haveConflict(tiedRows)) {
      throw new DuplicateKeyException(
          key,
          requireNonNull(sourceTagsByFile.get(files.get().getFirst())),
          requireNonNull(sourceTagsByFile.get(files.get().getLast())),
          /* isUnordered= */ true);
    }
  }

  private boolean haveConflict(List<InputRow> tiedRows) {
    Map<Integer, InputRow> firstRowsByColumn = new HashMap<>();
    for (InputRow row : tiedRows) {
      if (row.isDeleting() != tiedRows.getFirst().isDeleting()) {
        return true;
      }
      for (int column : row.copyWrittenColumns(loadColumns).stream().toArray()) {
        InputRow firstRow = firstRowsByColumn.computeIfAbsent(column, _ -> row);
        if (!Objects.equals(firstRow.getValue(column), row.getValue(column))) {
          return true;
        }
      }
    }
    return false;
  }

  private List<List<InputRow>> groupTiedRows() {
    List<List<InputRow>> groups = new ArrayList<>();
    for (int start = 0, end = 1; end <= rows.size(); end++) {
      if (end == rows.size() || compareSequences(rows.get(start), rows.get(end)) != 0) {
        groups.add(rows.subList(start, end));
        start = end;
      }
    }
    return groups;
  }

  /** Returns the rows that apply. */
  private List<InputRow> selectRows() {
    if (options.duplicatePolicy() == DuplicatePolicy.DISJOINT) {
      checkRowsAreDisjoint();
    }
    return keepsFirst() ? selectFirstRows() : rows;
  }

  /** Returns none if they are too many or too large. */
  private List<RowEvent> readCandidates() {
    if (!separatesFiles || !hasAllCandidates || rows.size() > MAX_EVENT_COUNT) {
      return List.of();
    }
    return tryReadEvents(
            Lists.transform(
                rows,
                row ->
                    row.isDeleting()
                        ? createDeletion(row)
                        : new Step(
                            row, row.copyWrittenColumns(loadColumns), /* isDeletedLater= */ false)))
        .orElse(List.of());
  }

  private List<Step> selectSteps(List<InputRow> selectedRows) {
    for (InputRow row : selectedRows) {
      firstFile = firstFile < 0 ? row.getFile() : firstFile;
      hasSeveralFiles |= row.getFile() != firstFile;
    }
    if (separatesFiles && hasSeveralFiles) {
      List<Step> steps = selectStepsByFile(selectedRows);
      if (steps.size() <= MAX_EVENT_COUNT) {
        return steps;
      }
      separatesFiles = false;
    }
    return selectLastSteps(selectedRows);
  }

  private int compareSequences(InputRow first, InputRow second) {
    if (options.ifNewerColumn().isEmpty()) {
      return 0;
    }
    int column = options.ifNewerColumn().getAsInt();
    return DuplicateResolver.compareTimestamps(
        key, first.getValue(column), second.getValue(column));
  }

  private List<InputRow> selectFirstRows() {
    List<InputRow> selected = new ArrayList<>();
    for (List<InputRow> tiedRows : groupTiedRows()) {
      var filter = new FirstRowFilter(addRequiredColumns(new BitSet()));
      Set<Integer> selectedFiles = new HashSet<>();
      for (InputRow row : tiedRows) {
        if (filter.acceptRow(
            row.getFile(), row.isDeleting(), row.copyWrittenColumns(loadColumns))) {
          selected.add(row);
          selectedFiles.add(row.getFile());
        }
        hasDiscardedFile |= !selectedFiles.contains(row.getFile());
      }
    }
    return selected;
  }

  /** Rows of different files that write no common column are parts of one row. */
  private void checkRowsAreDisjoint() {
    for (int index = 1; index < rows.size(); index++) {
      InputRow row = rows.get(index);
      BitSet columns = row.copyWrittenColumns(loadColumns);
      columns.andNot(keyColumns);
      for (InputRow earlier : rows.subList(0, index)) {
        if (earlier.isDeleting()
            || row.isDeleting()
            || earlier.getFile() == row.getFile()
            || earlier.copyWrittenColumns(loadColumns).intersects(columns)) {
          throw new DuplicateKeyException(key, earlier.getSourceTag(), row.getSourceTag());
        }
      }
    }
  }

  /** Omits the cells that the same file writes again before the next deletion. */
  private List<Step> selectStepsByFile(List<InputRow> selectedRows) {
    List<Step> steps = new ArrayList<>();
    Map<Integer, BitSet> laterColumnsByFile = new HashMap<>();
    for (InputRow row : selectedRows.reversed()) {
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
  private List<Step> selectLastSteps(List<InputRow> selectedRows) {
    int end = selectedRows.size();
    if (options.isUpdateOnly() && options.ifNewerColumn().isEmpty()) {
      int firstDeletion = Iterables.indexOf(selectedRows, InputRow::isDeleting);
      end = firstDeletion < 0 ? end : firstDeletion + 1;
    }
    List<Step> steps = new ArrayList<>();
    var laterColumns = new BitSet();
    int deletionCount = 0;
    for (int index = end - 1; index >= 0 && deletionCount < 2; index--) {
      InputRow row = selectedRows.get(index);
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
            !step.isDeletedLater()
                || options.files().maxKeyChangeCellCount() > 0
                || keyColumns.get(column)
                || Tombstone.isRetained(value);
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
