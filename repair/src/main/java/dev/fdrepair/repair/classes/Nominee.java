package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Comparator;

/**
 * A row that holds one of the tied values of a group. The first nominee's value wins the tie.
 *
 * @param withdrawn whether an input of the group's rule is unsettled in this row
 * @param evidence see {@link ActiveRow#getEvidence}
 * @param contradictionCount the number of groups that contradict any cell of the row
 * @param frequency the number of rows of the table with this value, or 0 if it was not counted
 * @param rowHash orders the rows equally in every group, so that tied cells come from one row
 */
record Nominee(
    Value value,
    boolean withdrawn,
    int evidence,
    int contradictionCount,
    long frequency,
    long rowHash) {
  static final Comparator<Nominee> RANK_ORDER =
      Comparator.comparing(Nominee::withdrawn)
          .thenComparingInt(nominee -> -nominee.evidence())
          .thenComparingInt(Nominee::contradictionCount)
          .thenComparingLong(nominee -> -nominee.frequency())
          .thenComparingLong(Nominee::rowHash)
          .thenComparing(Nominee::value);

  static Nominee readFrom(MessageReader reader) {
    return new Nominee(
        reader.readNonNullValue(),
        reader.readBoolean(),
        (int) reader.readSignedVarint(),
        reader.readInt(),
        reader.readVarint(),
        reader.readFixedLong());
  }

  void writeTo(MessageWriter writer) {
    writer.writeValue(value);
    writer.writeBoolean(withdrawn);
    writer.writeSignedVarint(evidence);
    writer.writeVarint(contradictionCount);
    writer.writeVarint(frequency);
    writer.writeFixedLong(rowHash);
  }
}
