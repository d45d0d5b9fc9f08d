package dev.fdrepair.repair.count;

import dev.fdrepair.repair.count.CountMessage.Answer;
import dev.fdrepair.repair.count.CountMessage.Fetch;
import dev.fdrepair.repair.count.CountMessage.Lookup;
import dev.fdrepair.repair.count.CountMessage.Probe;
import dev.fdrepair.repair.count.CountMessage.Update;
import dev.fdrepair.repair.count.CountMessage.VariantDelta;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.RowAddress.Kind;
import dev.fdrepair.repair.table.RowCells;
import java.util.List;

/** The holder's role for one determinant: it supplies the exact snapshot values of its entries. */
final class RowHolder {
  private final GroupingContext context;
  private final ScreenedKeys screenedKeys;

  RowHolder(GroupingContext context, ScreenedKeys screenedKeys) {
    this.context = context;
    this.screenedKeys = screenedKeys;
  }

  void handleFetch(Fetch fetch, int owner) {
    int row = screenedKeys.getIndex(fetch.screenNumber()).getRow(owner, fetch.ordinal());
    RowCells cells = context.getSnapshotRow(row);
    var variant =
        new VariantDelta(context.readValues(cells), fetch.tally(), getAddress(fetch, owner, row));
    context.sendMessage(fetch.resolver(), new Update(context.readKey(cells), List.of(variant)));
  }

  void handleProbe(Probe probe, int owner, List<Grouping> callGroupings) {
    Lookup lookup = probe.lookup();
    List<Integer> columns = callGroupings.get(lookup.groupingNumber()).getValueColumns();
    int row = screenedKeys.getIndex(probe.screenNumber()).getRow(owner, probe.ordinal());
    RowCells cells = context.getSnapshotRow(row);
    var group = new VariantGroup(lookup.key());
    if (context.readKey(cells).equals(lookup.key())) {
      group.addDelta(new VariantDelta(Tuple.ofCells(cells, columns), probe.tally(), null));
    }
    GroupSummary summary = group.summarizeVariants(columns, context.getTallyFormat());
    byte[] encoded = context.getSummaryCodec().encodeSummary(summary, columns);
    context.sendMessage(lookup.requester(), new Answer(lookup.lookupId(), encoded));
  }

  /** Returns the address that reaches all rows of the fetched variant in the fewest hops. */
  private RowAddress getAddress(Fetch fetch, int owner, int row) {
    int holder = context.getWorker().getIndex();
    if (fetch.tally().rowCount() == 1) {
      return new RowAddress(Kind.ROW, holder, 0, row);
    }
    return fetch.isSoleEntry()
        ? new RowAddress(Kind.ENTRY, holder, owner, fetch.ordinal())
        : new RowAddress(Kind.VARIANT, owner, holder, fetch.ordinal());
  }
}
