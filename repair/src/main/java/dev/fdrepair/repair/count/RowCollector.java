package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.CountMessage.Delivery;
import dev.fdrepair.repair.screen.ProjectionIndex;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.table.RowCells;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Follows the addresses of deliveries, and collects the local rows that they reach. */
final class RowCollector {
  private final GroupingContext context;
  private final ScreenedKeys screenedKeys;
  private final RowLists rowLists;
  private final List<DeliveredRows> deliveredRows = new ArrayList<>();

  private record DeliveredRows(byte[] summary, IntList rows, int firstRow) {}

  private record CollectedRows(GroupSummary summary, IntList rows) {}

  RowCollector(GroupingContext context, ScreenedKeys screenedKeys, RowLists rowLists) {
    this.context = context;
    this.screenedKeys = screenedKeys;
    this.rowLists = rowLists;
  }

  /** Resolves the addresses as far as this worker can, and forwards the rest. */
  void handleDelivery(Delivery delivery) {
    var walk = new AddressWalk(screenedKeys.getIndex(delivery.screenNumber()));
    delivery.addresses().forEach(walk::visitAddress);
    walk.remoteAddresses.forEach((worker, addresses) ->
        context.sendMessage(
            worker, new Delivery(delivery.screenNumber(), delivery.summary(), addresses)));
    if (!walk.localRows.isEmpty()) {
      deliveredRows.add(new DeliveredRows(delivery.summary(), walk.localRows, walk.firstRow));
    }
  }

  /** Returns the rows collected since the previous call, ordered by each group's first row. */
  List<GroupRows> drainGroups(Determinant determinant) {
    Map<List<Value>, CollectedRows> rowsByKey =
        LinkedHashMap.newLinkedHashMap(deliveredRows.size());
    context.readRows(
        context.getValueColumns(),
        deliveredRows,
        DeliveredRows::firstRow,
        (delivered, snapshotCells) -> addRows(delivered, snapshotCells, rowsByKey));
    deliveredRows.clear();
    List<GroupRows> groups = new ArrayList<>(rowsByKey.size());
    rowsByKey.forEach((values, collected) -> {
      int[] rows = collected.rows().toIntArray();
      Arrays.sort(rows);
      var key = new GroupKey(determinant.grouping(), values);
      groups.add(new GroupRows(determinant, key, collected.summary(), rows));
    });
    return groups;
  }

  private void addRows(
      DeliveredRows delivered, RowCells snapshotCells, Map<List<Value>, CollectedRows> rowsByKey) {
    RowCells cells = context.getWorker().table().applyPatch(delivered.firstRow(), snapshotCells);
    List<Value> key = Objects.requireNonNull(context.findKeyValues(cells));
    CollectedRows collected = rowsByKey.get(key);
    if (collected == null) {
      GroupSummary summary =
          context
              .getSummaryCodec()
              .decodeAtHolder(delivered.summary(), context.getValueColumns(), cells);
      rowsByKey.put(key, new CollectedRows(summary, delivered.rows()));
    } else {
      collected.rows().addAll(delivered.rows());
    }
  }

  private final class AddressWalk implements RowAddress.Visitor {
    private final ProjectionIndex index;
    private final IntList localRows = new IntArrayList(0);
    private final Map<Integer, List<RowAddress>> remoteAddresses = new TreeMap<>();
    private int firstRow = Integer.MAX_VALUE;

    AddressWalk(ProjectionIndex index) {
      this.index = index;
    }

    @Override
    public void visitRow(int row) {
      if (!rowLists.isMoved(row)) {
        addRow(row);
      }
    }

    @Override
    public void visitAddress(RowAddress address) {
      if (address.worker() != context.getWorker().getIndex()) {
        remoteAddresses.computeIfAbsent(address.worker(), _ -> new ArrayList<>(1)).add(address);
      } else if (address.kind() == RowAddress.Kind.ROW_LIST) {
        rowLists.visitRows(address, this::addRow);
      } else {
        index.resolveAddress(address, this);
      }
    }

    private void addRow(int row) {
      localRows.add(row);
      firstRow = Math.min(firstRow, row);
    }
  }
}
