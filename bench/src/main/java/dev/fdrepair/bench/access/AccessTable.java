package dev.fdrepair.bench.access;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The expected contents of the benchmark's table. Every cell is a function of the row's index,
 * except the note, which writes replace. One thread at a time accesses a row.
 */
final class AccessTable {
  static final String NAME = "access_benchmark";
  static final List<String> COLUMNS =
      List.of("id", "note", "name", "phone", "email", "street", "zip", "city", "state", "plan");

  /** One element for each column after the note. */
  private static final int[] DISTINCT_VALUE_COUNTS = {
    500_000, 400_000, 450_000, 100_000, 30_000, 10_000, 50, 12
  };

  private final int[] notes;

  AccessTable(int rowCount) {
    notes = new int[rowCount];
  }

  static long hashRow(List<String> cells) {
    return HashCommon.murmurHash3((long) cells.hashCode());
  }

  int getRowCount() {
    return notes.length;
  }

  List<String> getRow(int row) {
    List<String> cells = new ArrayList<>(COLUMNS.size());
    cells.add(Integer.toString(row));
    cells.add(Integer.toString(notes[row]));
    for (int valueCount : DISTINCT_VALUE_COUNTS) {
      cells.add(COLUMNS.get(cells.size()) + "-" + row % valueCount);
    }
    return cells;
  }

  /** Returns the next note of {@code row}, which is expected from now on. */
  String advanceNote(int row) {
    return Integer.toString(++notes[row]);
  }

  /** Returns the sum of {@link #hashRow} over all rows. */
  long computeChecksum() {
    return IntStream.range(0, notes.length).parallel().mapToLong(row -> hashRow(getRow(row))).sum();
  }
}
