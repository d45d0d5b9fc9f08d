package dev.fdrepair.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Matches the column names that a user wrote against those of a table. Immutable. */
public final class ColumnMatcher {
  private static final int MAX_COMPARED_DISTANCE = 32;

  private final List<String> columnNames;
  private final ListMultimap<String, Integer> columnsByLowerCaseName = ArrayListMultimap.create();
  private final ListMultimap<String, Integer> columnsByStrippedName = ArrayListMultimap.create();

  public ColumnMatcher(List<String> columnNames) {
    this.columnNames = List.copyOf(columnNames);
    for (int column = 0; column < columnNames.size(); column++) {
      columnsByLowerCaseName.put(toLowerCase(columnNames.get(column)), column);
      columnsByStrippedName.put(toLowerCase(columnNames.get(column).strip()), column);
    }
  }

  /**
   * Returns the index of the exact match, or else of every name that differs only in case, or else
   * of those that match in this way without surrounding spaces.
   */
  public List<Integer> findMatches(String name) {
    List<Integer> matches = columnsByLowerCaseName.get(toLowerCase(name));
    if (matches.isEmpty()) {
      matches = columnsByStrippedName.get(toLowerCase(name.strip()));
    }
    List<Integer> sameCaseMatches =
        matches.size() > 1
            ? matches.stream()
                .filter(column -> columnNames.get(column).strip().equals(name.strip()))
                .toList()
            : matches;
    return List.copyOf(sameCaseMatches.isEmpty() ? matches : sameCaseMatches);
  }

  /** Returns the column name with the smallest edit distance from {@code name}, ignoring case. */
  public String findNearestName(String name) {
    byte[] bytes = toLowerCase(name).getBytes(UTF_8);
    return Collections.min(
        columnNames,
        Comparator.comparingInt(candidate ->
            EditDistance.computeDistance(
                bytes, toLowerCase(candidate).getBytes(UTF_8), MAX_COMPARED_DISTANCE)));
  }

  private static String toLowerCase(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
