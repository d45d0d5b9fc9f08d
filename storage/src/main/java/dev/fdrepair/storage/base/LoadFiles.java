package dev.fdrepair.storage.base;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a load's checks for ambiguous input know about its files. Immutable.
 *
 * @param possibleOrders the rank of each file in each order that their names can mean, or nothing
 *     if there is only one
 * @param missingColumnsByFile the load's columns that a file lacks
 * @param maxKeyChangeCellCount bounds the cells of deleted rows, and those of inserted rows, in
 *     which the client looks for a changed key
 */
public record LoadFiles(
    List<List<Integer>> possibleOrders,
    Map<Integer, BitSet> missingColumnsByFile,
    int maxKeyChangeCellCount) {
  public static final LoadFiles UNAMBIGUOUS = new LoadFiles(List.of(), Map.of(), 0);

  public boolean hasColumn(int file, int column) {
    BitSet missingColumns = missingColumnsByFile.get(file);
    return missingColumns == null || !missingColumns.get(column);
  }

  /** Returns two of the distinct {@code files} whose order is ambiguous. */
  public Optional<List<Integer>> findUnorderedFiles(Collection<Integer> files) {
    if (possibleOrders.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> sorted =
        files.stream().sorted(Comparator.comparing(possibleOrders.getFirst()::get)).toList();
    for (List<Integer> ranks : possibleOrders) {
      for (int index = 1; index < sorted.size(); index++) {
        if (ranks.get(sorted.get(index - 1)) > ranks.get(sorted.get(index))) {
          return Optional.of(sorted.subList(index - 1, index + 1));
        }
      }
    }
    return Optional.empty();
  }
}
