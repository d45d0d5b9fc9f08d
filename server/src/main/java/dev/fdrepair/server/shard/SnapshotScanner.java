package dev.fdrepair.server.shard;

import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** Filters and encodes the rows of one snapshot, page by page. One task uses it at a time. */
final class SnapshotScanner {
  private static final int PAGE_BYTES = 512 << 10;

  private final Iterator<RowBatch> batches;
  private final RowFilter filter;
  private final List<Integer> columns;
  private final ColumnVector[] vectors;
  private final BitSet matchingRows = new BitSet();
  private int nextRow = -1;
  private long remainingLimit;

  SnapshotScanner(List<RowBatch> batches, Schema schema, ScanRequest request) {
    ColumnIndexes.checkColumns(schema, request.getColumnsList());
    this.batches = batches.iterator();
    this.filter = RowFilter.compile(request.getFilter(), schema);
    this.columns = request.getColumnsList();
    this.vectors = new ColumnVector[columns.size()];
    this.remainingLimit = request.getLimit();
  }

  /** Returns the next rows. A scan without columns is a count, which has a single page. */
  ScanPage.Builder readPage() {
    var cells = new CellWriter();
    long rowCount = 0;
    while (cells.getByteCount() < PAGE_BYTES && advanceToRow()) {
      for (ColumnVector vector : vectors) {
        cells.writeCell(vector.getValue(nextRow));
      }
      nextRow = matchingRows.nextSetBit(nextRow + 1);
      remainingLimit--;
      rowCount++;
    }
    return ScanPage.newBuilder().setRowCount(rowCount).setCells(cells.finish());
  }

  /** Moves to the next matching row, and returns false if there is none. */
  boolean advanceToRow() {
    while (remainingLimit > 0 && nextRow < 0 && batches.hasNext()) {
      RowBatch batch = batches.next();
      matchingRows.clear();
      matchingRows.set(0, batch.getRowCount());
      matchingRows.andNot(batch.getDeletedRows());
      filter.retainMatchingRows(batch, matchingRows);
      nextRow = matchingRows.nextSetBit(0);
      if (nextRow >= 0) {
        Arrays.setAll(vectors, i -> batch.getColumn(columns.get(i)));
      }
    }
    return remainingLimit > 0 && nextRow >= 0;
  }
}
