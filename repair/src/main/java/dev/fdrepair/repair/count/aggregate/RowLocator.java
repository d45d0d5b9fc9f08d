package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.count.index.KeyIndex;
import dev.fdrepair.repair.count.index.SegmentTuples;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows addresses to the rows that a search selects, across workers, and collects this worker's.
 * A resolver keeps the address of a row that has left a variant, so the locator ignores an address
 * from before the last rewrite of the row's tuple. One thread at a time uses it.
 */
final class RowLocator {
  /** Grouping all rows of a segment costs about as much as this many scans for one tuple. */
  private static final int MAX_TUPLE_SCAN_COUNT = 32;

  /** One address of a group may be that of a row which has left it. */
  private static final int SAMPLED_ADDRESS_COUNT = 2;

  /**
   * An entry's rows are up to six dependent cache misses away. Those of so many entries overlap.
   */
  private static final int SELECTION_BATCH_SIZE = 64;

  private static final int MAX_PREFETCHED_COUNT = 4;

  private record Selection(
      ByteSlice key, ByteSlice summary, int majorityWorker, LongList addresses, int sender) {}

  private final GroupingChannel channel;
  private final CountContext context;
  private final @Nullable KeyIndex index;
  private final ChangeLog changeLog;
  private final BitSet columns;

  /** The stored lists, each of which starts with its length. */
  private final SpillableLongList lists;

  /** By batch, the rows of each tuple of its base. Finding them takes a scan, but few passes do. */
  private final Int2ObjectMap<Int2ObjectMap<IntList>> segmentRows = new Int2ObjectOpenHashMap<>();

  private final Int2IntOpenHashMap scanCountsByBatch = new Int2IntOpenHashMap();
  private final Int2ObjectMap<BitSet> changedRowsByBatch = new Int2ObjectOpenHashMap<>();
  private final IntArrayList localRows = new IntArrayList();
  private final LongArrayList remoteAddresses = new LongArrayList();
  private final List<Selection> receivedSelections = new ArrayList<>();
  private SelectedGroups selectedGroups;
  private boolean isSampling;

  /** The last result, which its caller is assumed to drop when it gets the next. */
  private SelectedGroups previousGroups;

  RowLocator(GroupingChannel channel, @Nullable KeyIndex index) {
    this.channel = channel;
    this.index = index;
    context = channel.getContext();
    changeLog = context.table().getChangeLog();
    columns = channel.getGrouping().listColumns();
    lists = new SpillableLongList(context.slabs());
    selectedGroups = new SelectedGroups(channel);
    previousGroups = new SelectedGroups(channel);
  }

  /** Makes the next selections follow only a few addresses of each group, or all of them. */
  void setSampling(boolean isSampling) {
    this.isSampling = isSampling;
  }

  /** Returns the address of a row whose tuple has been rewritten, given the row's latest change. */
  long getRewrittenAddress(int rowChange) {
    return RowAddresses.createAddress(
        context.getWorkerIndex(),
        RowAddresses.Kind.CHANGE,
        0,
        changeLog.findColumnChange(rowChange, columns));
  }

  /** Returns one address for all of {@code addresses}, which are this worker's. */
  long storeList(LongList addresses) {
    long address =
        RowAddresses.createAddress(
            context.getWorkerIndex(), RowAddresses.Kind.LIST, 0, lists.getSize());
    lists.add(addresses.size());
    addresses.forEach(lists::add);
    return address;
  }

  /** Reads the fields of a message, which takes effect at the next {@link #resolveSelections}. */
  void handleSelection(MessageReader reader, int sender) {
    ByteSlice key = reader.readSlice();
    ByteSlice summary = reader.readSlice();
    int majorityWorker = reader.readInt() - 1;
    int addressCount = reader.readElementCount();
    var addresses = new LongArrayList(addressCount);
    for (int i = 0; i < addressCount; i++) {
      addresses.add(RowAddresses.readAddress(reader, context.getWorkerIndex()));
    }
    receivedSelections.add(new Selection(key, summary, majorityWorker, addresses, sender));
    if (receivedSelections.size() == SELECTION_BATCH_SIZE) {
      resolveSelections();
    }
  }

