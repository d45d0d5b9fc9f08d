package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.count.index.TupleHasher;
import dev.fdrepair.repair.table.ChangeLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * What the rewritten rows add to the checksum of one grouping's tuples, for the {@link Recheck}. A
 * row's term may be computed in advance, and is then valid until the row changes again. One thread
 * at a time uses an instance.
 */
final class RewriteChecksum {
  private static final int BYTES_PER_ROW = Integer.BYTES + Long.BYTES;

  private final GroupingChannel channel;
  private final CountContext context;
  private final ChangeLog log;

  // The rewritten rows of one version of the table, ascending, and the term of each.
  private int preparedVersion = ChangeLog.SNAPSHOT_VERSION;
  private int[] preparedRows = IntArrays.EMPTY_ARRAY;
  private long[] preparedTerms = LongArrays.EMPTY_ARRAY;

  RewriteChecksum(GroupingChannel channel) {
    this.channel = channel;
    context = channel.getContext();
    log = context.table().getChangeLog();
  }

  /** Computes and keeps the terms of the current table, if there is memory to spare. */
  void prepareTerms() {
    int[] rows = listRewrittenRows();
    if (context.slabs().tryReserveBytes((long) BYTES_PER_ROW * rows.length)) {
      long[] terms = computeTerms(rows);
      context.slabs().releaseBytes((long) BYTES_PER_ROW * preparedRows.length);
      preparedVersion = log.getVersion();
      preparedRows = rows;
      preparedTerms = terms;
    }
  }

  long computeSum() {
    return Arrays.stream(computeTerms(listRewrittenRows())).sum();
  }

  private int[] listRewrittenRows() {
    return log.findChangedRows(channel.getGrouping().listColumns(), ChangeLog.SNAPSHOT_VERSION);
  }

  private long[] computeTerms(int[] rows) {
    long[] terms = new long[rows.length];
    int[] latestChanges = log.findLatestChanges(rows);
    var missingIndexes = new IntArrayList();
    for (int index = 0, prepared = 0; index < rows.length; index++) {
      boolean isPrepared = prepared < preparedRows.length && preparedRows[prepared] == rows[index];
      if (isPrepared && latestChanges[index] < preparedVersion) {
        terms[index] = preparedTerms[prepared];
      } else {
        missingIndexes.add(index);
      }
      prepared += isPrepared ? 1 : 0;
    }
    int[] missingRows = new int[missingIndexes.size()];
    Arrays.setAll(missingRows, i -> rows[missingIndexes.getInt(i)]);
    TupleCursor cursor = context.openCachedCursor(channel.getGrouping(), missingRows);
    while (cursor.advanceRow()) {
      terms[missingIndexes.getInt(cursor.getIndex())] =
          hashTuple(cursor, ChangeLog.NO_CHANGE, -1)
              + hashTuple(cursor, cursor.findLatestChange(), 1);
    }
    return terms;
  }

  private long hashTuple(TupleCursor cursor, int rowChange, int rowCount) {
    return cursor.encodeTuple(rowChange)
        ? TupleHasher.computeChecksum(
            context.hasher().computeFingerprint(channel.getGrouping(), cursor), rowCount)
        : 0;
  }
}
