package dev.fdrepair.client.table;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of one shard, for a consumer that decodes them by column. Unlike a {@link
 * RowCursor}, it reads no keys, and so fails with UNAVAILABLE if its node is lost. Not thread-safe.
 */
public final class ChunkCursor extends AbstractIterator<RowChunk> implements AutoCloseable {
  private final TableContext table;
  private final ShardScan scan;
  private Iterator<RowChunk> pageChunks = Collections.emptyIterator();

  ChunkCursor(TableContext table, ScanRequest request) {
    this.table = table;
    this.scan = new ShardScan(table, request, table.resultMemory().get());
  }

  @Override
  protected @Nullable RowChunk computeNext() {
    while (!pageChunks.hasNext()) {
      ScanPage page = scan.readPage(table.client().getScheduler().getNanoTime());
      if (page == null) {
        return endOfData();
      }
      pageChunks = page.getChunksList().iterator();
    }
    return pageChunks.next();
  }

  @Override
  public void close() {
    scan.close();
  }
}
