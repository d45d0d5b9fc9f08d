package dev.fdrepair.storage.base;

import java.util.List;
import java.util.OptionalInt;

/**
 * How a bulk load treats its rows.
 *
 * @param columns the table's column for each cell of an input row; includes the key columns
 * @param ifNewerColumn if present, a row replaces an existing one only if it has a strictly greater
 *     {@linkplain dev.fdrepair.core.SequenceValue value} in this column at the commit
 */
public record LoadOptions(
    List<Integer> columns, DuplicatePolicy duplicatePolicy, OptionalInt ifNewerColumn) {
  public LoadOptions {
    columns = List.copyOf(columns);
  }
}
