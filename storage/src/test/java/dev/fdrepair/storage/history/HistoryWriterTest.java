package dev.fdrepair.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.proto.StoredCellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRewriteDigest;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryWriterTest {
  private static final StoredRowHistory HISTORY =
      StoredRowHistory.newBuilder()
          .setWritePosition(1L << 40)
          .setChangePosition(900)
          .setFeatureBits(
              Stream.of(RowHistory.Feature.CHANGE, RowHistory.Feature.EXCEPTION)
                  .mapToInt(HistoryColumn::getFeatureBit)
                  .sum())
          .setInsertPosition(7)
          .setInsertTime(1L << 41)
          .setInsertedByClient(true)
          .addStamps(
              StoredCellStamp.newBuilder()
                  .setWritePosition(1L << 40)
                  .setColumns(ByteString.copyFrom(new byte[] {0, -1})))
          .addCells(StoredCellHistory.getDefaultInstance())
          .addCells(
              StoredCellHistory.newBuilder()
                  .setColumn(300)
                  .setChangePosition((1L << 40) + 1)
                  .setReplacedWritePosition(8)
                  .setExceptionId(0)
                  .addExceptionDeterminants(2)
                  .setValuePosition(0)
                  .setRewriteDigest(StoredRewriteDigest.newBuilder().addReplacedHashes(-1))
                  .addChanges(
                      StoredCellChange.newBuilder()
                          .setOrigin(3)
                          .setTime(Long.MAX_VALUE)
                          .setOldValue(ByteString.copyFromUtf8("x")))
                  .addChanges(
                      StoredCellChange.newBuilder().setOldValue(ByteString.EMPTY).setNewNull(true))
                  .addChanges(
                      StoredCellChange.newBuilder()
                          .setTime(12)
                          .setOldValue(ByteString.copyFromUtf8("old".repeat(100)))
                          .setNewLiteral(ByteString.copyFromUtf8("new"))))
          .build();

  @Test
  void packedHistoryKeepsEveryField() {
    Value packed = new HistoryRecord(HISTORY).packHistory();

    assertThat(HistoryMessages.toMessage(HistoryRecord.parseHistory(packed))).isEqualTo(HISTORY);
  }

  @Test
  void serializedMessageOfAnEarlierReleaseIsRead() {
    HistoryRecord history = HistoryRecord.parseHistory(Value.wrap(HISTORY.toByteArray()));

    assertThat(HistoryMessages.toMessage(history)).isEqualTo(HISTORY);
  }
}
