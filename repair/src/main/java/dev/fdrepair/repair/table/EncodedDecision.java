package dev.fdrepair.repair.table;

import dev.fdrepair.core.table.Decision;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/**
 * A {@link Decision} whose rule, key and values are still encoded. A pass only copies and hashes
 * those.
 *
 * @param isSingleRow whether no other row has a rewrite with this decision's id
 * @param content the rule's index as a varint, the key as a list of values, and the chosen and the
 *     second best cells as lists of a varint column and a value. Patch files store these bytes.
 */
public record EncodedDecision(
    long id,
    float confidence,
    float expectedDamage,
    boolean isTie,
    boolean isConfirmed,
    boolean isSingleRow,
    ByteSlice content) {
  public static EncodedDecision encodeDecision(Decision decision) {
    var writer = new MessageWriter();
    writeDecision(decision, false, writer);
    return readFrom(writer.asSlice());
  }

  /** Appends what {@link #readFrom} reads. */
  static void writeDecision(Decision decision, boolean isSingleRow, MessageWriter writer) {
    writer.writeFixedLong(decision.id());
    writer.writeFixedInt(Float.floatToIntBits(decision.confidence()));
    writer.writeFixedInt(Float.floatToIntBits(decision.expectedDamage()));
    writer.writeBoolean(decision.isTie());
    writer.writeBoolean(decision.isConfirmed());
    writer.writeBoolean(isSingleRow);
    writer.writeVarint(decision.ruleIndex());
    writer.writeList(decision.key(), writer::writeValue);
    writeCells(decision.chosen(), writer);
    writeCells(decision.secondBest(), writer);
  }

  static EncodedDecision readFrom(ByteSlice bytes) {
    MessageReader reader = bytes.openReader();
    return new EncodedDecision(
        reader.readFixedLong(),
        Float.intBitsToFloat(reader.readFixedInt()),
        Float.intBitsToFloat(reader.readFixedInt()),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readRemainingBytes());
  }

  public Decision decodeDecision() {
    MessageReader reader = content.openReader();
    return new Decision(
        id,
        reader.readInt(),
        List.copyOf(reader.readList(reader::readNonNullValue)),
        readCells(reader),
        readCells(reader),
        confidence,
        expectedDamage,
        isTie,
        isConfirmed);
  }

  private static void writeCells(List<Decision.ColumnValue> cells, MessageWriter writer) {
    writer.writeVarint(cells.size());
    for (int i = 0; i < cells.size(); i++) {
      writer.writeVarint(cells.get(i).column());
      writer.writeValue(cells.get(i).value());
    }
  }

  private static List<Decision.ColumnValue> readCells(MessageReader reader) {
    return List.copyOf(
        reader.readList(() -> new Decision.ColumnValue(reader.readInt(), reader.readValue())));
  }
}
