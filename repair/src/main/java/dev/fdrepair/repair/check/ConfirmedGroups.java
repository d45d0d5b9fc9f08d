package dev.fdrepair.repair.check;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.ModeRows.Row;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Selects the bimodal groups whose two values independent entities confirm. A group is dropped if
 * one event explains all the rows of a value: a change that reached only some rows, an error of one
 * entity, a second entity with the same key, the convention of one source, or sources that copy
 * each other.
 */
final class ConfirmedGroups {
  /** A value that comes with this many other cells of its own belongs to another record. */
  private static final int MIN_RECORD_CELL_COUNT = 2;

  private static final Reduction<List<SourceEvidence>> CONCATENATION =
      new Reduction<>(
          new RecordCodec<>(SourceEvidence::writeTo, SourceEvidence::readFrom).toListCodec(),
          (left, right) -> Stream.concat(left.stream(), right.stream()).toList());

  private ConfirmedGroups() {}

  /** Returns the confirmed groups of each of {@code samples}. It takes two rounds. Collective. */
  static Map<Integer, List<SuspectGroup>> selectGroups(
      WorkerContext context, WorkingTable table, Map<Integer, List<SuspectGroup>> samples) {
    Map<Value, ModeRows> ownedRows = ModeRows.collectAtOwners(context, table, samples.values());
    List<Rule> rules = table.getRuleSet().rules();
    List<SourceEvidence> ownedEvidence = new ArrayList<>();
    samples.forEach((ruleIndex, sample) -> {
      Rule rule = rules.get(ruleIndex);
      List<List<Integer>> entityKeys = listEntityKeys(rules, rule);
      Set<Integer> determinedColumns = computeClosure(rules, rule.determinant());
      for (SuspectGroup group : sample) {
        ModeRows rows = ownedRows.get(group.encodeId());
        if (rows != null
            && !Iterables.any(rows.getAllRows(), Row::hadOtherValue)
            && entityKeys.stream().noneMatch(key -> isOneEntity(rows, key))) {
          SourceEvidence evidence =
              SourceEvidence.fromRows(
                  group.encodeId(), rows, rule.dependent(), table.getSchema().getColumnCount());
          if (!isOtherRecord(evidence, determinedColumns)) {
            ownedEvidence.add(evidence);
          }
        }
      }
    });
    Map<Value, SourceEvidence> evidenceById =
        Maps.uniqueIndex(
            CONCATENATION.reduceAll(context.exchange(), ownedEvidence), SourceEvidence::groupId);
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
    return (ModeRows.isUniform(rows.firstRows(), key) || ModeRows.isUniform(rows.secondRows(), key))
        && !ModeRows.isUniform(rows.getAllRows(), key);
  }

  private static boolean isOtherRecord(SourceEvidence evidence, Set<Integer> determinedColumns) {
    long cellCount =
        evidence.exclusiveCells().stream()
            .map(SourceEvidence.Cell::column)
            .distinct()
            .filter(determinedColumns::contains)
            .count();
    return cellCount >= MIN_RECORD_CELL_COUNT;
  }

  private static List<SuspectGroup> dropSources(
      List<SuspectGroup> sample, Map<Value, SourceEvidence> evidenceById) {
    Set<Value> independentIds =
        SourceEvidence.selectIndependentGroups(
            sample.stream()
                .map(group -> evidenceById.get(group.encodeId()))
                .filter(Objects::nonNull)
                .toList(),
            sample.size());
    return sample.stream().filter(group -> independentIds.contains(group.encodeId())).toList();
  }
}
