package dev.fdrepair.repair.decision.cost;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.VersionedTable;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Builds the claims of a table's rows for tests of single cost terms. Every group is known and all
 * its rows are read. The error model has seen no error, so every column has the same error cost.
 */
public final class TermFixture {
  private final WorkingTable table;
  private final RuleIndex rules;
  private final RewriteStates rewrites = new RewriteStates();
  private final int rowCount;
  private final TableSample sample;
  private final ErrorModel errors;

  private record Models(TableSample sample, ErrorModel errors) {}

  public TermFixture(VersionedTable rows) {
    table = rows.createWorkingTable();
    rules = new RuleIndex(table, Determinant.listDeterminants(table.getRuleSet()));
    rowCount = table.getSnapshot().getLiveRowCount();
    Models models = estimateModels();
    sample = models.sample();
    errors = models.errors();
  }

  public RuleIndex getRules() {
    return rules;
  }

  public TableSample getSample() {
    return sample;
  }

  public ErrorModel getErrors() {
    return errors;
  }

  /**
   * Returns the claim that {@code row} needs {@code repairs}, which are separated by spaces. "city"
   * takes the other value of the first conflict in that column, "zip=-" detaches the row from the
   * first violated group with that input, and "zip=10001" recovers that key.
   */
  ErrorHypothesis createHypothesis(int row, String repairs) {
    Candidate candidate = createUnchangedCandidate(row);
    for (String text : Splitter.on(' ').omitEmptyStrings().split(repairs)) {
      List<CellRepair> repair = List.of(parseRepair(candidate, text));
      for (Group group : candidate.withRepairs(repair).getUnknownGroups()) {
        countGroup(group);
      }
      candidate = candidate.withRepairs(repair);
    }
    return new ErrorHypothesis(candidate, candidate.getRepairs(), true);
  }

  private Models estimateModels() {
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      return new InMemoryCluster(scheduler, 1)
          .runJob(exchange -> {
            TableSample drawn =
                TableSample.drawSample(
                    table,
                    exchange,
                    scheduler,
                    new SlabPool(Long.MAX_VALUE, exchange.getMemory(), ScratchSpace.HEAP),
                    rowCount,
                    1,
                    _ -> new BitSet());
            var minorities =
                new MinorityCells(rules, List.of(), scheduler, MemoryAccount.createUnlimited());
            return new Models(
                drawn,
                ErrorModel.estimateModel(
                    rules, drawn, minorities, 1, exchange, new ReductionBatch()));
          })
          .getFirst();
    }
  }

  public Candidate createUnchangedCandidate(int index) {
    var row = new ViolatingRow(rules, rewrites, index);
    List<Conflict> conflicts = new ArrayList<>();
    for (int determinant = 0; determinant < rules.getDeterminantCount(); determinant++) {
      Group group = row.findGroup(determinant, row);
      if (group == null) {
        continue;
      }
      countGroup(group);
      for (int column : rules.getDependents(determinant)) {
        if (group.getSummary().isViolated(column)) {
          var violation = new Violation(rules, group, column);
          violation.setSides(listSides(group, column), InferenceParameters.DEFAULT);
          row.addViolation(violation);
          Value value = row.getValue(column);
          conflicts.add(
              new Conflict(
                  group,
                  column,
                  violation.findSide(value),
                  violation.findConflictingSide(value),
                  violation,
                  false));
        }
      }
    }
    return new Candidate(rules, row, conflicts, _ -> {});
  }

  private CellRepair parseRepair(Candidate candidate, String text) {
    List<String> parts = Splitter.on('=').splitToList(text);
    int column = table.getSchema().getColumnIndex(parts.getFirst());
    ViolatingRow row = candidate.getRow();
    if (parts.size() == 1) {
      Conflict conflict =
          Iterables.find(candidate.getConflicts(), other -> other.column() == column);
      int determinant = conflict.group().getDeterminant();
      boolean hasMoved =
          conflict.violation() == null
              ? candidate.getKeyRepair(determinant).isStale()
              : row.getTimeline().hasMoved(determinant, column);
      return CellRepair.ofVote(conflict, conflict.own(), conflict.conflicting(), hasMoved);
    }
    Conflict cause =
        Iterables.find(
            candidate.getConflicts(),
            other -> other.group().getKey().grouping().getKeyColumns().contains(column));
    Support support = cause.own().support().withHistoryOf(row.createKeySupport(column));
    var detach =
        new CellRepair(
            column,
            row.getValue(column),
            null,
            RewriteReason.DETACH,
            cause,
            support,
            false,
            Recency.NONE,
            1);
    return parts.getLast().equals("-") ? detach : detach.toRecovery(Value.of(parts.getLast()), 1);
  }

  /** Returns the sides in descending order of their rows. */
  private List<Violation.Side> listSides(Group group, int column) {
    Map<Value, Support> supportsByValue = new LinkedHashMap<>();
    for (ViolatingRow row : listRows(group)) {
      supportsByValue.merge(
          row.getValue(column), row.createSupport(group.getDeterminant(), column), Support::plus);
    }
    List<Violation.Side> sides = new ArrayList<>();
    supportsByValue.forEach((value, support) -> sides.add(new Violation.Side(value, support)));
    sides.sort(
        (left, right) -> Long.compare(right.support().rowCount(), left.support().rowCount()));
    return sides;
  }

  private void countGroup(Group group) {
    List<ViolatingRow> rows = listRows(group);
    List<ColumnSummary> columns = new ArrayList<>();
    for (int column : group.getKey().grouping().getValueColumns()) {
      Map<Value, Long> counts =
          rows.stream()
              .map(row -> row.getValue(column))
              .filter(Objects::nonNull)
              .collect(Collectors.groupingBy(value -> value, Collectors.counting()));
      long nullCount = rows.stream().filter(row -> row.getValue(column) == null).count();
      List<ValueAggregate> topValues =
          counts.entrySet().stream()
              .map(entry -> new ValueAggregate(entry.getKey(), entry.getValue(), entry.getValue()))
              .sorted(ValueAggregate.RANK_ORDER)
              .limit(ColumnSummary.TOP_VALUE_COUNT)
              .toList();

      columns.add(
          new ColumnSummary(
              column,
              rows.size(),
              rows.size(),
              nullCount,
              nullCount,
              counts.size(),
              topValues,
              null));
    }
    group.setSummary(GroupSummary.of(rows.size(), rows.size(), columns));
  }

  private List<ViolatingRow> listRows(Group group) {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> new ViolatingRow(rules, rewrites, index))
        .filter(row -> {
          Group own = row.findGroup(group.getDeterminant(), row);
          return own != null && own.getKey().equals(group.getKey());
        })
        .toList();
  }
}
