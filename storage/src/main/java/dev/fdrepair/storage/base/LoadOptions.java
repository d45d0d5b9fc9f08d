package dev.fdrepair.storage.base;

import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongToIntFunction;

/**
 * How a bulk load treats its rows.
 *
 * @param columns the table's column for each cell of an input row; includes the key columns
 * @param ifNewerColumn if present, a row replaces an existing one only if it has a strictly greater
 *     {@linkplain dev.fdrepair.core.SequenceValue value} in this column at the commit
 * @param isUpdateOnly whether a row whose key the table lacks is skipped
 * @param fileFinder returns the index of the input file of a source tag
 * @param maxRowBytes the size to which the events of one key may grow a row
 */
public record LoadOptions(
    List<Integer> columns,
    DuplicatePolicy duplicatePolicy,
    OptionalInt ifNewerColumn,
    boolean isUpdateOnly,
    LongToIntFunction fileFinder,
    long maxRowBytes,
    LoadFiles files) {
  public LoadOptions {
    columns = List.copyOf(columns);
  }

  /** Creates the options of an upsert of one file. */
  public LoadOptions(
      List<Integer> columns, DuplicatePolicy duplicatePolicy, OptionalInt ifNewerColumn) {
    this(
        columns,
        duplicatePolicy,
        ifNewerColumn,
        false,
        _ -> 0,
        Integer.MAX_VALUE,
        LoadFiles.UNAMBIGUOUS);
  }
}
