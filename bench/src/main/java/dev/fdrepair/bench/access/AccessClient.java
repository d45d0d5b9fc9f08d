package dev.fdrepair.bench.access;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/** One thread's blocking access to the benchmark's table. A row is the text of all its cells. */
interface AccessClient extends AutoCloseable {
  List<String> readRow(String id) throws SQLException;

  /** Returns whether the row exists. */
  boolean updateNote(String id, String note) throws SQLException;

  void scanRows(Consumer<List<String>> consumer) throws SQLException;

  @Override
  default void close() throws SQLException {}
}
