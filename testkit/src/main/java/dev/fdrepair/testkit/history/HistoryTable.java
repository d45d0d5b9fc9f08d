package dev.fdrepair.testkit.history;

/**
 * The table of a history, whose rule is {@code zip -> city}. A row's key is its index.
 *
 * <p>Each zip has eight rows. Four never change, so every vote has a known winner. Three are
 * <em>writable</em> by clients. One is a <em>witness</em>: only loads, passes and undos change it,
 * so its city shows which table version a read has seen.
 */
public record HistoryTable(String name, int groupCount) {
  public static final String ID = "id";
  public static final String ZIP = "zip";
  public static final String CITY = "city";

  /** In no rule. Every write sets it to a unique value. */
  public static final String NOTE = "note";

  public static final String RULES = "zip -> city\nprotect zip\n";

  private static final int ROWS_PER_GROUP = 8;
  private static final int WRITABLE_ROWS_PER_GROUP = 3;
  private static final int WITNESS_OFFSET = WRITABLE_ROWS_PER_GROUP;

  public int getRowCount() {
    return groupCount * ROWS_PER_GROUP;
  }

  int getWritableRowCount() {
    return groupCount * WRITABLE_ROWS_PER_GROUP;
  }

  /** Returns writable row number {@code index}. */
  static int getWritableRow(int index) {
    return index / WRITABLE_ROWS_PER_GROUP * ROWS_PER_GROUP + index % WRITABLE_ROWS_PER_GROUP;
  }

  static int getWitnessRow(int group) {
    return group * ROWS_PER_GROUP + WITNESS_OFFSET;
  }

  static boolean isWritable(int row) {
    return row % ROWS_PER_GROUP < WRITABLE_ROWS_PER_GROUP;
  }

  /** Whether every load sets the row's city: the witness and one writable row of each group. */
  static boolean isLoaded(int row) {
    return row % ROWS_PER_GROUP == 0 || row % ROWS_PER_GROUP == WITNESS_OFFSET;
  }

  /** Returns the zip that the row always has. */
  public static String getZip(int row) {
    return "zip-" + row / ROWS_PER_GROUP;
  }

  /** Returns the city of the majority of the row's group. */
  static String getCorrectCity(int row) {
    return "city-" + row / ROWS_PER_GROUP;
  }

  static RowState getInitialState(int row) {
    return new RowState(getZip(row), getCorrectCity(row), null);
  }
}
