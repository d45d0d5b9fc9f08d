package dev.fdrepair.core;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A table's columns. Every cell is text, and a column is identified by its index.
 *
 * @param keyColumns the primary key's column indexes, in key order
 * @param partitionColumns the subset of {@code keyColumns} whose hash selects the shard
 */
public record Schema(
    List<String> columnNames, List<Integer> keyColumns, List<Integer> partitionColumns) {
  public Schema {
    columnNames = List.copyOf(columnNames);
    keyColumns = List.copyOf(keyColumns);
    partitionColumns = List.copyOf(partitionColumns);
    checkDistinctNames("the table", columnNames);
    checkDistinctNames("the primary key", keyColumns.stream().map(columnNames::get).toList());
    List<String> partitionNames = partitionColumns.stream().map(columnNames::get).toList();
    checkDistinctNames("the partition key", partitionNames);
    if (!keyColumns.containsAll(partitionColumns)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the partition columns " + partitionNames + " must be part of the primary key");
    }
  }

  /** Resolves column names. An empty {@code partitionNames} selects the whole primary key. */
  public static Schema of(
      List<String> columnNames, List<String> keyNames, List<String> partitionNames) {
    return new Schema(
        columnNames,
        resolveColumns(columnNames, keyNames),
        resolveColumns(columnNames, partitionNames.isEmpty() ? keyNames : partitionNames));
  }

  public int getColumnCount() {
    return columnNames.size();
  }

  public String getColumnName(int column) {
    return columnNames.get(column);
  }

  /** Returns the index of the column with exactly this name, or throws UNKNOWN_COLUMN. */
  public int getColumnIndex(String name) {
    return resolveColumn(columnNames, name);
  }

  /** Returns the column count in the high 32 bits, and a hash of the names in the low ones. */
  public long hashColumnNames() {
    return hashColumnNames(getColumnCount());
  }

  /** Whether this schema starts with the columns whose {@link #hashColumnNames} is {@code hash}. */
  public boolean startsWithColumns(long hash) {
    long columnCount = hash >>> Integer.SIZE;
    return columnCount <= getColumnCount() && hashColumnNames((int) columnCount) == hash;
  }

  /** The hash of no columns is 0. */
  private long hashColumnNames(int columnCount) {
    int hash = 0;
    for (int column = 0; column < columnCount; column++) {
      hash = 0x9e3779b1 * hash + columnNames.get(column).hashCode();
    }
    return (long) columnCount << Integer.SIZE | Integer.toUnsignedLong(hash);
  }

  public List<String> getKeyNames() {
    return keyColumns.stream().map(columnNames::get).toList();
  }

  public boolean isKeyColumn(int column) {
    return keyColumns.contains(column);
  }

  private static List<Integer> resolveColumns(List<String> columnNames, List<String> names) {
    return names.stream().map(name -> resolveColumn(columnNames, name)).toList();
  }

  private static int resolveColumn(List<String> columnNames, String name) {
    int column = columnNames.indexOf(name);
    if (column < 0) {
      throw new FdRepairException(
          ErrorCode.UNKNOWN_COLUMN,
          "unknown column \"" + name + "\"; the columns are " + columnNames);
    }
    return column;
  }

  private static void checkDistinctNames(String owner, List<String> names) {
    if (names.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, owner + " needs at least one column");
    }
    Set<String> distinctNames = new HashSet<>();
    for (String name : names) {
      if (!distinctNames.add(name)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, owner + " has the column \"" + name + "\" more than once");
      }
    }
  }
}