  void resolveSelections() {
    var entries = new LongArrayList();
    for (Selection selection : receivedSelections) {
      for (int i = 0; i < Math.min(selection.addresses.size(), MAX_PREFETCHED_COUNT); i++) {
        if (RowAddresses.getKind(selection.addresses.getLong(i)) == RowAddresses.Kind.ENTRY) {
          entries.add(selection.addresses.getLong(i));
        }
      }
    }
    if (!entries.isEmpty()) {
      getIndex().prefetchEntries(entries.toLongArray());
    }
    for (Selection selection : receivedSelections) {
      resolveAddresses(selection.addresses, selection.sender);
      distributeRows(selection.key, selection.summary, selection.majorityWorker);
    }
    receivedSelections.clear();
  }

  /**
   * Selects the rows at {@code addresses}, and extends that list.
   *
   * @param isSplit whether other workers start selections of the same group
   */
  void selectRows(ByteSlice key, ByteSlice summary, LongList addresses, boolean isSplit) {
    resolveAddresses(addresses, context.getWorkerIndex());
    distributeRows(key, summary, isSplit ? GroupRows.NO_WORKER : findMajorityWorker());
  }

  /**
   * Returns the rows at {@code address} that this worker finds without a message. The address must
   * be its own, and no search may be running.
   */
  int[] listLocalRows(long address) {
    var addresses = LongArrayList.of(address);
    for (int i = 0; i < addresses.size(); i++) {
      long next = addresses.getLong(i);
      if (RowAddresses.getWorker(next) == context.getWorkerIndex()
          && RowAddresses.getKind(next) != RowAddresses.Kind.VARIANT) {
        resolveAddress(next, context.getWorkerIndex(), addresses);
      }
    }
    int[] rows = localRows.toIntArray();
    localRows.clear();
    return rows;
  }

  private void resolveAddresses(LongList addresses, int sender) {
    int receivedCount = addresses.size();
    for (int i = 0; i < addresses.size() && (!isSampling || localRows.isEmpty()); i++) {
      long address = addresses.getLong(i);
      if (RowAddresses.getWorker(address) == context.getWorkerIndex()) {
        resolveAddress(address, i < receivedCount ? sender : context.getWorkerIndex(), addresses);
      } else {
        remoteAddresses.add(address);
      }
    }
    if (isSampling) {
      sampleRemoteAddresses();
    }
    Arrays.sort(remoteAddresses.elements(), 0, remoteAddresses.size());
  }

  /** Chooses by hash, so that all workers get equally many. */
  private void sampleRemoteAddresses() {
    if (!localRows.isEmpty()) {
      remoteAddresses.clear();
    } else if (remoteAddresses.size() > SAMPLED_ADDRESS_COUNT) {
      int size = remoteAddresses.size();
      int start = Hashes.getBucket(Hashes.mixBits(remoteAddresses.getLong(0)), size);
      long[] sample = new long[SAMPLED_ADDRESS_COUNT];
      Arrays.setAll(sample, index -> remoteAddresses.getLong((start + index) % size));
      remoteAddresses.clear();
      remoteAddresses.addElements(0, sample);
    }
  }

  /** Counts each remote address as one row. */
  private int findMajorityWorker() {
    int count = localRows.size() + remoteAddresses.size();
    if (2 * localRows.size() >= count) {
      return context.getWorkerIndex();
    }
    int worker = RowAddresses.getWorker(remoteAddresses.getLong(remoteAddresses.size() / 2));
    long workerCount =
        remoteAddresses
            .longStream()
            .filter(address -> RowAddresses.getWorker(address) == worker)
            .count();
    return 2 * workerCount >= count ? worker : GroupRows.NO_WORKER;
  }

  private void distributeRows(ByteSlice key, ByteSlice summary, int majorityWorker) {
    if (!localRows.isEmpty()) {
      selectedGroups.addRows(key, summary, majorityWorker, localRows);
      localRows.clear();
    }
    forwardAddresses(key, summary, majorityWorker);
  }

  /** Returns the groups that have been selected since the last call. */
  List<GroupRows> drainGroups(Determinant determinant) {
    previousGroups.releaseMemory();
    previousGroups = selectedGroups;
    List<GroupRows> groups = selectedGroups.listGroups(determinant);
    selectedGroups = new SelectedGroups(channel);
    return groups;
  }

