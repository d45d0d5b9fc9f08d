package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.spill.ArrayReader;
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The rows of one worker that each stand for all rows of the table that equal them in the columns
 * of a dependency closure. Immutable.
 */
final class Representatives {
  // The fields of a representative in the arrays from which an instance is built.
  private static final int ROW = 0;
  private static final int ADDRESS = 1;
  private static final int AGGREGATE = 2;

  private final KeyIndex duplicateIndex;
  private final Sources sources;

  // By source. They are views of spillable arrays, or of an index file.
  private final IntToLongFunction addressLookup;
  private final IntToLongFunction rowCountLookup;

  // Without content after a read from a file.

  private final SpillableLongList[] measures;
  private final byte[] smallRowCounts;

  /** Orders by row the representatives that {@link #appendRepresentative} has encoded. */
  Representatives(CountContext context, KeyIndex duplicateIndex, List<StoredArray> parts) {
    Snapshot snapshot = context.getSnapshot();
    this.duplicateIndex = duplicateIndex;
    int width = duplicateIndex.getSpec().aggregateFormat().getWidth();
    long[] rowBitmap = new long[Math.ceilDiv(snapshot.getRowLimit(), Long.SIZE)];
    parts.forEach(part -> markRows(part, AGGREGATE + width, rowBitmap));
    int[] ranks = new int[rowBitmap.length + 1];
    for (int word = 0; word < rowBitmap.length; word++) {
      ranks[word + 1] = ranks[word] + Long.bitCount(rowBitmap[word]);
    }
    int count = ranks[rowBitmap.length];
    context.slabs().reserveBytes((long) (Integer.BYTES + Byte.BYTES) * count);
    sources = new Sources(snapshot, listRows(rowBitmap, count));
    IntUnaryOperator sourcesByRow =
        row ->
            ranks[row / Long.SIZE] + Long.bitCount(rowBitmap[row / Long.SIZE] & ((1L << row) - 1));
    var fields = new SpillableLongList[AGGREGATE + width];
    for (int field = ADDRESS; field < fields.length; field++) {
      fields[field] = new SpillableLongList(context.slabs(), count);
      copyField(context, parts, field, fields, sourcesByRow);
    }

    measures = Arrays.copyOfRange(fields, AGGREGATE, fields.length);
    addressLookup = fields[ADDRESS]::get;
    rowCountLookup = measures[AggregateFormat.ROW_COUNT]::get;
    smallRowCounts = new byte[count];
    for (int source = 0; source < count; source++) {
      long rowCount = getRowCount(source);
      smallRowCounts[source] = rowCount > Byte.MAX_VALUE ? 0 : (byte) rowCount;
    }
  }

  /** Reads an instance that keeps only its rows on the heap. No scan can use it. */
  Representatives(ArrayReader reader, CountContext context, KeyIndex duplicateIndex) {
    this.duplicateIndex = duplicateIndex;
    sources = new Sources(context.getSnapshot(), reader.readInts());
    context.slabs().reserveBytes((long) Integer.BYTES * sources.getCount());
    addressLookup = reader.readStoredArray(Long.BYTES)::getLong;
    rowCountLookup = reader.readStoredArray(Long.BYTES)::getLong;
    measures = new SpillableLongList[duplicateIndex.getSpec().aggregateFormat().getWidth()];
    smallRowCounts = new byte[0];
  }

  void writeTo(ArrayWriter writer) {
    writer.writeInts(IntStream.range(0, sources.getCount()).map(sources::getRow).toArray());
    writer.writeLongs(sources.getCount(), addressLookup);
    writer.writeLongs(sources.getCount(), rowCountLookup);
  }

  static void appendRepresentative(int row, long address, long[] aggregate, LongList part) {
    part.add(row);
    part.add(address);
    for (long measure : aggregate) {
      part.add(measure);
    }
  }

  /**
   * Returns the row counts that fit in a byte, and 0 for others. They miss the cache less often.
   */
  byte[] getSmallRowCounts() {
    return smallRowCounts;
  }

  /** Returns the number of rows, on all workers, that {@code source} stands for. */
  long getRowCount(int source) {
    return rowCountLookup.applyAsLong(source);
  }

  /** Returns the entry of {@code source} in the {@link #getDuplicateIndex duplicate index}. */
  long getDuplicatesAddress(int source) {
    return addressLookup.applyAsLong(source);
  }

  KeyIndex getDuplicateIndex() {
    return duplicateIndex;
  }

  /** Returns the input of an index of {@code grouping}, whose columns are in the closure. */
  IndexSpec createSpec(Grouping grouping, AggregateFormat format, KeyStatistics statistics) {
    var sourceMeasures = new SpillableLongList[format.getWidth()];
    for (int measure = 0; measure < sourceMeasures.length; measure++) {
      sourceMeasures[measure] =
          measures[format.mapMeasure(measure, duplicateIndex.getSpec().aggregateFormat())];
    }
    return new IndexSpec(grouping, format, statistics, false, sources, this, sourceMeasures);
  }

  /** Visits this worker's duplicates of {@code source}, and adds an address if there are others. */
  void resolveSource(int source, IntConsumer rowVisitor, LongList remoteAddresses) {
    long address = getDuplicatesAddress(source);
    if (duplicateIndex.visitSources(address, rowVisitor) < getRowCount(source)) {
      remoteAddresses.add(address);
    }
  }

  private static void markRows(StoredArray part, int fieldCount, long[] rowBitmap) {
    for (int start = 0; start < part.getLength(); start += fieldCount) {
      int row = (int) part.getLong(start + ROW);
      rowBitmap[row / Long.SIZE] |= 1L << row;
    }
  }

  private static int[] listRows(long[] rowBitmap, int rowCount) {
    int[] rows = new int[rowCount];
    int source = 0;
    for (int word = 0; word < rowBitmap.length; word++) {
      for (long bits = rowBitmap[word]; bits != 0; bits &= bits - 1) {
        rows[source++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return rows;
  }

  private static void copyField(
      CountContext context,
      List<StoredArray> parts,
      int field,
      SpillableLongList[] fields,
      IntUnaryOperator sourcesByRow) {
    fields[field].fillElements(writer ->
        context
            .scheduler()
            .runInParallel(
                parts.size(),
                index -> {
                  StoredArray part = parts.get(index);
                  for (int start = 0; start < part.getLength(); start += fields.length) {
                    writer.setElement(
                        sourcesByRow.applyAsInt((int) part.getLong(start + ROW)),
                        part.getLong(start + field));
                  }
                }));
  }
}
