package dev.fdrepair.repair.inference;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.inference.statistics.Dissent;
import dev.fdrepair.repair.inference.statistics.RowSample;
import dev.fdrepair.repair.inference.statistics.RuleReliability;
import dev.fdrepair.repair.inference.statistics.ValueSample;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;
import java.util.function.Supplier;

/**
 * The results of the stage's first reduction, from which the error statistics are estimated.
 *
 * @param dissent this worker's dissenting cells under all rules
 */
record TableSurvey(Dissent dissent, RuleReliability reliability, ValueSample values) {
  /** Judges the rules and samples the values of the unchanged table. Collective. */
  static TableSurvey surveyTable(InferenceContext context, Violations violations) {
    WorkingTable table = context.table();
    Scheduler scheduler = context.scheduler();
    Dissent dissent = Dissent.collectCells(table, violations.localGroups(), scheduler);
    RowSample rows = RowSample.drawSample(table, context.counter().getTableRowCount(), scheduler);
    var batch = new ReductionBatch();
    Supplier<RuleReliability> reliability =
        RuleReliability.estimateReliability(table, dissent, rows, batch);
    long dissentingRowCount = context.exchange().sumLongs(dissent.listRows().length)[0];
    int[] valueRows = ValueSample.selectRows(rows, dissentingRowCount);
    List<Supplier<byte[]>> values = ValueSample.shareValues(table, dissent, valueRows, batch);
    batch.reduceAll(context.exchange());
    return new TableSurvey(
        dissent, reliability.get(), ValueSample.buildModels(table, rows, values, scheduler));
  }
}
