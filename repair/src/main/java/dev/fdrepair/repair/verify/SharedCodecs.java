package dev.fdrepair.repair.verify;

import com.google.common.collect.Maps;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Broadcasts a sample and the small dictionaries of the table's largest batch, from which all
 * workers build the same codecs. An unrepresentative batch only makes the cells longer.
 */
final class SharedCodecs {
  private static final int MAX_COLUMN_ENTRY_COUNT = 1 << 16;
  private static final int MAX_TOTAL_ENTRY_COUNT = 1 << 18;
  private static final int MIN_ROWS_PER_ENTRY = 4;
  private static final int MAX_VALUE_LENGTH = 64;
  private static final int MIN_SAMPLE_BYTES = 4 << 10;
  private static final int MAX_SAMPLE_BYTES = 256 << 10;

  /** A prime above every row count, so that its multiples visit each row once. */
  private static final long SAMPLE_STRIDE = 2_654_435_761L;

  /** An entry occupies about a twentieth of this. */
  private static final int BUDGET_BYTES_PER_ENTRY = 2048;

  /** A {@link LiteralModel} occupies at most a fifteenth of this per byte of its sample. */
  private static final int BUDGET_BYTES_PER_SAMPLE_BYTE = 512;

  private SharedCodecs() {}

  /**
   * Returns the codec of each of {@code columns}. Collective.
   *
   * @param bulkColumns those that are shipped for most rows, and get a dictionary or a large sample
   */
  static Map<Integer, CellCodec> createCodecs(
      WorkerContext context, List<Integer> columns, List<Integer> bulkColumns, long budgetBytes) {
    Exchange exchange = context.exchange();
    Optional<RowBatch> largestBatch =
        context.batches().stream().max(Comparator.comparingInt(RowBatch::getRowCount));
    long rank =
        (long) largestBatch.map(RowBatch::getRowCount).orElse(0) * exchange.getWorkerCount()
            + exchange.getWorkerIndex();
    long maxRank = exchange.reduceLongs(new long[] {rank}, Math::max)[0];
    if (maxRank < exchange.getWorkerCount() || columns.isEmpty()) {
      var emptyTableCodec = new CellCodec(List.of(), List.of());
      return Maps.toMap(columns, _ -> emptyTableCodec);
    }
    var message = new MessageWriter();
    if (rank == maxRank) {
      writeColumns(largestBatch.orElseThrow(), columns, bulkColumns, budgetBytes, message);
    }
    var reader =
        new MessageReader(
            exchange.reduceAll(
                message.toByteArray(), (left, right) -> left.length > 0 ? left : right));
    List<MessageReader> readers =
        columns.stream().map(_ -> new MessageReader(reader.readByteString())).toList();
    var codecs = new CellCodec[columns.size()];
    context.scheduler().runInParallel(codecs.length, i -> codecs[i] = readCodec(readers.get(i)));
    return Maps.toMap(columns, column -> codecs[columns.indexOf(column)]);
  }

  private static CellCodec readCodec(MessageReader reader) {
    List<Value> dictionary = reader.readList(reader::readNonNullValue);
    List<@Nullable Value> sample = new ArrayList<>();
    while (reader.hasRemaining()) {
      sample.add(reader.readValue());
    }
    return new CellCodec(dictionary, sample);
  }

  private static void writeColumns(
      RowBatch batch,
      List<Integer> columns,
      List<Integer> bulkColumns,
      long budgetBytes,
      MessageWriter message) {
    Set<Integer> dictionaryColumns = selectDictionaryColumns(batch, bulkColumns, budgetBytes);
    long totalSampleBytes = budgetBytes / BUDGET_BYTES_PER_SAMPLE_BYTE;
    long smallSampleBytes = Math.min(MIN_SAMPLE_BYTES, totalSampleBytes / columns.size());
    long additionalSampleBytes =
        (totalSampleBytes - smallSampleBytes * columns.size())
            / Math.max(1, bulkColumns.size() - dictionaryColumns.size());
    // The row count keeps the training of a small table's codecs cheaper than their use.
    long largeSampleBytes =
        Math.min(
            MAX_SAMPLE_BYTES,
            smallSampleBytes + Math.min(additionalSampleBytes, batch.getRowCount()));
    for (int column : columns) {
      ColumnVector vector = batch.getColumn(column);
      boolean hasDictionary = dictionaryColumns.contains(column);
      var columnMessage = new MessageWriter();
      columnMessage.writeList(
          hasDictionary ? listValuesByFrequency(vector, batch.getRowCount()) : List.<Value>of(),
          columnMessage::writeValue);
      boolean isSampleLarge = !hasDictionary && bulkColumns.contains(column);
      writeSample(
          vector,
          batch.getRowCount(),
          isSampleLarge ? largeSampleBytes : smallSampleBytes,
          columnMessage);
      message.writeByteString(columnMessage.toByteArray());
    }
  }

  private static Set<Integer> selectDictionaryColumns(
      RowBatch batch, List<Integer> columns, long budgetBytes) {
    int maxSize = Math.min(MAX_COLUMN_ENTRY_COUNT, batch.getRowCount() / MIN_ROWS_PER_ENTRY);
    long remainingCount = Math.min(MAX_TOTAL_ENTRY_COUNT, budgetBytes / BUDGET_BYTES_PER_ENTRY);
    Set<Integer> selectedColumns = new HashSet<>();
    for (int column : columns) {
      int size = batch.getColumn(column).getDictionarySize();
      if (size <= Math.min(maxSize, remainingCount)) {
        remainingCount -= size;
        selectedColumns.add(column);
      }
    }
    return selectedColumns;
  }

  private static List<Value> listValuesByFrequency(ColumnVector vector, int rowCount) {
    int[] rowCodes = new int[rowCount];
    vector.readCodes(0, rowCount, rowCodes);
    int[] counts = new int[vector.getDictionarySize()];
    for (int code : rowCodes) {
      counts[code]++;
    }
    int[] codes = IntStream.range(0, counts.length).filter(code -> counts[code] > 0).toArray();
    IntArrays.mergeSort(codes, (left, right) -> Integer.compare(counts[right], counts[left]));
    List<Value> values = new ArrayList<>();
    for (int code : codes) {
      Value value = vector.decodeValue(code);
      if (value != null && value.getLength() <= MAX_VALUE_LENGTH) {
        values.add(value);
      }
    }
    return values;
  }

  private static void writeSample(
      ColumnVector vector, int rowCount, long sampleBytes, MessageWriter message) {
    long remainingBytes = sampleBytes;
    for (int i = 0; i < rowCount && remainingBytes > 0; i++) {
      Value value = vector.getValue((int) (i * SAMPLE_STRIDE % rowCount));
      if (value != null && value.getLength() > MAX_VALUE_LENGTH) {
        value = Value.wrap(Arrays.copyOf(value.getBytes(), MAX_VALUE_LENGTH));
      }
      message.writeValue(value);
      remainingBytes -= value == null ? 1 : Math.max(1, value.getLength());
    }
  }
}
