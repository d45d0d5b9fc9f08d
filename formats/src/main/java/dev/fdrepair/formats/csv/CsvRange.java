package dev.fdrepair.formats.csv;

/** The bytes of whole CSV records from {@code start} to {@code end}, exclusive. */
record CsvRange(long start, long end, long precedingLineCount) {
  static final CsvRange WHOLE_FILE = new CsvRange(0, Long.MAX_VALUE, 0);
}
