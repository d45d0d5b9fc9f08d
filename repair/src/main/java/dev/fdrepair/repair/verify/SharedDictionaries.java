package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Broadcasts the small dictionaries of the table's largest batch, so that a frequent value is
 * shipped as a short code. A value that is not in that batch is shipped as a literal.
 */
final class SharedDictionaries {
  private static final int MAX_COLUMN_ENTRY_COUNT = 1 << 16;
  private static final int MAX_TOTAL_ENTRY_COUNT = 1 << 18;
  private static final int MIN_ROWS_PER_ENTRY = 4;
  private static final int MAX_VALUE_LENGTH = 64;

  /** An entry occupies about a twentieth of this. */
  private static final int BUDGET_BYTES_PER_ENTRY = 2048;

  private SharedDictionaries() {}

  /** Returns a list that has the codec of each of {@code columns} at its index. Collective. */
  static List<CellCodec> createCodecs(
      WorkerContext context, List<Integer> columns, long memoryBudgetBytes) {
    Exchange exchange = context.exchange();
    Optional<RowBatch> largestBatch =
        context.batches().stream().max(Comparator.comparingInt(RowBatch::getRowCount));
    long rank =
        (long) largestBatch.map(RowBatch::getRowCount).orElse(0) * exchange.getWorkerCount()
            + exchange.getWorkerIndex();
    boolean isSender = exchange.reduceLongs(new long[] {rank}, Math::max)[0] == rank;
    var message = new MessageWriter();
    if (isSender && largestBatch.isPresent()) {
      long maxEntryCount =
          Math.min(MAX_TOTAL_ENTRY_COUNT, memoryBudgetBytes / BUDGET_BYTES_PER_ENTRY);
      writeDictionaries(largestBatch.get(), columns, maxEntryCount, message);
    }
    var reader =
        new MessageReader(
            exchange.reduceAll(
                message.toByteArray(), (left, right) -> left.length > 0 ? left : right));
    List<CellCodec> codecs =
        new ArrayList<>(
            Collections.nCopies(
                columns.stream().mapToInt(column -> column + 1).max().orElse(0),
                CellCodec.WITHOUT_DICTIONARY));
    while (reader.hasRemaining()) {
      codecs.set(reader.readInt(), new CellCodec(reader.readList(reader::readNonNullValue)));
    }
    return codecs;
  }

  private static void writeDictionaries(
      RowBatch batch, List<Integer> columns, long maxEntryCount, MessageWriter message) {
    int maxSize = Math.min(MAX_COLUMN_ENTRY_COUNT, batch.getRowCount() / MIN_ROWS_PER_ENTRY);
    long remainingEntryCount = maxEntryCount;
    for (int column : columns) {
      ColumnVector vector = batch.getColumn(column);
      if (vector.getDictionarySize() <= Math.min(maxSize, remainingEntryCount)) {
        remainingEntryCount -= vector.getDictionarySize();
        message.writeVarint(column);
        message.writeList(listShortValues(vector), message::writeValue);
      }
    }
  }

  private static List<Value> listShortValues(ColumnVector vector) {
    List<Value> values = new ArrayList<>();
    for (int code = 0; code < vector.getDictionarySize(); code++) {
      Value value = vector.decodeValue(code);
      if (value != null && value.getLength() <= MAX_VALUE_LENGTH) {
        values.add(value);
      }
    }
    return values;
  }
}
