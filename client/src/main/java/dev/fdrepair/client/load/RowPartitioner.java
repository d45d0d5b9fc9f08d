package dev.fdrepair.client.load;

import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.UnicodeText;
import dev.fdrepair.core.Value;
import dev.fdrepair.rpc.Transport;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Validates the rows of a load and maps them to shards. Immutable. */
public final class RowPartitioner {
  /** A row is sent in one request. The shard's leader applies the limit of its heap. */
  private static final int MAX_ROW_BYTES = Transport.MAX_MESSAGE_BYTES - (1 << 20);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final long NON_ASCII_BITS = 0x8080808080808080L;
  private static final int MAX_RANGE_FACTOR = 8;

  private final Partitioner partitioner;
  private final List<String> cellNames;
  private final int[] keyCells;
  private final int[] partitionCells;
  private final int[] requiredCells;
  private final OptionalInt ifNewerCell;

  public RowPartitioner(LoadPlan plan, int shardCount) {
    Schema schema = Schemas.fromMessage(plan.getSchema());
    List<Integer> columns = plan.getColumnsList();
    ifNewerCell =
        plan.hasIfNewerColumn()
            ? OptionalInt.of(columns.indexOf(plan.getIfNewerColumn()))
            : OptionalInt.empty();
    requiredCells = listRequiredCells(plan).toArray();
    partitioner = new Partitioner(schema, shardCount);
    cellNames = columns.stream().map(schema::getColumnName).toList();
    keyCells = schema.keyColumns().stream().mapToInt(columns::indexOf).toArray();
    partitionCells = schema.partitionColumns().stream().mapToInt(columns::indexOf).toArray();
  }

  /** Returns the indexes of the key cells and of the if-newer cell. */
  static IntStream listRequiredCells(LoadPlan plan) {
    return Stream.concat(
            plan.getSchema().getKeyColumnsList().stream(),
            plan.hasIfNewerColumn() ? Stream.of(plan.getIfNewerColumn()) : Stream.empty())
        .mapToInt(plan.getColumnsList()::indexOf);
  }

  /** Returns the shard of a row whose key has no NULL. */
  public int getShard(byte[] buffer, int[] offsets, int[] lengths) {
    long hash = Partitioner.INITIAL_HASH;
    for (int cell : partitionCells) {
      hash = Partitioner.addCell(hash, buffer, offsets[cell], lengths[cell]);
    }
    return partitioner.getShardOfHash(hash);
  }

  int getShardCount() {
    return partitioner.getShardCount();
  }

  /** Returns the total length of the row's cells, or throws the cause of a bad row. */
  int checkRow(byte[] buffer, int[] offsets, int[] lengths) {
    for (int cell : requiredCells) {
      if (lengths[cell] == RowSink.KEPT_LENGTH) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "the %s column \"%s\" is missing"
                .formatted(
                    Ints.contains(keyCells, cell) ? "key" : "--if-newer", cellNames.get(cell)));
      }
    }
    for (int cell : keyCells) {
      if (lengths[cell] == RowSink.NULL_LENGTH) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, "the key column \"" + cellNames.get(cell) + "\" has no value");
      }
    }
    if (ifNewerCell.isPresent() && lengths[ifNewerCell.getAsInt()] != RowSink.NULL_LENGTH) {
      int cell = ifNewerCell.getAsInt();
      Value time =
          Value.wrap(Arrays.copyOfRange(buffer, offsets[cell], offsets[cell] + lengths[cell]));
      if (SequenceValue.tryParse(time).isEmpty()) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "expected %s in the --if-newer column \"%s\", but got %s%s"
                .formatted(
                    SequenceValue.SUPPORTED_FORMATS,
                    cellNames.get(cell),
                    SequenceValue.quoteCell(time),
                    SequenceValue.isPartialDate(time)
                        ? ", which could be a date; pad the second half of an LSN to 8 digits"
                        : ""));
      }
    }
    boolean isAscii = isAscii(buffer, offsets, lengths);
    for (int cell = 0; !isAscii && cell < lengths.length; cell++) {
      if (lengths[cell] > 0 && !Utf8.isWellFormed(buffer, offsets[cell], lengths[cell])) {
        throw UnicodeText.createUtf8Error("the cell \"" + cellNames.get(cell) + "\"");
      }
    }
    return checkSize(lengths);
  }

  /**
   * Tests the range around all cells a word at a time. It returns false for cells that lie far
   * apart, and for other bytes between them.
   */
  private static boolean isAscii(byte[] buffer, int[] offsets, int[] lengths) {
    int start = buffer.length;
    int end = 0;
    long cellBytes = 0;
    for (int cell = 0; cell < lengths.length; cell++) {
      if (lengths[cell] > 0) {
        start = Math.min(start, offsets[cell]);
        end = Math.max(end, offsets[cell] + lengths[cell]);
        cellBytes += lengths[cell];
      }
    }
    if (end - start < Long.BYTES || end - start > MAX_RANGE_FACTOR * cellBytes) {
      return false;
    }
    long bits = (long) WORDS.get(buffer, end - Long.BYTES);
    for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
      bits |= (long) WORDS.get(buffer, offset);
    }
    return (bits & NON_ASCII_BITS) == 0;
  }

  private int checkSize(int[] lengths) {
    long rowBytes = 0;
    for (int length : lengths) {
      rowBytes += Math.max(length, 0);
    }
    if (rowBytes > RowLimits.MAX_CELL_BYTES) {
      for (int cell = 0; cell < cellNames.size(); cell++) {
        RowLimits.checkLimit(
            "the byte count of the cell \"" + cellNames.get(cell) + "\"",
            lengths[cell],
            RowLimits.MAX_CELL_BYTES);
      }
      RowLimits.checkLimit("the byte count of the row", rowBytes, MAX_ROW_BYTES);
    }
    return (int) rowBytes;
  }
}
