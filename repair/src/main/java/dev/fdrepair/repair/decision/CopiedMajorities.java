package dev.fdrepair.repair.decision;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.count.WitnessCriteria;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.Ranges;
import dev.fdrepair.repair.table.RowOrder;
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
import java.util.stream.IntStream;

/**
 * Finds the majorities all of whose rows are copies, by reading their histories on all workers. The
 * pass task owns an instance.
 */
final class CopiedMajorities implements AutoCloseable {
  private static final int GROUPS_PER_TASK = 1024;
  private static final int ROWS_PER_READ = 128;

  /** An entry of the owner's hash map, which is at least a third full. */
  private static final long BYTES_PER_ID = 36;

  private final EngineContext context;
  private final SlabPool pool;
  private final GroupKeySet groups;

  // For each majority: its id, and the index of its group above its row count.
  private final SpillableLongList majorityIds;
  private final SpillableLongList groupsAndCounts;

  CopiedMajorities(EngineContext context) {
    this.context = context;
    pool = context.slabs().openChild();
    groups = new GroupKeySet(context);
    majorityIds = new SpillableLongList(pool);
    groupsAndCounts = new SpillableLongList(pool);
  }

  @FunctionalInterface
  private interface RowReader {
    void addIds(GroupRows group, int row, RowHistory history, LongList ids);
  }

  private static final class CopyCriteria implements WitnessCriteria {
    @Override
    public List<ValueAggregate> listTestedValues(ColumnSummary counts) {
      return listSmallMajorities(counts);
    }

    @Override
    public boolean skipsGroup(long rowCount, long equalRowCount) {
      return !isSmallMajority(equalRowCount, rowCount);
    }

    @Override
    public boolean isWitness(Determinant determinant, RowHistory history) {
      return hasNoCopy(determinant, history);
    }
  }

  /** Adds {@code majority} under the next index. */
  void addMajority(RetractionCheck.Majority majority) {
    majorityIds.add(majority.id());
    groupsAndCounts.addInts(groups.addKey(majority.group()), majority.rowCount());
  }

  int getSize() {
    return majorityIds.getSize();
  }

  long getId(int majorityIndex) {
    return majorityIds.get(majorityIndex);
  }

  GroupKey getGroup(int majorityIndex) {
    return groups.getKey(groupsAndCounts.getHighInt(majorityIndex));
  }

  /**
   * Returns the indexes of the majorities that consist of copies. The table must not have changed
   * since the first count. Collective.
   *
   * @param usesWitnesses whether to read fewer rows, in twice the rounds; equal on all workers
   */
  BitSet findCopiedIndexes(boolean usesWitnesses) {
    var candidates = new BitSet();
    candidates.set(0, getSize());
    if (usesWitnesses) {
      clearMajoritiesWithWitness(candidates);
    }
    int[] indexes = candidates.stream().toArray();
    return testMajorities(indexes, selectGroups(RowSelection.NAMED_GROUPS, indexes));
  }

  /**
   * Adds the majorities of this worker's rows in the groups that a probe for a witness has left
   * open, and returns the indexes of those that consist of copies. A <em>witness</em> is a row that
   * has no copy. The instance must be empty, and the table unchanged. Collective.
   */
  BitSet addAndTestUnwitnessedMajorities() {
    List<GroupRows> localGroups;
    try (var keys = new GroupKeySet(context)) {
      context.counter().findUnwitnessedGroups(new CopyCriteria(), keys::addKey);
      localGroups = selectGroups(RowSelection.NAMED_VIOLATING_GROUPS, keys.getKeys());
    }
    for (GroupRows group : localGroups) {
      GroupSummary summary = group.summary();
      for (Rule rule : group.determinant().rules()) {
        if (summary.isViolated(rule.dependent())) {
          addMajorities(group, rule);
        }
      }
    }
    return testMajorities(IntStream.range(0, getSize()).toArray(), localGroups);
  }

  /** Adds the values of the dependent of {@code rule} to which a row without a vote can yield. */
  void addMajorities(GroupRows group, Rule rule) {
    for (ValueAggregate top : listSmallMajorities(group.summary().decodeColumn(rule.dependent()))) {
      addMajority(RetractionCheck.Majority.of(rule, group.key(), top.value(), top.rowCount()));
    }
  }

  /** A row without a vote yields only to the majority value, or to the other row of a pair. */
  private static List<ValueAggregate> listSmallMajorities(ColumnSummary counts) {
    List<ValueAggregate> majorities = new ArrayList<>(2);
    for (ValueAggregate top : counts.topValues()) {
      if (isSmallMajority(top.rowCount(), counts.rowCount())
          && (counts.rowCount() == 2 || counts.isMajorityValue(top.value()))) {
        majorities.add(top);
      }
    }
    return majorities;
  }

  private static boolean isSmallMajority(long rowCount, long groupRowCount) {
    return rowCount <= RetractionCheck.MAX_COPY_RATIO * (groupRowCount - rowCount);
  }

  /** Returns those of {@code indexes} whose rows, which are in {@code localGroups}, are copies. */
  private BitSet testMajorities(int[] indexes, List<GroupRows> localGroups) {
    int[] copyCounts =
        exchangeCounts(
            readRows(localGroups, this::addCopies),
            Arrays.stream(indexes).mapToLong(majorityIds::get).toArray());
    var copiedIndexes = new BitSet();
    for (int position = 0; position < indexes.length; position++) {
      int index = indexes[position];
      copiedIndexes.set(index, copyCounts[position] == groupsAndCounts.getLowInt(index));
    }
    return copiedIndexes;
  }

  /** Reads one or two rows of each group's majorities. */
  private void clearMajoritiesWithWitness(BitSet unchecked) {
    int[] indexes = unchecked.stream().toArray();
    int[] witnessCounts =
        exchangeCounts(
            readRows(selectGroups(RowSelection.WITNESSES, indexes), CopiedMajorities::addWitness),
            Arrays.stream(indexes).mapToLong(this::hashGroupOfMajority).toArray());
    for (int position = 0; position < indexes.length; position++) {
      unchecked.set(indexes[position], witnessCounts[position] == 0);
    }
  }

  private long hashGroupOfMajority(int majorityIndex) {
    GroupKey key = getGroup(majorityIndex);
    return hashGroup(context.findDeterminant(key), key);
  }

  private List<GroupRows> selectGroups(RowSelection selection, int[] majorityIndexes) {
    return selectGroups(selection, Lists.transform(Ints.asList(majorityIndexes), this::getGroup));
  }

  /** Returns this worker's rows of any worker's {@code keys}. */
  private List<GroupRows> selectGroups(RowSelection selection, List<GroupKey> keys) {
    List<Integer> dependents =
        context.getTable().getRuleSet().rules().stream().map(Rule::dependent).distinct().toList();
    return context.counter().findViolations(dependents, selection, keys).localGroups();
  }

  /** Returns the ids that {@code reader} finds in the rows of {@code localGroups}. */
  private List<LongList> readRows(List<GroupRows> localGroups, RowReader reader) {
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

  private static void addWitness(GroupRows group, int row, RowHistory history, LongList ids) {
    if (hasNoCopy(group.determinant(), history)) {
      ids.add(hashGroup(group.determinant(), group.key()));
    }
  }

  /** An excepted cell is in no majority, so its row is no witness either. */
  private static boolean hasNoCopy(Determinant determinant, RowHistory history) {
    for (Rule rule : determinant.rules()) {
      CellHistory cell = history.getCell(rule.dependent());
      if (RowTimeline.isCopy(cell) || cell.exception() != null) {
        return false;
      }
    }
    return true;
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