  private void resolveAddress(long address, int sender, LongList addresses) {
    int addressIndex = RowAddresses.getIndex(address);
    switch (RowAddresses.getKind(address)) {
      case ROW -> addSnapshotRow(addressIndex);
      case CHANGE -> addRow(changeLog.getRow(addressIndex), addressIndex);
      case LIST -> {
        for (int i = 1; i <= lists.get(addressIndex); i++) {
          addresses.add(lists.get(addressIndex + i));
        }
      }
      case SEGMENT_TUPLE -> resolveSegmentTuple(addressIndex);
      case VARIANT -> {
        if (getIndex().resolveVariant(addressIndex, addresses)) {
          channel.getChannel().requestFollowUpRound();
        }
      }
      case ENTRY -> getIndex().resolveEntry(address, this::addSnapshotRow, addresses);
      case REPRESENTATIVE -> getIndex().resolveRepresentative(address, sender, addresses);
      case DUPLICATES -> getIndex().resolveDuplicates(address, this::addSnapshotRow);
    }
  }

  private KeyIndex getIndex() {
    return Objects.requireNonNull(index);
  }

  private void addSnapshotRow(int row) {
    addRow(row, ChangeLog.NO_CHANGE);
  }

  private void addRow(int row, int tupleChange) {
    if (changeLog.findColumnChange(changeLog.findLatestChange(row), columns) == tupleChange) {
      localRows.add(row);
    }
  }

  private void resolveSegmentTuple(int row) {
    Snapshot snapshot = context.getSnapshot();
    int batchIndex = snapshot.findBatchIndex(row);
    int firstRow = snapshot.getFirstRow(batchIndex);
    IntList rows =
        scanCountsByBatch.addTo(batchIndex, 1) < MAX_TUPLE_SCAN_COUNT
            ? SegmentTuples.findRows(
                snapshot.getBatch(batchIndex).getBase(), channel.getGrouping(), row - firstRow)
            : segmentRows.computeIfAbsent(batchIndex, this::groupSegmentRows).get(row - firstRow);
    BitSet changedRows =
        changedRowsByBatch.computeIfAbsent(
            batchIndex,
            _ ->
                context
                    .exceptions()
                    .findRowsThatDifferFromBase(
                        snapshot, batchIndex, channel.getGrouping().listColumns()));
    rows.intStream()
        .filter(batchRow -> !changedRows.get(batchRow))
        .forEach(batchRow -> addSnapshotRow(firstRow + batchRow));
  }

  private Int2ObjectMap<IntList> groupSegmentRows(int batchIndex) {
    RowBatch base = context.getSnapshot().getBatch(batchIndex).getBase();
    var rowsByFirstRow = new Int2ObjectOpenHashMap<IntList>();
    for (IntList rows :
        SegmentTuples.groupRows(
            base,
            channel.getGrouping(),
            IntStream.range(0, base.getRowCount()).toArray(),
            _ -> false)) {
      rowsByFirstRow.put(rows.getInt(0), rows);
    }
    return rowsByFirstRow;
  }

  private void forwardAddresses(ByteSlice key, ByteSlice summary, int majorityWorker) {
    long[] addresses = remoteAddresses.elements();
    for (int start = 0; start < remoteAddresses.size(); ) {
      int worker = RowAddresses.getWorker(addresses[start]);
      int end = start + 1;
      while (end < remoteAddresses.size() && RowAddresses.getWorker(addresses[end]) == worker) {
        end++;
      }
      MessageWriter writer = channel.startMessage(MessageType.SELECTION, worker);
      writer.writeByteString(key);
      writer.writeByteString(summary);
      writer.writeVarint(majorityWorker + 1L);
      writer.writeVarint(end - start);
      for (; start < end; start++) {
        RowAddresses.writeAddress(addresses[start], writer);
        if (RowAddresses.getKind(addresses[start]) == RowAddresses.Kind.REPRESENTATIVE) {
          channel.getChannel().requestFollowUpRound();
        }
      }
    }
    remoteAddresses.clear();
  }
}
