package dev.fdrepair.cli.file;

import dev.fdrepair.client.load.RowSink;
import java.nio.file.Path;
import java.util.List;

/** An input file whose header has been read. Any thread may read its rows, any number of times. */
public interface TableFile {
  Path getPath();

  List<String> getColumnNames();

  /** Returns the format that writes rows the way this file stores them. */
  FileFormat getFormat();

  /**
   * Passes every row to {@code sink}, or throws INVALID_INPUT with the malformed row's position.
   */
  void readRows(RowSink sink);

  /** Names the row that {@link #readRows} passed with {@code position}. */
  String describePosition(long position);

  String describeHeader();

  /** Returns what was inferred about the file that the user should know. */
  default List<String> getNotices() {
    return List.of();
  }
}
