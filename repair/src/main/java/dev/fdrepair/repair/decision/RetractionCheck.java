package dev.fdrepair.repair.decision;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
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

  /** With so many reloaded minority cells, no round tests whether any row waits here. */
  private static final int MIN_UNCOUNTED_CELL_COUNT = 100;

  /** An entry of the owner's hash map, which is at least a third full. */
  private static final long BYTES_PER_ID = 36;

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

  @FunctionalInterface
  private interface RowReader {
    void addIds(GroupRows group, int row, RowHistory history, LongList ids);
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
   */
  void releaseRewrites(PendingRewrites pending, GroupKeySet groupsToLoad, ErrorModel errors) {
    Exchange exchange = context.exchange();
    long reloadedCount = errors.countReloadedCells();
    if (reloadedCount < MIN_UNCOUNTED_CELL_COUNT
        && exchange.sumLongs(majorityIds.getSize())[0] == 0) {
      return;
    }
    var unchecked = new BitSet();
    unchecked.set(0, majorityIds.getSize());
    if (reloadedCount
        >= exchange.getWorkerCount() * context.parameters().get(Parameter.MIN_WITNESS_CELL_COUNT)) {
      clearMajoritiesWithWitness(unchecked);
    }
    var retractingRows = new BitSet();
    int[] indexes = unchecked.stream().toArray();
    int[] copyCounts =
        exchangeCounts(
            readRows(RowSelection.NAMED_GROUPS, indexes, this::addCopies),
            Arrays.stream(indexes).mapToLong(majorityIds::get).toArray());
    for (int position = 0; position < indexes.length; position++) {
      int index = indexes[position];
      if (copyCounts[position] == countsAndRows.getHighInt(index)) {
        retractingRows.set(countsAndRows.getLowInt(index));
        groupsToLoad.addKey(getGroup(index));
      }
    }
    for (int row = 0; row < rewritesByRow.getSize(); row++) {
      if (!retractingRows.get(row)) {
        pending.addRow(rewritesByRow.getString(row));
      }
    }
  }

  /** A <em>witness</em> is a row of a group's majorities that has no copy. One or two are read. */
  private void clearMajoritiesWithWitness(BitSet unchecked) {
    int[] indexes = unchecked.stream().toArray();
    int[] witnessCounts =
        exchangeCounts(
            readRows(RowSelection.WITNESSES, indexes, RetractionCheck::addWitness),
            Arrays.stream(indexes).mapToLong(this::hashGroupOfMajority).toArray());
    for (int position = 0; position < indexes.length; position++) {
      unchecked.set(indexes[position], witnessCounts[position] == 0);
    }
  }

  private long hashGroupOfMajority(int majorityIndex) {
    GroupKey key = getGroup(majorityIndex);
    return hashGroup(context.findDeterminant(key), key);
  }

  private GroupKey getGroup(int majorityIndex) {
    return groups.getKey((int) groupIndexes.get(majorityIndex));
  }

  /** Returns the ids that {@code reader} finds in this worker's rows of any worker's majorities. */
  private List<LongList> readRows(RowSelection selection, int[] majorityIndexes, RowReader reader) {
    List<Integer> dependents =
        context.getTable().getRuleSet().rules().stream().map(Rule::dependent).distinct().toList();
    List<GroupRows> localGroups =
        context
            .counter()
            .findViolations(
                dependents,
                selection,
                Lists.transform(Ints.asList(majorityIndexes), this::getGroup))
            .localGroups();
    return context
        .scheduler()
        .mapInParallel(
            Lists.partition(localGroups, GROUPS_PER_TASK), part -> readRowsOfTask(part, reader));
  }

  /** Reads the rows in ascending order, because the storage overlaps the reads of one segment. */
  private LongList readRowsOfTask(List<GroupRows> localGroups, RowReader reader) {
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
        int group = Ranges.findRange(groupStarts, order.originalIndexes()[start + index]);
        reader.addIds(localGroups.get(group), rows[index], histories[index], ids);
      }
    }
    return ids;
  }

  /** An excepted cell is in no majority. */
  private static void addWitness(GroupRows group, int row, RowHistory history, LongList ids) {
    for (Rule rule : group.determinant().rules()) {
      CellHistory cell = history.getCell(rule.dependent());
      if (RowTimeline.isCopy(cell) || cell.exception() != null) {
        return;
      }
    }
    ids.add(hashGroup(group.determinant(), group.key()));
  }

  private static long hashGroup(Determinant determinant, GroupKey key) {
    return ClassIds.forGroup(determinant.rules().getFirst(), key.values(), null);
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
   * Returns how often each of {@code requestedIds} is among the {@code foundIds} of all workers. A
   * request is the number of the sender's found ids, those, and its requested ones.
   */
  private int[] exchangeCounts(List<LongList> foundIds, long[] requestedIds) {
    Exchange exchange = context.exchange();
    var outbox = new Outbox(exchange);
    int[] countsByOwner = new int[exchange.getWorkerCount()];
    foundIds.forEach(ids -> ids.forEach(id -> countsByOwner[exchange.getOwner(id)]++));
    for (int owner = 0; owner < countsByOwner.length; owner++) {
      outbox.getWriter(owner).writeVarint(countsByOwner[owner]);
    }
    LongConsumer sender = id -> outbox.getWriter(exchange.getOwner(id)).writeFixedLong(id);
    foundIds.forEach(ids -> ids.forEach(sender));
    Arrays.stream(requestedIds).forEach(sender);
    MessageReader[] requests = outbox.exchangeMessages();
    var countsById = new Long2IntOpenHashMap();
    for (MessageReader request : requests) {
      int idCount = request.readInt();
      pool.reserveBytes(BYTES_PER_ID * idCount);
      for (; idCount > 0; idCount--) {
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
    MessageReader[] replies = outbox.exchangeMessages();
    return Arrays.stream(requestedIds)
        .mapToInt(id -> replies[exchange.getOwner(id)].readInt())
        .toArray();
  }

  @Override
  public void close() {
    groups.close();
    pool.releaseAll();
  }
}
