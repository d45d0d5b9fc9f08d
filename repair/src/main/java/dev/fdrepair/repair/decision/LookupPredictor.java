package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.cost.CostFunction;
import dev.fdrepair.repair.decision.model.Dispute;
import dev.fdrepair.repair.decision.model.DisputedRow;
import dev.fdrepair.repair.decision.model.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first lookups of a vote's searches before the support is known, so that both share
 * their rounds. It searches with the counts of the groups alone, which are equal on all workers.
 */
record LookupPredictor(EngineContext context, CostFunction costs) {
  /** Returns the groups that the voters request. It replaces the sides of the disputes. */
  List<Group> predictLookups(DisputeSet disputes, Predicate<DisputedRow> isVoter) {
    context.runInParallel(
        disputes.getDisputes().size(), index -> setCountedSides(disputes.getDisputes().get(index)));
    List<DisputedRow> rows = disputes.getRows().stream().filter(isVoter).toList();
    return Lists.newArrayList(
        Iterables.concat(
            context.mapInParallel(rows.size(), index -> listRequests(rows.get(index)))));
  }

  private List<Group> listRequests(DisputedRow row) {
    var evaluation =
        new RowEvaluation(
            context, costs, row, /* allowsReverseLookups= */ true, /* maxLookupBatchCount= */ 1);
    evaluation.advanceSearch();
    evaluation.discardSearch();
    return evaluation.getRequests();
  }

  private void setCountedSides(Dispute dispute) {
    Group group = dispute.getGroup();
    int column = dispute.getColumn();
    List<@Nullable Value> values = new ArrayList<>();
    group.getSummary().getColumn(column).topValues().forEach(top -> values.add(top.value()));
    values.add(null);
    List<Dispute.Side> sides =
        Lists.transform(
            values, value -> new Dispute.Side(value, group.getCountedSupport(column, value)));
    dispute.setSides(sides, context.parameters());
  }
}
