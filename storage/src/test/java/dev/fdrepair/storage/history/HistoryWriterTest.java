package dev.fdrepair.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.delta.DeltaBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.proto.StoredCellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRewriteDigest;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.SplittableRandom;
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
  void historyWithInlineValuesIsRead() {
    byte[] bytes =
        HexFormat.of()
            .parseHex("005f010106ccc0010000010b000002505f01190b4330383632383939393435eed802");

    StoredCellHistory cell =
        HistoryMessages.toMessage(HistoryRecord.parseHistory(Value.wrap(bytes))).getCells(0);

    assertThat(cell.getColumn()).isEqualTo(11);
    assertThat(cell.getChanges(0).getOldValue().toStringUtf8()).isEqualTo("C0862899945");
  }

  @Test
  void deltaStoresLittleMoreThanTheReplacedValuesOfLoads() {
    int rowCount = 20_000;
    var random = new SplittableRandom(1);
    var builder = new DeltaBuilder();
    for (int row = 0; row < rowCount; row++) {
      var history = new HistoryRecord(CellOrigin.LOAD, new WriteStamp(5, 1_000));
      long load = random.nextInt(1, 200);
      Value oldValue = Value.of(Long.toString(random.nextLong(1_000_000_000L, 2_000_000_000L)));
      history.recordChange(
          2,
          oldValue,
          new CellChange(CellOrigin.LOAD, load * 7_654_321, oldValue, null),
          load * 98_765);
      history.recordWrite(BitSet.valueOf(new long[] {Hashes.mixBits(load % 30)}), load * 98_765);
      builder.addCell(SegmentDelta.HISTORY_COLUMN, row, history.packHistory());
    }

    assertThat(builder.encodeDelta(Compression.SYMBOL_TABLE).section().byteSize())
        .isLessThan(9L * rowCount);
  }

  @Test
  void serializedMessageOfAnEarlierReleaseIsRead() {
    HistoryRecord history = HistoryRecord.parseHistory(Value.wrap(HISTORY.toByteArray()));

    assertThat(HistoryMessages.toMessage(history)).isEqualTo(HISTORY);
  }
}
