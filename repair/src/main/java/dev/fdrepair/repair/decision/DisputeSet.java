package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.repair.decision.model.Dispute;
import dev.fdrepair.repair.decision.model.DisputedRow;
import java.util.List;

/** One batch of a worker's selected rows, ascending, with their disputes. */
final class DisputeSet {
  private final List<List<Dispute>> disputesByGroup;
  private final List<Dispute> disputes;
  private final List<DisputedRow> rows;

  private DisputeSet(
      List<List<Dispute>> disputesByGroup, List<Dispute> disputes, List<DisputedRow> rows) {
    this.disputesByGroup = disputesByGroup;
    this.disputes = disputes;
    this.rows = rows;
  }

  /** Gives each dispute its index in {@link #getDisputes}. */
  static DisputeSet numberDisputes(List<List<Dispute>> disputesByGroup, List<DisputedRow> rows) {
    List<Dispute> disputes = Lists.newArrayList(Iterables.concat(disputesByGroup));
    for (int index = 0; index < disputes.size(); index++) {
      disputes.get(index).setIndex(index);
    }
    return new DisputeSet(disputesByGroup, disputes, rows);
  }

  List<List<Dispute>> getDisputesByGroup() {
    return disputesByGroup;
  }

  List<Dispute> getDisputes() {
    return disputes;
  }

  List<DisputedRow> getRows() {
    return rows;
  }
}
