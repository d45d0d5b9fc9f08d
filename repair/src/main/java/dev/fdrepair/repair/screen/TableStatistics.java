package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.OptionalLong;

/**
 * What all workers know about the whole snapshot.
 *
 * @param rowCount the live rows of all workers
 * @param maxWorkerRowCount the most live rows of one worker
 * @param rowHashSeed the seed of the stored row hashes, if any batch has them
 */
record TableStatistics(long rowCount, long maxWorkerRowCount, OptionalLong rowHashSeed) {
  /** A collective call of one reduction. */
  static TableStatistics shareStatistics(Worker worker) {
    Snapshot snapshot = worker.table().getSnapshot();
    var local =
        new TableStatistics(
            snapshot.getLiveRowCount(), snapshot.getLiveRowCount(), findRowHashSeed(snapshot));
    return decodeStatistics(
        worker
            .exchange()
            .reduceAll(
                local.encodeStatistics(),
                (left, right) ->
                    decodeStatistics(left)
                        .mergeStatistics(decodeStatistics(right))
                        .encodeStatistics()));
  }

  private static OptionalLong findRowHashSeed(Snapshot snapshot) {
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowHashes rowHashes = snapshot.getBatch(batchIndex).getRowHashes();
      if (rowHashes != null) {
        return OptionalLong.of(rowHashes.getSeed());
      }
    }
    return OptionalLong.empty();
  }

  private TableStatistics mergeStatistics(TableStatistics other) {
    return new TableStatistics(
        rowCount + other.rowCount,
        Math.max(maxWorkerRowCount, other.maxWorkerRowCount),
        rowHashSeed.isPresent() ? rowHashSeed : other.rowHashSeed);
  }

  private byte[] encodeStatistics() {
    var writer = new MessageWriter();
    writer.writeVarint(rowCount);
    writer.writeVarint(maxWorkerRowCount);
    rowHashSeed.ifPresent(writer::writeFixedLong);
    return writer.toByteArray();
  }

  private static TableStatistics decodeStatistics(byte[] bytes) {
    var reader = new MessageReader(bytes);
    return new TableStatistics(
        reader.readVarint(),
        reader.readVarint(),
        reader.hasRemaining() ? OptionalLong.of(reader.readFixedLong()) : OptionalLong.empty());
  }
}
