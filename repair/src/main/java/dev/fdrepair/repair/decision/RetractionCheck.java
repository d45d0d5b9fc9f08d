package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.Ranges;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Keeps a pass from reverting a load with its own copies of the value that the load has replaced.
 * The counts do not show which rows are copies, so such a repair waits here while the workers read
 * the histories of its majority. It is dropped, and left to a vote, if all those rows are copies.
 * The pass task owns an instance.
 */
final class RetractionCheck implements AutoCloseable {
  /** Bounds the histories that are read for one reloaded row. */
  private static final int MAX_COPY_RATIO = 16;

  private static final int GROUPS_PER_TASK = 1024;
  private static final int ROWS_PER_READ = 128;

  /** An entry of the owner's hash map, which is at least a third full. */
  private static final long BYTES_PER_COPY = 36;

  private final EngineContext context;
  private final SlabPool pool;
  private final SpillableStringList rewritesByRow;
  private final GroupKeySet groups;

  // For each majority that a waiting row yields to: its id, the index of its group, and its row
  // count above the index of the waiting row.
  private final SpillableLongList majorityIds;
  private final SpillableLongList groupIndexes;
  private final SpillableLongList countsAndRows;

  RetractionCheck(EngineContext context) {
    this.context = context;
    pool = context.slabs().openChild();
    rewritesByRow = new SpillableStringList(pool);
    groups = new GroupKeySet(context);
    majorityIds = new SpillableLongList(pool);
    groupIndexes = new SpillableLongList(pool);
    countsAndRows = new SpillableLongList(pool);
  }

  /** A value of one column of one group, with the number of its rows. */
  record Majority(GroupKey group, long id, int rowCount) {}

  /**
   * Whether the row of {@code timeline} may have supplied the value of all its conflicting rows.
   */
  static boolean mayBeRetracted(RowTimeline timeline, Conflict conflict) {
    return conflict.own().value() != null
        && conflict.conflicting().value() != null
        && conflict.conflicting().support().rowCount()
            <= MAX_COPY_RATIO * conflict.own().support().rowCount()
        && timeline.retractsValue(conflict.group().getDeterminant(), conflict.column());
  }

  /** Returns the majorities that {@code choice} yields to, and that may consist of copies. */
  static List<Majority> listMajorities(RowEvaluation.Choice choice) {
    List<Majority> majorities = new ArrayList<>(0);
    for (CellRepair repair : choice.plan().repairs()) {
      Conflict conflict = repair.conflict();
      if (conflict.violation() != null && mayBeRetracted(choice.row().getTimeline(), conflict)) {
        GroupKey key = conflict.group().getKey();
        Value value = conflict.conflicting().value();
        majorities.add(
            new Majority(
                key,
                ClassIds.forGroup(conflict.violation().getRule(), key.values(), value),
                (int) conflict.group().countRows(conflict.column(), value)));
      }
    }
    return majorities;
  }

  /** Adds the encoded {@code rewrites} of one row, which yields to {@code majorities}. */
  void addRow(byte[] rewrites, List<Majority> majorities) {
    for (Majority majority : majorities) {
      groupIndexes.add(groups.addKey(majority.group));
      majorityIds.add(majority.id);
      countsAndRows.addInts(majority.rowCount, rewritesByRow.getSize());
    }
    rewritesByRow.addString(ByteSlice.of(rewrites));
  }

  /**
   * Adds to {@code pending} the rewrites of the rows whose majorities each have a row that is no
   * copy. The table must not have changed since the first count. Collective.
   *
   * @param groupsToLoad receives the groups of the other majorities
   * @param expectsRows saves the round that tests whether any worker has a row; equal on all
   */
  void releaseRewrites(PendingRewrites pending, GroupKeySet groupsToLoad, boolean expectsRows) {
    Exchange exchange = context.exchange();
    if (!expectsRows && exchange.sumLongs(majorityIds.getSize())[0] == 0) {
      return;
    }
    List<Integer> dependents =
        context.getTable().getRuleSet().rules().stream().map(Rule::dependent).distinct().toList();
    List<GroupRows> localGroups =
        context
            .counter()
            .findViolations(dependents, RowSelection.NAMED_GROUPS, groups.getKeys())
            .localGroups();
    MessageReader[] copyCounts = exchangeCopyCounts(listCopies(localGroups));
    var retractingRows = new BitSet();
    for (int index = 0; index < majorityIds.getSize(); index++) {
      long copyCount = copyCounts[exchange.getOwner(majorityIds.get(index))].readVarint();
      if (copyCount == countsAndRows.getHighInt(index)) {
        retractingRows.set(countsAndRows.getLowInt(index));
        groupsToLoad.addKey(groups.getKeys().get((int) groupIndexes.get(index)));
      }
    }
    for (int row = 0; row < rewritesByRow.getSize(); row++) {
      if (!retractingRows.get(row)) {
        pending.addRow(rewritesByRow.getString(row));
      }
    }
  }

