package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.decision.cost.LossFunction;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.placeholder.DefaultKeyDetector;
import dev.fdrepair.repair.placeholder.IdSequences;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Estimates how the table's cells go wrong, from its violations and a sample of its rows. */
final class StatisticsPhase {
  /** The statistics of the table before any repair, and this worker's part of its violations. */
  record Result(
      DecisionModel model,
      Placeholders placeholders,
      DefaultKeyDetector defaultKeys,
      MinorityCells minorities) {}

  private final EngineContext context;
  private final WorkingTable table;
  private final RuleIndex rules;
  private final Exchange exchange;

  StatisticsPhase(EngineContext context) {
    this.context = context;
    table = context.getTable();
    rules = context.rules();
    exchange = context.exchange();
  }

  /** {@code memory} holds the minority cells. Collective. */
  Result estimateModel(Violations violations, MemoryAccount memory) {
    context.timer().startPhase("minorities");
    var defaultKeys =
        DefaultKeyDetector.sampleGroups(
            table, context.counter(), exchange, violations.localGroups());
    table.setRealKeys(defaultKeys.findRealKeys(exchange, violations.localGroups()));
    var placeholders = new Placeholders(context, violations.localGroups(), defaultKeys);
    MinorityCells cells = placeholders.readOtherGroups(context, memory);
    var reduction = new ReductionBatch();
    Supplier<List<Condition>> isolatedKeys =
        IdSequences.findIsolatedMarkers(
            context.counter(), context.scheduler(), violations.localGroups(), reduction);
    context.timer().startPhase("sample");
    TableSample sample =
        TableSample.drawSample(
            table,
            exchange,
            context.scheduler(),
            context.slabs(),
            context.counter().getTableRowCount(),
            violations.countGroups(),
            row -> {
              BitSet columns = cells.findColumns(row);
              placeholders.markKeyColumns(row, columns);
              return columns;
            });
    buildValueModels(sample);
    boolean hasFurtherPlaceholders = placeholders.selectPlaceholders();
    MinorityCells minorities =
        placeholders.rejectNoisyKeys(sample) || hasFurtherPlaceholders
            ? placeholders.readOtherGroups(context, memory)
            : cells;
    var losses = new LossFunction(rules, sample);
    context.timer().startPhase("errors");
    ErrorModel errors =
        ErrorModel.estimateModel(
            rules, sample, minorities, violations.countGroups(), exchange, reduction);
    table.setIsolatedKeys(Set.copyOf(isolatedKeys.get()));
    return new Result(
        DecisionModel.createModel(context, sample, losses, errors),
        placeholders,
        defaultKeys,
        minorities);
  }

  private void buildValueModels(TableSample sample) {
    int firstColumn =
        Hashes.getBucket(Hashes.mixBits(exchange.getWorkerIndex()), rules.getColumnCount());
    context
        .scheduler()
        .runInParallel(
            rules.getColumnCount(),
            index -> {
              // The workers of a node share the models, so each begins with other columns.
              int column = (index + firstColumn) % rules.getColumnCount();
              if (rules.isUnderRule(column)) {
                table.setDomainIfUnknown(column, sample.getModel(column).getDomain());
              }
            });
  }
}
