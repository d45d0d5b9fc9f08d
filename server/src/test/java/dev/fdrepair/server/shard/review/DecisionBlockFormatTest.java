package dev.fdrepair.server.shard.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.repair.review.DecisionTotals;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.table.EncodedDecision;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecisionBlockFormatTest {
  @ParameterizedTest
  @CsvSource({"a,1", "a,201", "a,100000", "€,199", "€,100000", "😀,100000"})
  void blockHasTheTextOfItsDecisionsInBoundedSpace(String character, int repeatCount)
      throws InvalidProtocolBufferException {
    Value value = Value.of(character.repeat(repeatCount));
    var decision =
        new Decision(
            0,
            3,
            List.of(value),
            List.of(new Decision.ColumnValue(5, null)),
            List.of(new Decision.ColumnValue(5, value)),
            1,
            0,
            false,
            false);
    var totals =
        new DecisionTotals(
            new DecisionTotals.Representative(0.75f, 0, 0), 1_500_000, 400, 30, 2, 1, true);
    var summary = new PassDecisions.Summary(-7, EncodedDecision.encodeDecision(decision), totals);
    var block = new MessageWriter();

    DecisionBlockFormat.startBlock(block);
    DecisionBlockFormat.writeRecord(summary, block);
    DecisionBlockFormat.writeRecord(summary, block);

    DecisionRecord expected =
        DecisionRecord.newBuilder()
            .setId(-7)
            .setRuleIndex(3)
            .addAllKey(ReviewMessages.encodeKey(List.of(value)))
            .addChosen(ReviewMessages.encodeCell(5, null))
            .addSecondBest(ReviewMessages.encodeCell(5, value))
            .setConfidence(0.75f)
            .setExpectedDamage(1.5f)
            .setRewrites(400)
            .setCellsNulled(30)
            .setEditsOverruled(2)
            .setEditsSpread(1)
            .setTie(true)
            .build();
    assertThat(DecisionBlockFormat.readBlock(block.toByteArray()))
        .containsExactly(expected, expected);
    assertThat(block.getSize()).isLessThan(5_000);
  }

  @Test
  void blockOfAnEarlierVersionIsAPage() throws InvalidProtocolBufferException {
    DecisionRecord record = DecisionRecord.newBuilder().setId(7).addKey("02134").build();

    assertThat(
            DecisionBlockFormat.readBlock(
                DecisionPage.newBuilder().addDecisions(record).build().toByteArray()))
        .containsExactly(record);
  }
}