  /** Returns the id of the value of each copy in a dependent of {@code localGroups}. */
  private List<LongList> listCopies(List<GroupRows> localGroups) {
    return context
        .scheduler()
        .mapInParallel(Lists.partition(localGroups, GROUPS_PER_TASK), this::listCopiesOfTask);
  }

  /** Reads the rows in ascending order, because the storage overlaps the reads of one segment. */
  private LongList listCopiesOfTask(List<GroupRows> localGroups) {
    int[][] rowsByGroup = localGroups.stream().map(GroupRows::rows).toArray(int[][]::new);
    int[] groupStarts = new int[rowsByGroup.length + 1];
    for (int group = 0; group < rowsByGroup.length; group++) {
      groupStarts[group + 1] = groupStarts[group] + rowsByGroup[group].length;
    }
    RowOrder order = RowOrder.sortRows(Ints.concat(rowsByGroup));
    var ids = new LongArrayList();
    for (int start = 0; start < order.rows().length; start += ROWS_PER_READ) {
      int[] rows =
          Arrays.copyOfRange(
              order.rows(), start, Math.min(order.rows().length, start + ROWS_PER_READ));
      RowHistory[] histories = context.getTable().getSnapshot().getHistories(rows);
      for (int index = 0; index < rows.length; index++) {
        if (Iterables.any(histories[index].cellsByColumn().values(), RowTimeline::isCopy)) {
          int group = Ranges.findRange(groupStarts, order.originalIndexes()[start + index]);
          addCopies(localGroups.get(group), rows[index], histories[index], ids);
        }
      }
    }
    return ids;
  }

  private void addCopies(GroupRows group, int row, RowHistory history, LongList ids) {
    for (Rule rule : group.determinant().rules()) {
      int column = rule.dependent();
      if (RowTimeline.isCopy(history.getCell(column))) {
        ids.add(
            ClassIds.forGroup(
                rule, group.key().values(), context.getTable().getValue(row, column)));
      }
    }
  }

  /**
   * Returns each owner's copy counts for this worker's {@link #majorityIds}, in their order. A
   * request is the number of the sender's copies, their ids, and the ids of its majorities.
   */
  private MessageReader[] exchangeCopyCounts(List<LongList> copies) {
    Exchange exchange = context.exchange();
    var outbox = new Outbox(exchange);
    int[] countsByOwner = new int[exchange.getWorkerCount()];
    copies.forEach(ids -> ids.forEach(id -> countsByOwner[exchange.getOwner(id)]++));
    for (int owner = 0; owner < countsByOwner.length; owner++) {
      outbox.getWriter(owner).writeVarint(countsByOwner[owner]);
    }
    LongConsumer sender = id -> outbox.getWriter(exchange.getOwner(id)).writeFixedLong(id);
    copies.forEach(ids -> ids.forEach(sender));
    for (int index = 0; index < majorityIds.getSize(); index++) {
      sender.accept(majorityIds.get(index));
    }
    MessageReader[] requests = outbox.exchangeMessages();
    var countsById = new Long2IntOpenHashMap();
    for (MessageReader request : requests) {
      int copyCount = request.readInt();
      pool.reserveBytes(BYTES_PER_COPY * copyCount);
      for (; copyCount > 0; copyCount--) {
        countsById.addTo(request.readFixedLong(), 1);
      }
    }
    for (int requester = 0; requester < requests.length; requester++) {
      while (requests[requester].hasRemaining()) {
        outbox
            .getWriter(requester)
            .writeVarint(countsById.get(requests[requester].readFixedLong()));
      }
    }
    return outbox.exchangeMessages();
  }

  @Override
  public void close() {
    groups.close();
    pool.releaseAll();
  }
}
