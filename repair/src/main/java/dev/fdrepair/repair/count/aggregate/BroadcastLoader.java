package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.ExceptedCells;
import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.count.codec.TallyFormat;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.count.index.KeyFilter;
import dev.fdrepair.repair.count.index.SegmentTuples;
import dev.fdrepair.repair.count.index.TupleHasher;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Loads groups without a distributed index. Whoever needs a key broadcasts its hashes, and every
 * worker searches its own batches. All workers therefore agree on which keys are loaded.
 */
final class BroadcastLoader implements GroupLoader {
  private final GroupingChannel channel;
  private final CountContext context;
  private final ChangeSender sender;
  private final boolean usesSegmentTuples;
  private final boolean locatesRows;
  private final int[] cellHashes;
  private final long[] tally;

  /** The probe hashes of the keys that any worker has broadcast. */
  private final LongSet announcedKeys = new LongOpenHashSet();

  private KeyFilter pendingKeys;
  private long snapshotChecksum;

  /**
   * The rows of one batch that have the pending keys.
   *
   * @param baseTuples the cached tuples of its base, each a first row above a row count
   * @param replacedRows rows that {@code baseTuples} include, but that differ from the base
   * @param rows the rows that are counted one by one
   */
  private record Matches(long[] baseTuples, int[] replacedRows, int[] rows) {}

  /** Without {@code locatesRows}, the resolvers get no addresses and can only answer lookups. */
  BroadcastLoader(GroupingChannel channel, ChangeSender sender, boolean locatesRows) {
    this.locatesRows = locatesRows;
    this.channel = channel;
    this.sender = sender;
    context = channel.getContext();
    tally = new long[channel.getTallyFormat().getWidth()];
    usesSegmentTuples = tally.length == 1;
    cellHashes = new int[channel.getGrouping().getKeyColumns().size()];
    pendingKeys = new KeyFilter(channel.getGrouping());
  }

  @Override
  public void announceKey(ByteSlice key) {
    KeyFilter.hashCells(key, cellHashes);
    if (announcedKeys.add(KeyFilter.computeProbeHash(cellHashes))) {
      MessageWriter writer = channel.startBroadcast(MessageType.ROW_REQUEST);
      for (int hash : cellHashes) {
        writer.writeFixedInt(hash);
      }
    }
  }

  @Override
  public void loadGroup(ByteSlice key) {}

  @Override
  public boolean tryForwardLookup(ByteSlice key, int requester, int requestId) {
    return false;
  }

  @Override
  public void handleMessage(MessageType type, MessageReader reader, int requester) {
    Arrays.setAll(cellHashes, _ -> reader.readFixedInt());
    pendingKeys.addKey(cellHashes);
  }

  @Override
  public boolean finishRound() {
    KeyFilter keys = pendingKeys;
    if (keys.getProbeHashes().isEmpty()) {
      return false;
    }
    pendingKeys = new KeyFilter(channel.getGrouping());
    announcedKeys.addAll(keys.getProbeHashes());
    List<Integer> batchIndexes =
        IntStream.range(0, context.getSnapshot().getBatchCount()).boxed().toList();
    for (Matches matches :
        context
            .scheduler()
            .mapInParallel(batchIndexes, batchIndex -> searchBatch(keys, batchIndex))) {
      addBaseTuples(matches);
      addRows(matches.rows);
    }
    sender.sendChanges();
    return true;
  }

  @Override
  public long getSnapshotChecksum() {
    return snapshotChecksum;
  }

  @Override
  public boolean isLoaded(ByteSlice key) {
    KeyFilter.hashCells(key, cellHashes);
    return announcedKeys.contains(KeyFilter.computeProbeHash(cellHashes));
  }

