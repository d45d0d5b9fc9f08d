package dev.fdrepair.repair.table;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes decisions and causes that do not fit on the heap, and estimates their size as objects.
 * The format is private to one process.
 */
public final class RewriteCodec {
  public static final RecordCodec<RewriteCause> CAUSES =
      new RecordCodec<>(RewriteCodec::writeCause, RewriteCodec::readCause);

  /** A decision or a cause with its lists. */
  private static final long OBJECT_BYTES = 104;

  /** A value with its array, and the record that refers to it. */
  private static final long VALUE_BYTES = 48;

  private RewriteCodec() {}

  /** Does not include the decision, which several causes share. */
  public static long estimateHeapBytes(RewriteCause cause) {
    long byteCount = OBJECT_BYTES;
    for (ValueCount count : cause.explanation().topValues()) {
      byteCount += estimateHeapBytes(count.value());
    }
    return byteCount;
  }

  public static long estimateHeapBytes(Decision decision) {
    long byteCount = OBJECT_BYTES;
    for (Value value : decision.key()) {
      byteCount += estimateHeapBytes(value);
    }
    for (Decision.ColumnValue cell : Iterables.concat(decision.chosen(), decision.secondBest())) {
      byteCount += estimateHeapBytes(cell.value());
    }
    return byteCount;
  }

  public static long estimateHeapBytes(@Nullable Value value) {
    return VALUE_BYTES + (value == null ? 0 : value.getLength());
  }

  private static void writeCause(RewriteCause cause, MessageWriter writer) {
    writer.writeFixedLong(cause.classId());
    writer.writeVarint(cause.ruleIndex());
    writer.writeValue(Value.of(cause.reason().name()));
    Explanation explanation = cause.explanation();
    writer.writeValue(Value.of(explanation.decision()));
    writer.writeList(explanation.ruleIndexes(), index -> writer.writeVarint(index));
    writer.writeVarint(explanation.cellCount());
    writer.writeList(
        explanation.topValues(),
        count -> {
          writer.writeValue(count.value());
          writer.writeVarint(count.count());
        });
    writeDecision(cause.decision(), writer);
    writer.writeVarint(cause.spreadEditTime());
  }

  private static RewriteCause readCause(MessageReader reader) {
    return new RewriteCause(
        reader.readFixedLong(),
        reader.readInt(),
        RewriteReason.valueOf(reader.readNonNullValue().toString()),
        new Explanation(
            reader.readNonNullValue().toString().intern(),
            List.copyOf(reader.readList(reader::readInt)),
            reader.readVarint(),
            List.copyOf(
                reader.readList(() -> new ValueCount(reader.readValue(), reader.readVarint())))),
        readDecision(reader),
        reader.readVarint());
  }

  private static void writeDecision(Decision decision, MessageWriter writer) {
    writer.writeFixedLong(decision.id());
    writer.writeVarint(decision.ruleIndex());
    writer.writeList(decision.key(), writer::writeValue);
    writeCells(decision.chosen(), writer);
    writeCells(decision.secondBest(), writer);
    writer.writeFixedInt(Float.floatToIntBits(decision.confidence()));
    writer.writeFixedInt(Float.floatToIntBits(decision.expectedDamage()));
    writer.writeBoolean(decision.isTie());
    writer.writeBoolean(decision.isConfirmed());
  }

  private static Decision readDecision(MessageReader reader) {
    return new Decision(
        reader.readFixedLong(),
        reader.readInt(),
        List.copyOf(reader.readList(reader::readNonNullValue)),
        readCells(reader),
        readCells(reader),
        Float.intBitsToFloat(reader.readFixedInt()),
        Float.intBitsToFloat(reader.readFixedInt()),
        reader.readBoolean(),
        reader.readBoolean());
  }

  private static void writeCells(List<Decision.ColumnValue> cells, MessageWriter writer) {
    writer.writeList(
        cells,
        cell -> {
          writer.writeVarint(cell.column());
          writer.writeValue(cell.value());
        });
  }

  private static List<Decision.ColumnValue> readCells(MessageReader reader) {
    return List.copyOf(
        reader.readList(() -> new Decision.ColumnValue(reader.readInt(), reader.readValue())));
  }
}
