package dev.fdrepair.repair.classes;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Detects violations that only a rewrite of a protected column would repair. Its checks throw
 * ABORTED on every worker, with a message that names the rule and the primary keys of two
 * conflicting rows.
 */
public final class ProtectedConflicts {
  private static final RecordCodec<Witness> CODEC =
      new RecordCodec<>(Witness::writeTo, Witness::readFrom);
  private static final Comparator<Witness> DEPENDENT_ORDER =
      Comparator.comparing(Witness::dependent);

  private final WorkingTable table;
  private final GroupCounter counter;
  private final Exchange exchange;
  private final Protection protection;

  /** A row of a violating group. Only {@code primaryKey} is readable text. */
  private record Witness(Value groupKey, Value dependent, Value primaryKey) {
    static Witness readFrom(MessageReader reader) {
      return new Witness(
          reader.readNonNullValue(), reader.readNonNullValue(), reader.readNonNullValue());
    }

    void writeTo(MessageWriter writer) {
      List.of(groupKey, dependent, primaryKey).forEach(writer::writeValue);
    }
  }

  public ProtectedConflicts(WorkingTable table, GroupCounter counter, Exchange exchange) {
    this.table = table;
    this.counter = counter;
    this.exchange = exchange;
    protection = new Protection(table.getSchema(), table.getRuleSet());
  }

  /**
   * Aborts if no repair exists that invents no value. Setting every unprotected cell to NULL
   * satisfies each rule that has an unprotected column, so only a rule whose columns are all
   * protected can prevent a repair. The fallback judges a rule that rows can leave by gaining a
   * value.
   */
  public void checkRepairExists() {
    checkRules(
        table.getRuleSet().rules().stream()
            .filter(rule -> protection.isRigid(rule) && !hasFillableCondition(rule))
            .toList(),
        rule ->
            "all its columns%s are protected or part of the primary key"
                .formatted(listFillableColumns(rule).isEmpty() ? "" : " outside \"is null\""));
  }

  /** Returns what the user can do about a row that conflicts under {@code rule}. */
  public String describeRemedy(Rule rule) {
    List<Integer> columns = listFillableColumns(rule);
    return "correct or delete a conflicting row"
        + (columns.isEmpty()
            ? ""
            : ", or set its column \"%s\", for which a pass invents no value"
                .formatted(table.getSchema().getColumnName(columns.getFirst())));
  }

  /** Aborts if one of {@code rules} is violated and has a protected dependent. */
  void checkDependentsWritable(List<Rule> rules) {
    checkRules(
        rules,
        _ ->
            "its dependent is protected or part of the primary key, and policy merge never detaches a row");
  }

  /** Whether {@code rule} has {@code is null} on a column that another rule may fill. */
  private boolean hasFillableCondition(Rule rule) {
    List<Integer> columns = listFillableColumns(rule);
    return table.getRuleSet().rules().stream().map(Rule::dependent).anyMatch(columns::contains);
  }

  /** Returns the unprotected columns on which {@code rule} has {@code is null}. */
  private List<Integer> listFillableColumns(Rule rule) {
    return rule.conditions().stream()
        .filter(
            condition -> condition.matchesCell(null) && !protection.isProtected(condition.column()))
        .map(condition -> condition.column())
        .toList();
  }

  private void checkRules(List<Rule> rules, Function<Rule, String> reasonsByRule) {
    List<Rule> protectedRules =
        rules.stream()
            .filter(rule -> protection.isProtected(rule.dependent()) && !rule.isApproximate())
            .toList();
    if (protectedRules.isEmpty()) {
      return;
    }
    List<Integer> columns = protectedRules.stream().map(Rule::dependent).distinct().toList();
    Violations violations = counter.findViolations(columns, RowSelection.ALL);
    for (Rule rule : protectedRules) {
      long groupCount = violations.groupCountsByRule()[rule.index()];
      if (groupCount > 0) {
        throw new FdRepairException(
            ErrorCode.ABORTED,
            String.format(
                Locale.ROOT,
                "rule \"%s\" cannot be repaired, because %s: rows (%s) and (%s) conflict; violating groups: %d; %s",
                rule.text(),
                reasonsByRule.apply(rule),
                selectRow(streamWitnesses(rule, violations), DEPENDENT_ORDER),
                selectRow(streamWitnesses(rule, violations), DEPENDENT_ORDER.reversed()),
                groupCount,
                describeRemedy(rule)));
      }
    }
  }

  private Stream<Witness> streamWitnesses(Rule rule, Violations violations) {
    return violations.localGroups().stream()
        .filter(group -> group.determinant().rules().contains(rule))
        .filter(group -> group.summary().isViolated(rule.dependent()))
        .flatMap(group ->
            Arrays.stream(group.rows())
                .filter(row -> !table.isExempt(row, rule))
                .mapToObj(row -> createWitness(rule, group.key(), row)));
  }

  private Witness createWitness(Rule rule, GroupKey key, int row) {
    var dependent = new MessageWriter();
    dependent.writeValue(table.getValue(row, rule.dependent()));

    return new Witness(
        GroupIds.encodeGroup(rule.index(), key.values()),
        Value.wrap(dependent.toByteArray()),
        Value.of(table.formatPrimaryKey(row)));
  }

  /** Returns the primary key of the first row, in {@code rowOrder}, of the table's first group. */
  private Value selectRow(Stream<Witness> witnesses, Comparator<Witness> rowOrder) {
    Comparator<Witness> order =
        Comparator.comparing(Witness::groupKey)
            .thenComparing(rowOrder)
            .thenComparing(Witness::primaryKey);
    var minimum =
        new Reduction<List<Witness>>(
            CODEC.toListCodec(), (left, right) -> SortedLists.mergeFirst(left, right, order, 1));
    return minimum
        .reduceAll(exchange, witnesses.min(order).stream().toList())
        .getFirst()
        .primaryKey();
  }
}
