package dev.fdrepair.storage.base;

import dev.fdrepair.storage.proto.StoredFileRuns;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The run-length encoded index of the input file of each row of a load's segment. Its {@link
 * RowActions.Builder} appends to it, and afterwards it is immutable.
 */
final class FileRuns {
  private final IntArrayList firstRows;
  private final IntArrayList files;

  FileRuns(StoredFileRuns message) {
    firstRows = new IntArrayList(message.getFirstRowsList());
    files = new IntArrayList(message.getFilesList());
  }

  FileRuns() {
    this(StoredFileRuns.getDefaultInstance());
  }

  /** Sets the file of {@code row} and of all later rows. The rows must ascend. */
  void addRow(int row, int file) {
    if (file != (files.isEmpty() ? 0 : files.topInt())) {
      firstRows.add(row);
      files.add(file);
    }
  }

  int getFile(int row) {
    int index = Arrays.binarySearch(firstRows.elements(), 0, firstRows.size(), row);
    int run = index >= 0 ? index : -index - 2;
    return run < 0 ? 0 : files.getInt(run);
  }

  StoredFileRuns toMessage() {
    return StoredFileRuns.newBuilder().addAllFirstRows(firstRows).addAllFiles(files).build();
  }
}
