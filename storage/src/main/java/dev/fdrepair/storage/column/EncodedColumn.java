package dev.fdrepair.storage.column;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.MappedPages;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.file.SectionReader;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A column that is read directly from its encoded section. Immutable and thread-safe. */
public final class EncodedColumn implements ColumnVector {
  static final int PACKED_ENCODING = 0;
  static final int FIRST_OCCURRENCE_ENCODING = 1;
  static final int PREFIXED_FLAG = 2;

  /** The objects of a column that has no symbols. */
  private static final int FIXED_HEAP_BYTES = 560;

  private static final int PREFETCH_CALLS_PER_CELL = 4;

  private final ValueDictionary dictionary;
  private final RowCodes rowCodes;

  /** If not null, its row i precedes entry i + 1 of the dictionary. */
  private final @Nullable EncodedColumn prefixes;

  /** Reads what {@link CodedColumn#writeColumn} wrote for {@code rowCount} rows. */
  public EncodedColumn(SectionReader input, int rowCount) {
    dictionary = new ValueDictionary(input, rowCount);
    int encoding = input.readCount(FIRST_OCCURRENCE_ENCODING | PREFIXED_FLAG);
    rowCodes =
        (encoding & ~PREFIXED_FLAG) == PACKED_ENCODING
            ? new PackedInts(input)
            : new FirstOccurrenceCodes(input, rowCount);
    prefixes =
        (encoding & PREFIXED_FLAG) == 0 ? null : new EncodedColumn(input, dictionary.getSize() - 1);
  }

  /**
   * Returns, for each i, the cell of {@code columns[i]} in {@code rows[i]}. Each cell takes three
   * dependent cache misses, so each of these steps has a short loop of its own, in which the misses
   * of different cells overlap. So do the reads from the disk, if pages are missing.
   */
  public static @Nullable Value[] readCells(EncodedColumn[] columns, int[] rows) {
    return readCells(columns, rows, _ -> true);
  }

  /** The caller must verify the cells at the indexes that {@code isRecorded} rejects. */
  public static @Nullable Value[] readCells(
      EncodedColumn[] columns, int[] rows, IntPredicate isRecorded) {
    var reads = new ReadBlocks[columns.length];
    Arrays.setAll(
        reads, i -> isRecorded.test(i) ? columns[i].dictionary.getReads() : ReadBlocks.UNTRACKED);
    int prefetchCount = isPrefetchUseful(columns.length) ? columns.length : 0;
    for (int i = 0; i < prefetchCount; i++) {
      columns[i].rowCodes.prefetch(rows[i]);
    }
    int[] codes = new int[columns.length];
    for (int i = 0; i < columns.length; i++) {
      codes[i] = columns[i].rowCodes.get(rows[i], reads[i]);
    }
    for (int i = 0; i < prefetchCount; i++) {
      columns[i].dictionary.prefetchLocation(codes[i]);
    }
    long[] ranges = new long[columns.length];
    for (int i = 0; i < columns.length; i++) {
      ranges[i] = columns[i].dictionary.locateEntry(codes[i], reads[i]);
    }
    for (int i = 0; i < prefetchCount; i++) {
      columns[i].dictionary.prefetchEntry(ranges[i]);
    }
    long[] firstWords = new long[columns.length];
    for (int i = 0; i < columns.length; i++) {
      firstWords[i] = columns[i].dictionary.loadFirstWord(ranges[i], reads[i]);
    }
    @Nullable Value[] values = new Value[columns.length];
    for (int i = 0; i < columns.length; i++) {
      if (codes[i] != NULL_CODE) {
        values[i] =
            columns[i].addPrefix(
                codes[i], columns[i].dictionary.decodeEntry(ranges[i], firstWords[i], reads[i]));
      }
    }
    return values;
  }

  /** A request must not wait for one page after another, but a pass reads millions of cells. */
  private static boolean isPrefetchUseful(int cellCount) {
    return MappedPages.getFaultEpoch() != MappedPages.NO_FAULTS
        && (ReadScope.isActive()
            || MappedPages.tryAcquirePrefetchCalls((long) PREFETCH_CALLS_PER_CELL * cellCount));
  }

  private Value addPrefix(int code, byte[] entry) {
    Value prefix = prefixes == null ? null : prefixes.getValue(code - 1);
    return Value.wrap(prefix == null ? entry : Bytes.concat(prefix.getBytes(), entry));
  }

  ValueDictionary getDictionary() {
    checkState(prefixes == null, "the dictionary has only the suffixes of the cells");
    return dictionary;
  }

  public int estimateHeapBytes() {
    return FIXED_HEAP_BYTES
        + dictionary.estimateSymbolBytes()
        + (prefixes == null ? 0 : prefixes.estimateHeapBytes());
  }

  @Override
  public int getDictionarySize() {
    return dictionary.getSize();
  }

  @Override
  public int getCode(int row) {
    return rowCodes.get(row, dictionary.getReads());
  }

  @Override
  public void readCodes(int firstRow, int rowCount, int[] codes) {
    rowCodes.readRange(firstRow, rowCount, codes);
  }

  @Override
  public void gatherCodes(int[] rows, int rowCount, int[] codes) {
    rowCodes.gatherValues(rows, rowCount, codes);
  }

  @Override
  public @Nullable Value decodeValue(int code) {
    return code == NULL_CODE ? null : addPrefix(code, dictionary.decodeEntry(code));
  }

  @Override
  public ValueDecoder createDecoder() {
    return prefixes == null
        ? dictionary.createDecoder()
        : new PrefixedDecoder(prefixes, dictionary.createDecoder());
  }

  @Override
  public long getMaxCellBytes() {
    return dictionary.getMaxEntryBytes() + (prefixes == null ? 0 : prefixes.getMaxCellBytes());
  }
}
