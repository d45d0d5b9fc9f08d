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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The holder's role for one determinant: it supplies the exact snapshot values of its entries. It
 * queues the messages of a round, and then reads their rows in bulk.
 */
final class RowHolder {
  private final GroupingContext context;
  private final ScreenedKeys screenedKeys;
  private final List<QueuedFetch> fetches = new ArrayList<>();
  private final Map<Grouping, List<QueuedProbe>> probesByGrouping = new LinkedHashMap<>();

  private record QueuedFetch(Fetch fetch, int owner, int row) {}

  private record QueuedProbe(Probe probe, int row) {}

  RowHolder(GroupingContext context, ScreenedKeys screenedKeys) {
    this.context = context;
    this.screenedKeys = screenedKeys;
  }

  void queueFetch(Fetch fetch, int owner) {
    int row = screenedKeys.getIndex(fetch.screenNumber()).getRow(owner, fetch.ordinal());
    fetches.add(new QueuedFetch(fetch, owner, row));
  }

  void queueProbe(Probe probe, int owner, List<Grouping> callGroupings) {
    int row = screenedKeys.getIndex(probe.screenNumber()).getRow(owner, probe.ordinal());
    probesByGrouping
        .computeIfAbsent(callGroupings.get(probe.lookup().groupingNumber()), _ -> new ArrayList<>())
        .add(new QueuedProbe(probe, row));
  }

  void answerQueuedMessages() {
    context.readRows(context.getValueColumns(), fetches, QueuedFetch::row, this::answerFetch);
    fetches.clear();
    probesByGrouping.forEach((grouping, probes) ->
        context.readRows(
            grouping.getValueColumns(),
            probes,
            QueuedProbe::row,
            (queued, cells) -> answerProbe(queued.probe(), grouping.getValueColumns(), cells)));
    probesByGrouping.clear();
  }

  private void answerFetch(QueuedFetch queued, RowCells cells) {
    Fetch fetch = queued.fetch();
    var variant = new VariantDelta(context.readValues(cells), fetch.tally(), getAddress(queued));
    context.sendMessage(fetch.resolver(), new Update(context.readKey(cells), List.of(variant)));
  }

  private void answerProbe(Probe probe, List<Integer> columns, RowCells cells) {
    Lookup lookup = probe.lookup();
    var group = new VariantGroup();
    if (context.readKey(cells).equals(lookup.key())) {
      group.addDelta(new VariantDelta(Tuple.ofCells(cells, columns), probe.tally(), null));
    }
    GroupSummary summary = group.summarizeVariants(columns, context.getTallyFormat());
    byte[] encoded = context.getSummaryCodec().encodeSummary(summary, columns);
    context.sendMessage(lookup.requester(), new Answer(lookup.lookupId(), encoded));
  }

  /** Returns the address that reaches all rows of the fetched variant in the fewest hops. */
  private RowAddress getAddress(QueuedFetch queued) {
    Fetch fetch = queued.fetch();
    int holder = context.getWorker().getIndex();
    if (fetch.tally().rowCount() == 1) {
      return new RowAddress(Kind.ROW, holder, 0, queued.row());
    }
    return fetch.isSoleEntry()
        ? new RowAddress(Kind.ENTRY, holder, queued.owner(), fetch.ordinal())
        : new RowAddress(Kind.VARIANT, queued.owner(), holder, fetch.ordinal());
  }
}
