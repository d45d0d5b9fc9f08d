package dev.fdrepair.repair.count;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * One worker's part of one {@link GroupCounter#findViolations} call for one determinant: it counts
 * the violating groups that it resolves, and selects the variants whose rows the call returns.
 */
final class ViolationSearch {
  private final Determinant determinant;
  private final GroupingContext context;
  private final RowCollector collector;
  private final RowSelection selection;
  private final Rule[] requestedRules;
  private final IntArrayList variants = new IntArrayList();

  /** The selected indexes of {@code variants}. */
  private final BitSet selectedIndexes = new BitSet();

  private final MessageWriter addresses = new MessageWriter();
  private long selectedRowCount;

  /** The arguments of the call that are equal on all workers. */
  record Query(Collection<Integer> columns, RowSelection selection) {}

  ViolationSearch(
      Determinant determinant, GroupingContext context, RowCollector collector, Query query) {
    this.determinant = determinant;
    this.context = context;
    this.collector = collector;
    selection = query.selection();
    requestedRules =
        determinant.rules().stream()
            .filter(rule -> query.columns().contains(rule.dependent()))
            .toArray(Rule[]::new);
  }

  /** Starts the deliveries of the groups that violate a requested rule, and counts them by rule. */
  void deliverGroups(Resolver resolver, long[] groupCountsByRule) {
    BitSet completeGroups = resolver.drainRequestedGroups();
    if (requestedRules.length == 0) {
      return;
    }
    long[] groupCounts = new long[requestedRules.length];
    VariantStore store = resolver.getStore();
    resolver.visitViolatingGroups((summary, group) -> {
      if (!countViolations(context.getSummaryFormat().wrapSummary(summary), groupCounts)) {
        return;
      }
      if (resolver.isSplit(group)) {
        selectedRowCount += context.getSummaryFormat().wrapSummary(summary).rowCount();
        broadcastSummary(store.getKey(group), summary, completeGroups.get(group));
      } else {
        deliverGroup(store, group, summary, completeGroups.get(group));
      }
    });
    for (int i = 0; i < requestedRules.length; i++) {
      groupCountsByRule[requestedRules[i].index()] = groupCounts[i];
    }
  }

  /** Returns the rows that the deliveries so far select; of a split group, all its rows. */
  long getSelectedRowCount() {
    return selectedRowCount;
  }

  void handleDelivery(CountMessage delivery) {
    collector.handleDelivery(delivery);
  }

  /** Selects among {@code localVariants}, which are this worker's rows of the split groups. */
  void handleSplitDelivery(CountMessage delivery, VariantStore localVariants) {
    int group = localVariants.findGroup(delivery.key());
    if (group != VariantStore.NO_GROUP) {
      MessageReader reader = delivery.body().openReader();
      deliverGroup(localVariants, group, reader.readSlice(), reader.readBoolean());
    }
  }

  /** Returns this worker's selected rows, after the call's last round. */
  List<GroupRows> listGroups() {
    return collector.listGroups(determinant);
  }

  /** Returns whether the group violates a requested rule. */
  private boolean countViolations(GroupSummary summary, long[] groupCounts) {
    boolean isViolated = false;
    for (int i = 0; i < requestedRules.length; i++) {
      if (summary.isViolated(requestedRules[i].dependent())) {
        groupCounts[i]++;
        isViolated = true;
      }
    }
    return isViolated;
  }

  private void broadcastSummary(ByteSlice key, ByteSlice summary, boolean isComplete) {
    var body = new MessageWriter();
    body.writeByteString(summary);
    body.writeBoolean(isComplete);
    new CountMessage(MessageType.SPLIT_DELIVERY, key, body.asSlice())
        .writeTo(context.getChannel().getBroadcastWriter());
  }

  private void deliverGroup(
      VariantStore store, int group, ByteSlice encodedSummary, boolean isComplete) {
    GroupSummary summary = context.getSummaryFormat().wrapSummary(encodedSummary);
    store.listOccupiedVariants(group, variants);
    selectedIndexes.clear();
    if (isComplete || selection.selectsAllRows(summary)) {
      selectedIndexes.set(0, variants.size());
    } else {
      for (Rule rule : requestedRules) {
        if (summary.isViolated(rule.dependent())) {
          selectDissentingVariants(store, summary, rule.dependent());
        }
      }
    }
    addresses.clear();
    for (int i = selectedIndexes.nextSetBit(0); i >= 0; i = selectedIndexes.nextSetBit(i + 1)) {
      selectedRowCount += store.getTallies().getRowCount(variants.getInt(i));
      store.writeAddresses(variants.getInt(i), addresses);
    }
    collector.deliverSummary(store.getKey(group), encodedSummary, addresses.asSlice().openReader());
  }

  private void selectDissentingVariants(VariantStore store, GroupSummary summary, int column) {
    ColumnSummary counts = summary.decodeColumn(column);
    int position = context.getSummaryFormat().getPosition(column);
    for (int i = 0; i < variants.size(); i++) {
      MessageReader cells = store.getValues(variants.getInt(i)).openReader();
      cells.skipValues(position);
      if (!counts.isUndisputed(cells.readValue(), summary.weight())) {
        selectedIndexes.set(i);
      }
    }
  }
}
