package dev.fdrepair.server.sql.relation;

import com.google.common.collect.AbstractIterator;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the next batch of a scan on another thread while the session sends the current one, or
 * while the client processes a fetch. Batches double up to a fixed size, so the first rows are not
 * delayed. The session's thread owns the iterator, and one thread at a time uses the source.
 */
final class ReadAheadIterator extends AbstractIterator<List<@Nullable Value>> {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** The approximate heap size of an empty cell. */
  private static final int CELL_OVERHEAD_BYTES = 32;

  private final RowStream source;
  private Iterator<List<@Nullable Value>> batch = Collections.emptyIterator();
  private BatchRead nextRead;

  private record BatchRead(Thread thread, Future<List<List<@Nullable Value>>> rows) {}

  ReadAheadIterator(RowStream source) {
    this.source = source;
    this.nextRead = startRead(source, 1);
  }

  @Override
  protected @Nullable List<@Nullable Value> computeNext() {
    if (!batch.hasNext()) {
      List<List<@Nullable Value>> rows = awaitRead();
      if (rows.isEmpty()) {
        return endOfData();
      }
      batch = rows.iterator();
      nextRead = startRead(source, 2 * rows.size());
    }
    return batch.next();
  }

  void close() {
    nextRead.thread().interrupt();
    Uninterruptibles.joinUninterruptibly(nextRead.thread());
    source.close();
  }

  private List<List<@Nullable Value>> awaitRead() {
    try {
      return nextRead.rows().get();
    } catch (InterruptedException | ExecutionException failure) {
      throw FdRepairException.from(failure);
    }
  }

  private static BatchRead startRead(RowStream source, int maxRowCount) {
    var task =
        new FutureTask<List<List<@Nullable Value>>>(
            () -> readBatch(source.iterator(), maxRowCount));
    return new BatchRead(Thread.startVirtualThread(task), task);
  }

  private static List<List<@Nullable Value>> readBatch(
      Iterator<List<@Nullable Value>> source, int maxRowCount) {
    List<List<@Nullable Value>> rows = new ArrayList<>();
    long byteCount = 0;
    while (rows.size() < maxRowCount && byteCount < MAX_BATCH_BYTES && source.hasNext()) {
      List<@Nullable Value> row = source.next();
      rows.add(row);
      for (Value cell : row) {
        byteCount += CELL_OVERHEAD_BYTES + (cell == null ? 0 : cell.getLength());
      }
    }
    return rows;
  }
}
