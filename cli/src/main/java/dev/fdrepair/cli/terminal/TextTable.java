package dev.fdrepair.cli.terminal;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;

/** Aligns rows of text in columns. Counts are right-aligned, and control characters are escaped. */
public final class TextTable {
  private static final String COLUMN_SEPARATOR = "  ";

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;
  private final BitSet countColumns = new BitSet();

  public TextTable(String... headings) {
    widths = new int[headings.length];
    addRow((Object[]) headings);
  }

  /** Adds a row with one cell per heading. A Long is formatted as a count. */
  public void addRow(Object... cells) {
    List<String> row = new ArrayList<>();
    for (int column = 0; column < cells.length; column++) {
      if (cells[column] instanceof Long count) {
        countColumns.set(column);
        row.add(TerminalText.formatCount(count));
      } else {
        row.add(TerminalText.escapeControls(cells[column].toString()));
      }
      widths[column] = Math.max(widths[column], row.getLast().length());
    }
    rows.add(row);
  }

  @Override
  public String toString() {
    return rows.stream().map(this::formatRow).collect(joining("\n", "", "\n"));
  }

  private String formatRow(List<String> row) {
    var line = new StringJoiner(COLUMN_SEPARATOR);
    for (int column = 0; column < row.size(); column++) {
      String cell = row.get(column);
      String padding = " ".repeat(widths[column] - cell.length());
      line.add(countColumns.get(column) ? padding + cell : cell + padding);
    }
    return line.toString().stripTrailing();
  }
}
