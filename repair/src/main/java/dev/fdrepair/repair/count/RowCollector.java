package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.ProjectionIndex;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.ByteStringList;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Follows the addresses of one call's deliveries, and collects the local rows that they reach. */
final class RowCollector {
  private static final Comparator<RowAddress> WORKER_ORDER =
      Comparator.comparingInt(RowAddress::worker);

  private final GroupingContext context;
  private final ScreenedKeys screenedKeys;
  private final RowLists rowLists;
  private final MessageWriter body = new MessageWriter();

  // The groups that have a collected row.
  private final ByteStringInterner keys = new ByteStringInterner();
  private final ByteStringList summaries = new ByteStringList();

  // The collected rows, and the group of each.
  private final IntArrayList rows = new IntArrayList();
  private final IntArrayList groups = new IntArrayList();

  /** What the results of one call share. */
  private record EncodedGroups(
      Determinant determinant,
      SummaryFormat format,
      ByteStringInterner keys,
      ByteStringList summaries) {}

  private record CollectedRows(EncodedGroups groups, int group, int[] rows) implements GroupRows {
    @Override
    public Determinant determinant() {
      return groups.determinant();
    }

    @Override
    public GroupKey key() {
      return GroupKey.readFrom(
          groups.keys().getString(group).openReader(), determinant().grouping());
    }

    @Override
    public GroupSummary summary() {
      return groups.format().wrapSummary(groups.summaries().getString(group));
    }
  }

  RowCollector(GroupingContext context, ScreenedKeys screenedKeys, RowLists rowLists) {
    this.context = context;
    this.screenedKeys = screenedKeys;
    this.rowLists = rowLists;
  }

  void handleDelivery(CountMessage delivery) {
    MessageReader reader = delivery.body().openReader();
    deliverSummary(delivery.key(), reader.readSlice(), reader);
  }

  /** Resolves {@code addresses} as far as this worker can, and forwards the rest. */
  void deliverSummary(ByteSlice key, ByteSlice summary, MessageReader addresses) {
    var walk =
        new AddressWalk(screenedKeys.getIndex(screenedKeys.findScreenNumber(context.hashKey(key))));
    while (addresses.hasRemaining()) {
      walk.visitAddress(AddressCodec.readAddress(addresses));
    }
    forwardSummary(key, summary, walk.remoteAddresses);
    if (rows.size() > groups.size()) {
      int group = keys.internString(key);
      if (group == summaries.getSize()) {
        summaries.addString(summary);
      }
      while (groups.size() < rows.size()) {
        groups.add(group);
      }
    }
  }

  /** Returns the collected rows, ordered by each group's first row. */
  List<GroupRows> listGroups(Determinant determinant) {
    int[] missingRowCounts = new int[keys.getSize()];
    for (int i = 0; i < groups.size(); i++) {
      missingRowCounts[groups.getInt(i)]++;
    }
    var order = RowOrder.sortRows(rows.toIntArray());
    var encodedGroups = new EncodedGroups(determinant, context.getSummaryFormat(), keys, summaries);
    int[][] rowsByGroup = new int[keys.getSize()][];
    List<GroupRows> result = new ArrayList<>(keys.getSize());
    for (int i = 0; i < rows.size(); i++) {
      int group = groups.getInt(order.originalIndexes()[i]);
      if (rowsByGroup[group] == null) {
        rowsByGroup[group] = new int[missingRowCounts[group]];
        result.add(new CollectedRows(encodedGroups, group, rowsByGroup[group]));
      }
      rowsByGroup[group][rowsByGroup[group].length - missingRowCounts[group]--] = order.rows()[i];
    }
    return result;
  }

  /** Sends one delivery to each worker of {@code addresses}. */
  private void forwardSummary(ByteSlice key, ByteSlice summary, List<RowAddress> addresses) {
    addresses.sort(WORKER_ORDER);
    int next = 0;
    while (next < addresses.size()) {
      int worker = addresses.get(next).worker();
      body.clear();
      body.writeByteString(summary);
      for (; next < addresses.size() && addresses.get(next).worker() == worker; next++) {
        AddressCodec.writeAddress(body, addresses.get(next));
        if (!addresses.get(next).kind().isTerminal()) {
          context.getChannel().requestFollowUpRound();
        }
      }
      context.sendMessage(worker, new CountMessage(MessageType.DELIVERY, key, body.asSlice()));
    }
  }

  private final class AddressWalk implements RowAddress.Visitor {
    private final ProjectionIndex index;
    private final List<RowAddress> remoteAddresses = new ArrayList<>(0);

    AddressWalk(ProjectionIndex index) {
      this.index = index;
    }

    @Override
    public void visitRow(int row) {
      if (!rowLists.isMoved(row)) {
        rows.add(row);
      }
    }

    @Override
    public void visitAddress(RowAddress address) {
      if (address.worker() != context.getWorker().getIndex()) {
        remoteAddresses.add(address);
      } else if (address.kind() == RowAddress.Kind.ROW_LIST) {
        rowLists.collectRows(address, rows);
      } else {
        index.resolveAddress(address, this);
      }
    }
  }
}
