package dev.fdrepair.sql.engine;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Answers the engine's requests for one opened input. Not thread-safe. */
final class InputSender {
  private static final int MAX_RESPONSE_BYTES = 64 << 10;

  /** A query with a LIMIT thus reads at most a quarter more than it needs. */
  private static final int SENT_BATCHES_PER_EXTRA_BATCH = 4;

  private final BatchReader reader;
  private long sentBatchCount;

  /** The failure of a batch that the engine has not asked for yet, and may never need. */
  private @Nullable RuntimeException deferredFailure;

  InputSender(BatchReader reader) {
    this.reader = reader;
  }

  /** Sends several short batches at once, because each response costs two changes of process. */
  void sendBatches(EngineChannel engine) throws IOException {
    if (deferredFailure != null) {
      throw deferredFailure;
    }
    long firstBatch = sentBatchCount;
    long lastBatch = firstBatch + firstBatch / SENT_BATCHES_PER_EXTRA_BATCH;
    long byteCount = 0;
    try {
      while (sentBatchCount <= lastBatch
          && byteCount < MAX_RESPONSE_BYTES
          && reader.batches().hasNext()) {
        BatchReader.Batch batch = reader.batches().next();
        engine.writeMessage(EngineMessage.BATCH);
        engine.writeBatch(batch);
        sentBatchCount++;
        byteCount += (long) batch.rowCount() * (1 + batch.columns().size());
        byteCount += batch.countCellBytes();
      }
    } catch (RuntimeException failure) {
      if (sentBatchCount == firstBatch
          || SqlException.from(failure).getState() == SqlState.QUERY_CANCELED) {
        throw failure;
      }
      deferredFailure = failure;
    }
    if (sentBatchCount == firstBatch) {
      close();
    }
    engine.writeMessage(EngineMessage.END);
  }

  void close() {
    reader.close();
  }
}
