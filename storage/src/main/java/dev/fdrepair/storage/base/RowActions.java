package dev.fdrepair.storage.base;

import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.proto.StoredRowActions;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * What each row of one segment of a load does, and from which input file it comes. By default, a
 * row writes all columns of its load and is from file 0. Immutable; callers must not modify the
 * sets.
 */
public final class RowActions {
  private static final BitSet NO_ROWS = new BitSet();

  private final BitSet deletingRows;
  private final BitSet replacingRows;
  private final BitSet earlierEventRows;
  private final BitSet mergedFileRows;
  private final BitSet candidateRows;
  private final Map<Integer, BitSet> keptRowsByColumn = new TreeMap<>();
  private final FileRuns files;
  private final Map<Integer, FileRuns> filesByColumn = new TreeMap<>();

  public RowActions(StoredRowActions message) {
    deletingRows = Messages.decodeBitmap(message.getDeletingRows());
    replacingRows = Messages.decodeBitmap(message.getReplacingRows());
    earlierEventRows = Messages.decodeBitmap(message.getEarlierEventRows());
    mergedFileRows = Messages.decodeBitmap(message.getMergedFileRows());
    candidateRows = Messages.decodeBitmap(message.getCandidateRows());
    message
        .getKeptRowsByColumnMap()
        .forEach((column, rows) -> keptRowsByColumn.put(column, Messages.decodeBitmap(rows)));
    files = new FileRuns(message.getFiles());
    message
        .getFilesByColumnMap()
        .forEach((column, runs) -> filesByColumn.put(column, new FileRuns(runs)));
  }

  /** Returns the rows that delete their key. They have only the key and the if-newer cell. */
  public BitSet getDeletingRows() {
    return deletingRows;
  }

  /**
   * Whether the input deletes the row's key and then inserts it, so that the row writes all columns
   * of the table, including those that the load lacks. Only a load that has combined its events
   * when it was staged has such rows.
   */
  public boolean isReplacing(int row) {
    return replacingRows.get(row);
  }

  /**
   * Returns the first row of the key of the live {@code row}. The rows from there to {@code row}
   * are that key's events, in order, and the segment has all but the last as deleted rows.
   */
  public int findFirstEvent(int row) {
    return earlierEventRows.previousClearBit(row - 1) + 1;
  }

  /** Whether the live {@code row} must be applied together with the rows that precede it. */
  public boolean hasEventChain(int row) {
    return (row > 0 && earlierEventRows.get(row - 1)) || mergedFileRows.get(row);
  }

  /** Whether the events of the live {@code row} lack some that the undo of one file would need. */
  public boolean hasMergedFiles(int row) {
    return mergedFileRows.get(row);
  }

  /**
   * Whether {@code row} begins a chain only for the record of changes, and does not apply. Such
   * rows are those of the input that would apply under FIRST without some of the files.
   */
  public boolean isCandidate(int row) {
    return candidateRows.get(row);
  }

  /** Whether the table's row of some key can have cells of several files or several rows. */
  public boolean hasCombinedRows() {
    return hasCellFiles() || !earlierEventRows.isEmpty() || !mergedFileRows.isEmpty();
  }

  /** Returns the rows that keep the stored cell of {@code column}. Their own cell is NULL. */
  public BitSet getKeptRows(int column) {
    return keptRowsByColumn.getOrDefault(column, NO_ROWS);
  }

  /**
   * Returns those of {@code loadColumns} that {@code row} does not keep. It may be the argument.
   */
  public BitSet removeKeptColumns(int row, BitSet loadColumns) {
    if (keptRowsByColumn.isEmpty()) {
      return loadColumns;
    }
    var columns = (BitSet) loadColumns.clone();
    keptRowsByColumn.forEach((column, rows) -> {
      if (rows.get(row)) {
        columns.clear(column);
      }
    });
    return columns;
  }

  public int getFile(int row) {
    return files.getFile(row);
  }

  /** Whether the rows combine several input rows. */
  public boolean hasCellFiles() {
    return !filesByColumn.isEmpty();
  }

  /** Differs from the row's file only if the row combines several input rows. */
  public int getFile(int row, int column) {
    return filesByColumn.getOrDefault(column, files).getFile(row);
  }

  /** Returns the actions of a segment that has only the ascending {@code rows} of this one. */
  public RowActions selectRows(int[] rows) {
    var selected = new Builder();
    for (int index = 0; index < rows.length; index++) {
      int row = rows[index];
      if (deletingRows.get(row)) {
        selected.setDeleting(index);
      }
      if (replacingRows.get(row)) {
        selected.setReplacing(index);
      }
      if (earlierEventRows.get(row)) {
        selected.setEarlierEvent(index);
      }
      if (mergedFileRows.get(row)) {
        selected.setMergedFiles(index);
      }
      if (candidateRows.get(row)) {
        selected.setCandidate(index);
      }
      for (int column : keptRowsByColumn.keySet()) {
        if (getKeptRows(column).get(row)) {
          selected.setKept(index, column);
        }
      }
      selected.setFile(index, getFile(row));
      for (int column : filesByColumn.keySet()) {
        selected.setFile(index, column, getFile(row, column));
      }
    }
    return selected.finishSegment();
  }

  public StoredRowActions toMessage() {
    StoredRowActions.Builder message =
        StoredRowActions.newBuilder()
            .setDeletingRows(Messages.encodeBitmap(deletingRows))
            .setReplacingRows(Messages.encodeBitmap(replacingRows))
            .setEarlierEventRows(Messages.encodeBitmap(earlierEventRows))
            .setMergedFileRows(Messages.encodeBitmap(mergedFileRows))
            .setCandidateRows(Messages.encodeBitmap(candidateRows))
            .setFiles(files.toMessage());
    keptRowsByColumn.forEach(
        (column, rows) -> message.putKeptRowsByColumn(column, Messages.encodeBitmap(rows)));
    filesByColumn.forEach((column, runs) -> message.putFilesByColumn(column, runs.toMessage()));
    return message.build();
  }

  /** Collects the actions of ascending rows. Not thread-safe. */
  public static final class Builder {
    private RowActions actions = new RowActions(StoredRowActions.getDefaultInstance());

    public void setDeleting(int row) {
      actions.deletingRows.set(row);
    }

    public void setReplacing(int row) {
      actions.replacingRows.set(row);
    }

    /** Notes that the next row is a later event of the same key. */
    public void setEarlierEvent(int row) {
      actions.earlierEventRows.set(row);
    }

    public void setMergedFiles(int row) {
      actions.mergedFileRows.set(row);
    }

    public void setCandidate(int row) {
      actions.candidateRows.set(row);
    }

    public void setKept(int row, int column) {
      actions.keptRowsByColumn.computeIfAbsent(column, _ -> new BitSet()).set(row);
    }

    public void setFile(int row, int file) {
      actions.files.addRow(row, file);
    }

    /** If it is called for one row of a segment, it must be called for all. */
    public void setFile(int row, int column, int file) {
      actions.filesByColumn.computeIfAbsent(column, _ -> new FileRuns()).addRow(row, file);
    }

    /** Returns the actions so far, and starts those of the next segment. */
    public RowActions finishSegment() {
      RowActions finished = actions;
      actions = new RowActions(StoredRowActions.getDefaultInstance());
      return finished;
    }
  }
}
