package dev.fdrepair.repair.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.check.ModeRows.Row;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the sampled rows of one bimodal group show about their sources. No column is known to name
 * the source, so each is tested: a source takes one side in many groups, and sources that copy each
 * other agree in many.
 *
 * @param exclusiveCells the cells that all rows of one value have, and none of the other
 * @param mixedColumns the columns in which the rows of one value differ
 * @param reporters the columns in which each row has a name of its own
 */
record SourceEvidence(
    Value groupId,
    List<Cell> exclusiveCells,
    List<Integer> mixedColumns,
    List<Reporters> reporters) {
  /** A cell is a source if it is exclusive in this share of a rule's sampled groups. */
  private static final double MIN_SOURCE_SHARE = 0.25;

  /**
   * The same for a column in which the rows of a value always agree. It may be an attribute of the
   * dependent, such as a city's time zone, whose cells are exclusive in up to half of the groups.
   */
  private static final double MIN_UNMIXED_SOURCE_SHARE = 0.75;

  record Cell(int column, int valueHash) {}

  /** The hashes of one column's cells in the rows of the first and of the second value. */
  record Reporters(int column, List<Integer> firstHashes, List<Integer> secondHashes) {
    private List<Pair> listAgreeingPairs() {
      return Stream.concat(
              streamPairs(firstHashes, firstHashes), streamPairs(secondHashes, secondHashes))
          .toList();
    }

    private List<Pair> listDisagreeingPairs() {
      return Stream.concat(
              streamPairs(firstHashes, secondHashes), streamPairs(secondHashes, firstHashes))
          .toList();
    }

    private static Stream<Pair> streamPairs(List<Integer> lowHashes, List<Integer> highHashes) {
      return lowHashes.stream()
          .flatMap(low ->
              highHashes.stream().filter(high -> low < high).map(high -> new Pair(low, high)));
    }
  }

  private record Pair(int lowHash, int highHash) {}

  static SourceEvidence fromRows(Value groupId, ModeRows rows, int dependent, int columnCount) {
    List<Integer> columns =
        IntStream.range(0, columnCount).filter(column -> column != dependent).boxed().toList();
    List<Cell> exclusiveCells = new ArrayList<>();
    addExclusiveCells(rows.firstRows(), rows.secondRows(), columns, exclusiveCells);
    addExclusiveCells(rows.secondRows(), rows.firstRows(), columns, exclusiveCells);
    return new SourceEvidence(
        groupId,
        exclusiveCells,
        columns.stream()
            .filter(column ->
                !ModeRows.isUniform(rows.firstRows(), List.of(column))
                    || !ModeRows.isUniform(rows.secondRows(), List.of(column)))
            .toList(),
        columns.stream()
            .filter(column -> hasDistinctNames(rows, column))
            .map(column ->
                new Reporters(
                    column,
                    listHashes(rows.firstRows(), column),
                    listHashes(rows.secondRows(), column)))
            .toList());
  }

  /**
   * Returns the IDs of the {@code groups} whose second value the sources do not explain.
   *
   * @param sampleSize the rule's number of sampled groups, of which {@code groups} are a subset
   */
  static Set<Value> selectIndependentGroups(List<SourceEvidence> groups, int sampleSize) {
    Map<Integer, List<Reporters>> reportersByColumn =
        groups.stream()
            .flatMap(group -> group.reporters.stream())
            .collect(Collectors.groupingBy(Reporters::column));
    if (reportersByColumn.values().stream()
        .map(SourceEvidence::countPredictedGroups)
        .anyMatch(count -> Significance.exceedsProbability(count, groups.size(), 0.5))) {
      return Set.of();
    }
    Multiset<Cell> groupCounts = HashMultiset.create();
    Set<Integer> mixedColumns = new HashSet<>();
    for (SourceEvidence group : groups) {
      groupCounts.addAll(group.exclusiveCells);
      mixedColumns.addAll(group.mixedColumns);
    }
    Predicate<Cell> isSource =
        cell ->
            groupCounts.count(cell)
                >= sampleSize
                    * (mixedColumns.contains(cell.column)
                        ? MIN_SOURCE_SHARE
                        : MIN_UNMIXED_SOURCE_SHARE);
    return groups.stream()
        .filter(group -> group.exclusiveCells.stream().noneMatch(isSource))
        .map(SourceEvidence::groupId)
        .collect(Collectors.toSet());
  }

  /**
   * Counts the groups whose split the other groups predict: two reporters that agree in the group
   * agree in the others more often than two that disagree in it. Of independent reporters that
   * would be true in at most half of the groups.
   */
  private static long countPredictedGroups(List<Reporters> groups) {
    Multiset<Pair> agreements = HashMultiset.create();
    Multiset<Pair> disagreements = HashMultiset.create();
    for (Reporters group : groups) {
      agreements.addAll(group.listAgreeingPairs());
      disagreements.addAll(group.listDisagreeingPairs());
    }
    return groups.stream()
        .filter(group -> {
          List<Pair> agreeing = group.listAgreeingPairs();
          List<Pair> disagreeing = group.listDisagreeingPairs();
          // The odds ratio exceeds 1. The subtractions leave out the group itself.
          return (sumCounts(agreements, agreeing) - agreeing.size())
                  * (sumCounts(disagreements, disagreeing) - disagreeing.size())
              > sumCounts(disagreements, agreeing) * sumCounts(agreements, disagreeing);
        })
        .count();
  }

  private static long sumCounts(Multiset<Pair> counts, List<Pair> pairs) {
    return pairs.stream().mapToLong(counts::count).sum();
  }

  /** Dates and numbers are no names: a value that depends on them has changed, and is no error. */
  private static boolean hasDistinctNames(ModeRows rows, int column) {
    Set<Integer> hashes = new HashSet<>();
    return Streams.stream(rows.getAllRows())
        .allMatch(row -> row.nameColumns().get(column) && hashes.add(row.cellHashes().get(column)));
  }

  private static List<Integer> listHashes(List<Row> rows, int column) {
    return rows.stream().map(row -> row.cellHashes().get(column)).toList();
  }

  private static void addExclusiveCells(
      List<Row> rows, List<Row> otherRows, List<Integer> columns, List<Cell> cells) {
    for (int column : columns) {
      Set<Integer> hashes = Set.copyOf(listHashes(rows, column));
      if (hashes.size() == 1 && !listHashes(otherRows, column).containsAll(hashes)) {
        cells.add(new Cell(column, hashes.iterator().next()));
      }
    }
  }

  static SourceEvidence readFrom(MessageReader reader) {
    return new SourceEvidence(
        reader.readNonNullValue(),
        reader.readList(() -> new Cell(reader.readInt(), reader.readFixedInt())),
        reader.readList(reader::readInt),
        reader.readList(() ->
            new Reporters(
                reader.readInt(),
                reader.readList(reader::readFixedInt),
                reader.readList(reader::readFixedInt))));
  }

  void writeTo(MessageWriter writer) {
    writer.writeValue(groupId);
    writer.writeList(
        exclusiveCells,
        cell -> {
          writer.writeVarint(cell.column);
          writer.writeFixedInt(cell.valueHash);
        });
    writer.writeList(mixedColumns, column -> writer.writeVarint(column));
    writer.writeList(
        reporters,
        column -> {
          writer.writeVarint(column.column);
          writer.writeList(column.firstHashes, writer::writeFixedInt);
          writer.writeList(column.secondHashes, writer::writeFixedInt);
        });
  }
}
