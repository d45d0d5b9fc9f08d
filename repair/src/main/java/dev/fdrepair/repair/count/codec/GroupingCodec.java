package dev.fdrepair.repair.count.codec;

import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.ColumnPredicate.Operator;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.RuleSet.Trust;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/**
 * Encodes a {@link Grouping} as four lists (key columns, conditions, value columns and trusts) and
 * a flag that it is reverse.
 */
public final class GroupingCodec {
  private static final List<Operator> OPERATORS = List.of(Operator.values());

  private GroupingCodec() {}

  public static byte[] encodeGrouping(Grouping grouping) {
    var writer = new MessageWriter();
    writer.writeList(grouping.getKeyColumns(), column -> writer.writeVarint(column));
    writer.writeList(grouping.getConditions(), condition -> writePredicate(writer, condition));
    writer.writeList(grouping.getValueColumns(), column -> writer.writeVarint(column));
    writer.writeList(grouping.getTrusts(), trust -> writeTrust(writer, trust));
    writer.writeBoolean(grouping.isReverse());
    return writer.toByteArray();
  }

  public static Grouping decodeGrouping(ByteSlice encoded) {
    MessageReader reader = encoded.openReader();
    var grouping =
        new Grouping(
            reader.readList(reader::readInt),
            reader.readList(() -> readPredicate(reader)),
            reader.readList(reader::readInt),
            reader.readList(() -> new Trust(readCondition(reader), reader.readInt())));
    return reader.readBoolean()
        ? Grouping.createReverse(
            grouping.getKeyColumns(),
            grouping.getConditions(),
            grouping.getValueColumns().getFirst())
        : grouping;
  }

  private static void writeTrust(MessageWriter writer, Trust trust) {
    writeCondition(writer, trust.condition());
    writer.writeVarint(trust.weight());
  }

  private static void writeCondition(MessageWriter writer, Condition condition) {
    writer.writeVarint(condition.column());
    writer.writeValue(condition.value());
  }

  private static Condition readCondition(MessageReader reader) {
    return new Condition(reader.readInt(), reader.readNonNullValue());
  }

  private static void writePredicate(MessageWriter writer, ColumnPredicate predicate) {
    writer.writeVarint(predicate.column());
    writer.writeVarint(OPERATORS.indexOf(predicate.operator()));
    writer.writeList(predicate.values(), writer::writeValue);
  }

  private static ColumnPredicate readPredicate(MessageReader reader) {
    return new ColumnPredicate(
        reader.readInt(),
        OPERATORS.get(reader.readInt()),
        reader.readList(reader::readNonNullValue));
  }
}
