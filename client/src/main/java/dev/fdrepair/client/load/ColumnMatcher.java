package dev.fdrepair.client.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.core.EditDistance;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Finds columns by name: exactly, or else ignoring letter case. */
record ColumnMatcher(List<String> columnNames) {
  List<Integer> findMatches(String name) {
    return columnNames.contains(name)
        ? List.of(columnNames.indexOf(name))
        : IntStream.range(0, columnNames.size())
            .filter(column -> columnNames.get(column).equalsIgnoreCase(name))
            .boxed()
            .toList();
  }

  String findNearestName(String name) {
    return Collections.min(
        columnNames,
        Comparator.comparingInt(other ->
            EditDistance.computeDistance(
                name.getBytes(UTF_8), other.getBytes(UTF_8), name.length())));
  }
}