  /** Returns snapshot row indexes. */
  private Matches searchBatch(KeyFilter keys, int batchIndex) {
    Snapshot snapshot = context.getSnapshot();
    RowBatch batch = snapshot.getBatch(batchIndex);
    int firstRow = snapshot.getFirstRow(batchIndex);
    Optional<SegmentTuples> cachedTuples =
        usesSegmentTuples
            ? SegmentTuples.findTuples(batch.getBase(), channel.getGrouping())
            : Optional.empty();
    if (cachedTuples.isEmpty()) {
      return new Matches(
          LongArrays.EMPTY_ARRAY,
          IntArrays.EMPTY_ARRAY,
          offsetRows(keys.findRows(batch), firstRow));
    }
    var tuples = new LongArrayList();
    cachedTuples
        .get()
        .visitTuples(
            keys,
            (row, rowCount) -> tuples.add(((long) (firstRow + row) << Integer.SIZE) | rowCount));
    tuples.sort(null);
    BitSet changedRows =
        context
            .exceptions()
            .findRowsThatDifferFromBase(snapshot, batchIndex, channel.getGrouping().listColumns());
    int[] replacedRows = keys.filterRows(batch.getBase(), changedRows.stream().toArray());
    changedRows.andNot(batch.getDeletedRows());
    int[] rows = keys.filterRows(batch, changedRows.stream().toArray());
    return new Matches(
        tuples.toLongArray(), offsetRows(replacedRows, firstRow), offsetRows(rows, firstRow));
  }

  private void addBaseTuples(Matches matches) {
    if (matches.baseTuples.length == 0) {
      return;
    }
    TupleCursor cursor =
        openBaseCursor(
            Arrays.stream(matches.baseTuples)
                .mapToInt(tuple -> (int) (tuple >>> Integer.SIZE))
                .toArray());
    while (cursor.advanceRow()) {
      if (cursor.encodeTuple(ChangeLog.NO_CHANGE)) {
        tally[TallyFormat.ROW_COUNT] = (int) matches.baseTuples[cursor.getIndex()];
        addTuple(cursor, createAddress(RowAddresses.Kind.SEGMENT_TUPLE, cursor.getRow()));
      }
    }
    cursor = openBaseCursor(matches.replacedRows);
    while (cursor.advanceRow()) {
      if (cursor.encodeTuple(ChangeLog.NO_CHANGE)) {
        tally[TallyFormat.ROW_COUNT] = -1;
        addTuple(cursor, ChangeSender.NO_ADDRESS);
      }
    }
  }

  private void addRows(int[] rows) {
    TupleCursor cursor = channel.openCursor(rows);
    while (cursor.advanceRow()) {
      if (cursor.encodeTuple(ChangeLog.NO_CHANGE)) {
        for (int measure = 0; measure < tally.length; measure++) {
          tally[measure] =
              channel.getTallyFormat().measureRow(measure, context.table(), cursor.getRow());
        }
        addTuple(cursor, createAddress(RowAddresses.Kind.ROW, cursor.getRow()));
      }
    }
  }

  private void addTuple(TupleCursor cursor, long address) {
    long fingerprint =
        context
            .hasher()
            .computeFingerprint(channel.getGrouping(), cursor.getKey(), cursor.getValues());
    snapshotChecksum += TupleHasher.computeChecksum(fingerprint, tally[TallyFormat.ROW_COUNT]);
    sender.addChange(cursor.getKey(), cursor.getValues(), tally, address);
  }

  private long createAddress(RowAddresses.Kind kind, int row) {
    return locatesRows
        ? RowAddresses.createAddress(context.getWorkerIndex(), kind, 0, row)
        : ChangeSender.NO_ADDRESS;
  }

  private TupleCursor openBaseCursor(int[] rows) {
    WorkingTable table = context.table();
    Snapshot snapshot = table.getSnapshot();
    List<RowBatch> bases =
        IntStream.range(0, snapshot.getBatchCount())
            .mapToObj(index -> snapshot.getBatch(index).getBase())
            .toList();
    return new TupleCursor(
        new WorkingTable(table.getSchema(), table.getRuleSet(), bases),
        ExceptedCells.NONE,
        channel.getGrouping(),
        rows);
  }

  private static int[] offsetRows(int[] batchRows, int firstRow) {
    return Arrays.stream(batchRows).map(row -> firstRow + row).toArray();
  }
}
