package dev.fdrepair.server.shard.review;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.proto.DecisionRecordOrBuilder;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.repair.review.DecisionTotals;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.table.EncodedDecision;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The decision blocks of a patch. A pass copies its decisions into them as it has encoded them, and
 * only a reader turns their values into text.
 *
 * <p>A block is a zero byte and then its records, in the encodings of {@link MessageWriter}. A
 * record has the id (8 bytes), the confidence and the expected damage (a float each), the tie flag,
 * varints for the rewrites, the nulled cells and the overruled and the spread edits, and the {@link
 * EncodedDecision#content} as a byte string.
 *
 * <p>Before version 4 of the storage files a block was a {@code DecisionPage}, which never starts
 * with a zero byte. A reject copies a dry run's blocks, and a purge writes a redacted block in that
 * form, so a later file can have those too.
 */
public final class DecisionBlockFormat {
  private static final byte BLOCK_MARKER = 0;

  /** In UTF-8, this is more than {@link ReviewMessages} shows of a value. */
  private static final int MAX_VALUE_BYTES = 1024;

  private DecisionBlockFormat() {}

  public static void startBlock(MessageWriter block) {
    block.clear();
    block.writeVarint(BLOCK_MARKER);
  }

  public static void writeRecord(PassDecisions.Summary summary, MessageWriter writer) {
    DecisionTotals totals = summary.totals();
    writer.writeFixedLong(summary.id());
    writer.writeFixedInt(Float.floatToIntBits(totals.getConfidence()));
    writer.writeFixedInt(Float.floatToIntBits(totals.getExpectedDamage()));
    writer.writeBoolean(totals.isTie());
    writer.writeVarint(totals.rewriteCount());
    writer.writeVarint(totals.nulledCount());
    writer.writeVarint(totals.overruledCount());
    writer.writeVarint(totals.spreadCount());
    ByteSlice content = summary.representative().content();
    writer.writeByteString(
        content.getLength() <= MAX_VALUE_BYTES
            ? content
            : truncateValues(summary.representative().decodeDecision()).content());
  }

  static List<DecisionRecord> readBlock(byte[] block) throws InvalidProtocolBufferException {
    return readBlock(block, _ -> true);
  }

  /** Decodes only the records whose id and confidence {@code filter} accepts. */
  static List<DecisionRecord> readBlock(byte[] block, Predicate<DecisionRecordOrBuilder> filter)
      throws InvalidProtocolBufferException {
    if (block[0] != BLOCK_MARKER) {
      return DecisionPage.parseFrom(block).getDecisionsList().stream().filter(filter).toList();
    }
    var reader = new MessageReader(block);
    reader.skipBytes(1);
    List<DecisionRecord> records = new ArrayList<>();
    while (reader.hasRemaining()) {
      DecisionRecord.Builder record = readTotals(reader);
      ByteSlice content = reader.readSlice();
      if (filter.test(record)) {
        records.add(addContent(record, content));
      }
    }
    return records;
  }

  private static DecisionRecord.Builder readTotals(MessageReader reader) {
    return DecisionRecord.newBuilder()
        .setId(reader.readFixedLong())
        .setConfidence(Float.intBitsToFloat(reader.readFixedInt()))
        .setExpectedDamage(Float.intBitsToFloat(reader.readFixedInt()))
        .setTie(reader.readBoolean())
        .setRewrites(reader.readVarint())
        .setCellsNulled(reader.readVarint())
        .setEditsOverruled(reader.readVarint())
        .setEditsSpread(reader.readVarint());
  }

  private static DecisionRecord addContent(
      DecisionRecord.Builder record, ByteSlice encodedContent) {
    Decision content =
        new EncodedDecision(0, 0, 0, false, false, false, encodedContent).decodeDecision();
    record.setRuleIndex(content.ruleIndex()).addAllKey(ReviewMessages.encodeKey(content.key()));
    content
        .chosen()
        .forEach(cell -> record.addChosen(ReviewMessages.encodeCell(cell.column(), cell.value())));
    content
        .secondBest()
        .forEach(
            cell -> record.addSecondBest(ReviewMessages.encodeCell(cell.column(), cell.value())));
    return record.build();
  }

  private static EncodedDecision truncateValues(Decision decision) {
    return EncodedDecision.encodeDecision(
        new Decision(
            decision.id(),
            decision.ruleIndex(),
            Lists.transform(decision.key(), DecisionBlockFormat::truncateValue),
            Lists.transform(decision.chosen(), DecisionBlockFormat::truncateCell),
            Lists.transform(decision.secondBest(), DecisionBlockFormat::truncateCell),
            decision.confidence(),
            decision.expectedDamage(),
            decision.isTie(),
            decision.isConfirmed()));
  }

  private static Decision.ColumnValue truncateCell(Decision.ColumnValue cell) {
    @Nullable Value value = cell.value();
    return value == null ? cell : new Decision.ColumnValue(cell.column(), truncateValue(value));
  }

  private static Value truncateValue(Value value) {
    return Value.wrap(
        Arrays.copyOf(value.getBytes(), Math.min(value.getLength(), MAX_VALUE_BYTES)));
  }
}
