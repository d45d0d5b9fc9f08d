package dev.fdrepair.repair.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.ModeRows.Row;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects the bimodal groups whose two values independent entities confirm. A group is dropped if
 * one event explains all the rows of a value: a change that reached only some rows, an error of one
 * entity, a second entity with the same key, or the convention of one source.
 */
final class ConfirmedGroups {
  /** A value that comes with this many other cells of its own belongs to another record. */
  private static final int MIN_RECORD_CELL_COUNT = 2;

  /** A cell is a source if it is exclusive in this share of a rule's sampled groups. */
  private static final double MIN_SOURCE_SHARE = 0.25;

  /**
   * The same for a column in which the rows of a value always agree. It may be an attribute of the
   * dependent, such as a city's time zone, whose cells are exclusive in up to half of the groups.
   */
  private static final double MIN_UNMIXED_SOURCE_SHARE = 0.75;

  private static final Reduction<List<Evidence>> CONCATENATION =
      new Reduction<>(
          new RecordCodec<>(Evidence::writeTo, Evidence::readFrom).toListCodec(),
          (left, right) -> Stream.concat(left.stream(), right.stream()).toList());

  private record Cell(int column, int valueHash) {}

  /**
   * A group that its own rows do not explain.
   *
   * @param exclusiveCells the cells that all sampled rows of one value have, and none of the other
   * @param mixedColumns the columns in which the sampled rows of one value differ
   */
  private record Evidence(Value groupId, List<Cell> exclusiveCells, List<Integer> mixedColumns) {
    static Evidence readFrom(MessageReader reader) {
      return new Evidence(
          reader.readNonNullValue(),
          reader.readList(() -> new Cell(reader.readInt(), reader.readFixedInt())),
          reader.readList(reader::readInt));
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
    }
  }

  private ConfirmedGroups() {}

  /** Returns the confirmed groups of each of {@code samples}. It takes two rounds. Collective. */
  static Map<Integer, List<BimodalGroup>> selectGroups(
      WorkerContext context, WorkingTable table, Map<Integer, List<BimodalGroup>> samples) {
    Map<Value, ModeRows> ownedRows = ModeRows.collectAtOwners(context, table, samples.values());
    List<Rule> rules = table.getRuleSet().rules();
    List<Evidence> ownedEvidence = new ArrayList<>();
    samples.forEach((ruleIndex, sample) -> {
      Rule rule = rules.get(ruleIndex);
      List<List<Integer>> entityKeys = listEntityKeys(rules, rule);
      for (BimodalGroup group : sample) {
        ModeRows rows = ownedRows.get(group.encodeId());
        if (rows != null
            && !Iterables.any(rows.getAllRows(), Row::hadOtherValue)
            && entityKeys.stream().noneMatch(key -> isOneEntity(rows, key))
            && !isOtherRecord(rows, rules, rule)) {
          ownedEvidence.add(
              new Evidence(
                  group.encodeId(),
                  listExclusiveCells(rows, rule),
                  listMixedColumns(rows, table.getSchema().getColumnCount())));
        }
      }
    });
    Map<Value, Evidence> evidenceById =
        Maps.uniqueIndex(
            CONCATENATION.reduceAll(context.exchange(), ownedEvidence), Evidence::groupId);
    return Map.copyOf(Maps.transformValues(samples, sample -> dropSources(sample, evidenceById)));
  }

  /** Returns the determinants from which that of {@code rule} follows, without containing it. */
  private static List<List<Integer>> listEntityKeys(List<Rule> rules, Rule rule) {
    return rules.stream()
        .map(Rule::determinant)
        .distinct()
        .filter(key -> !key.containsAll(rule.determinant()))
        .filter(key -> computeClosure(rules, key).containsAll(rule.determinant()))
        .toList();
  }

  private static Set<Integer> computeClosure(List<Rule> rules, List<Integer> key) {
    Set<Integer> columns = new HashSet<>(key);
    for (int previousSize = 0; columns.size() > previousSize; ) {
      previousSize = columns.size();
      for (Rule rule : rules) {
        if (columns.containsAll(rule.determinant())) {
          columns.add(rule.dependent());
        }
      }
    }
    return columns;
  }

  /** A key that the whole group shares is another name for the group, and separates no rows. */
  private static boolean isOneEntity(ModeRows rows, List<Integer> key) {
    return (isUniform(rows.firstRows(), key) || isUniform(rows.secondRows(), key))
        && !isUniform(rows.getAllRows(), key);
  }

  private static boolean isOtherRecord(ModeRows rows, List<Rule> rules, Rule rule) {
    Set<Integer> columns = computeClosure(rules, rule.determinant());
    long cellCount =
        listExclusiveCells(rows, rule).stream()
            .map(Cell::column)
            .distinct()
            .filter(columns::contains)
            .count();
    return cellCount >= MIN_RECORD_CELL_COUNT;
  }

  private static boolean isUniform(Iterable<Row> rows, List<Integer> columns) {
    return Streams.stream(rows)
            .map(row -> columns.stream().map(row.cellHashes()::get).toList())
            .distinct()
            .count()
        <= 1;
  }

  private static List<Cell> listExclusiveCells(ModeRows rows, Rule rule) {
    List<Cell> cells = new ArrayList<>();
    addExclusiveCells(rows.firstRows(), rows.secondRows(), cells);
    addExclusiveCells(rows.secondRows(), rows.firstRows(), cells);
    cells.removeIf(cell -> cell.column() == rule.dependent());
    return cells;
  }

  private static void addExclusiveCells(List<Row> rows, List<Row> otherRows, List<Cell> cells) {
    List<Integer> hashes = rows.isEmpty() ? List.of() : rows.getFirst().cellHashes();
    for (int column = 0; column < hashes.size(); column++) {
      var cell = new Cell(column, hashes.get(column));
      if (rows.stream().allMatch(row -> hasCell(row, cell))
          && otherRows.stream().noneMatch(row -> hasCell(row, cell))) {
        cells.add(cell);
      }
    }
  }

  private static boolean hasCell(Row row, Cell cell) {
    return row.cellHashes().get(cell.column()) == cell.valueHash();
  }

  private static List<Integer> listMixedColumns(ModeRows rows, int columnCount) {
    return IntStream.range(0, columnCount)
        .filter(column ->
            !isUniform(rows.firstRows(), List.of(column))
                || !isUniform(rows.secondRows(), List.of(column)))
        .boxed()
        .toList();
  }

  private static List<BimodalGroup> dropSources(
      List<BimodalGroup> sample, Map<Value, Evidence> evidenceById) {
    Multiset<Cell> groupCounts = HashMultiset.create();
    Set<Integer> mixedColumns = new HashSet<>();
    for (BimodalGroup group : sample) {
      Evidence evidence = evidenceById.get(group.encodeId());
      if (evidence != null) {
        groupCounts.addAll(evidence.exclusiveCells);
        mixedColumns.addAll(evidence.mixedColumns);
      }
    }
    Predicate<Cell> isSource =
        cell ->
            groupCounts.count(cell)
                >= sample.size()
                    * (mixedColumns.contains(cell.column)
                        ? MIN_SOURCE_SHARE
                        : MIN_UNMIXED_SOURCE_SHARE);
    return sample.stream()
        .filter(group -> {
          Evidence evidence = evidenceById.get(group.encodeId());
          return evidence != null && evidence.exclusiveCells.stream().noneMatch(isSource);
        })
        .toList();
  }
}
