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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private static final Reduction<List<Evidence>> CONCATENATION =
      new Reduction<>(
          new RecordCodec<Evidence>(
                  (evidence, writer) -> {
                    writer.writeValue(evidence.groupId());
                    writer.writeList(
                        evidence.exclusiveCells(),
                        cell -> {
                          writer.writeVarint(cell.column());
                          writer.writeFixedInt(cell.valueHash());
                        });
                  },
                  reader ->
                      new Evidence(
                          reader.readNonNullValue(),
                          reader.readList(() -> new Cell(reader.readInt(), reader.readFixedInt()))))
              .toListCodec(),
          (left, right) -> Stream.concat(left.stream(), right.stream()).toList());

  private record Cell(int column, int valueHash) {}

  /**
   * A group that its own rows do not explain. A cell is <em>exclusive</em> if all sampled rows of
   * one value have it, and no sampled row of the other value does.
   */
  private record Evidence(Value groupId, List<Cell> exclusiveCells) {}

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
          ownedEvidence.add(new Evidence(group.encodeId(), listExclusiveCells(rows, rule)));
        }
      }
    });
    Map<Value, List<Cell>> cellsById = new HashMap<>();
    CONCATENATION
        .reduceAll(context.exchange(), ownedEvidence)
        .forEach(evidence -> cellsById.put(evidence.groupId(), evidence.exclusiveCells()));
    return Map.copyOf(Maps.transformValues(samples, sample -> dropSources(sample, cellsById)));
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

  private static List<BimodalGroup> dropSources(
      List<BimodalGroup> sample, Map<Value, List<Cell>> cellsById) {
    Multiset<Cell> groupCounts = HashMultiset.create();
    sample.forEach(
        group -> groupCounts.addAll(cellsById.getOrDefault(group.encodeId(), List.of())));
    double minSourceCount = MIN_SOURCE_SHARE * sample.size();
    return sample.stream()
        .filter(group -> {
          List<Cell> cells = cellsById.get(group.encodeId());
          return cells != null
              && cells.stream().allMatch(cell -> groupCounts.count(cell) < minSourceCount);
        })
        .toList();
  }
}
