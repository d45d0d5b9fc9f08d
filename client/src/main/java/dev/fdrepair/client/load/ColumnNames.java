package dev.fdrepair.client.load;

import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Resolves the column names in a header or an option: exactly, or else ignoring letter case, or
 * else also surrounding spaces.
 */
public final class ColumnNames {
  private ColumnNames() {}

  /**
   * Returns the index in {@code columnNames} of each of {@code names}, which must be distinct.
   *
   * @param origin where {@code names} come from; an error message begins with it
   */
  public static List<Integer> resolveColumns(
      List<String> columnNames, List<String> names, String origin) {
    var matcher = new ColumnMatcher(columnNames);
    Set<Integer> columns = new LinkedHashSet<>();
    for (String name : names) {
      List<Integer> matches = matcher.findMatches(name);
      if (matches.size() != 1) {
        throw new FdRepairException(
            ErrorCode.UNKNOWN_COLUMN,
            "%s: %s column \"%s\"; the nearest name is \"%s\""
                .formatted(
                    origin,
                    matches.isEmpty() ? "unknown" : "ambiguous",
                    name,
                    matcher.findNearestName(name)));
      }
      if (!columns.add(matches.getFirst())) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            origin + ": the column \"" + name + "\" occurs more than once");
      }
    }
    return List.copyOf(columns);
  }

  /** Like {@link #resolveColumns}, for one name. */
  public static int resolveColumn(List<String> columnNames, String name, String origin) {
    return resolveColumns(columnNames, List.of(name), origin).getFirst();
  }

  /**
   * Returns {@code columnNames}, followed by those of {@code otherNames} that match none of them.
   */
  public static List<String> appendMissingNames(List<String> columnNames, List<String> otherNames) {
    if (columnNames.equals(otherNames)) {
      return columnNames;
    }
    var matcher = new ColumnMatcher(columnNames);
    return Stream.concat(
            columnNames.stream(),
            otherNames.stream().filter(name -> matcher.findMatches(name).isEmpty()))
        .toList();
  }

  /** Like {@link #resolveColumns}, but {@code names} must name all of {@code columnNames}. */
  public static List<Integer> resolvePermutation(
      List<String> columnNames, List<String> names, String origin) {
    List<Integer> columns = resolveColumns(columnNames, names, origin);
    for (int column = 0; column < columnNames.size(); column++) {
      if (!columns.contains(column)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "%s: the first file's column \"%s\" is missing"
                .formatted(origin, columnNames.get(column)));
      }
    }
    return columns;
  }
}
