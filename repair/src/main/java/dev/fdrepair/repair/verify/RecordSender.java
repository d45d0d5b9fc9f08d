package dev.fdrepair.repair.verify;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a worker's records on several threads and sends them, a round at a time. One task owns an
 * instance.
 */
final class RecordSender {
  private final Scheduler scheduler;
  private final Exchange exchange;
  private final int workerCount;
  private final long roundBytes;
  private final List<Encoder> encoders;
  private final Queue<RecordSource> pendingSources = new ConcurrentLinkedQueue<>();
  private final AtomicLong encodedBytes = new AtomicLong();
  private byte @Nullable [][] nextMessages;

  RecordSender(Scheduler scheduler, Exchange exchange, long roundBytes, int threadCount) {
    this.scheduler = scheduler;
    this.exchange = exchange;
    this.workerCount = exchange.getWorkerCount();
    this.roundBytes = roundBytes;
    encoders = Stream.generate(Encoder::new).limit(threadCount).toList();
  }

  /** Discards the unsent records, and starts to read {@code sources}. */
  void setSources(List<RecordSource> sources) {
    encoders.forEach(encoder -> encoder.cursor = null);
    nextMessages = null;
    pendingSources.clear();
    pendingSources.addAll(sources);
  }

  /**
   * Runs one round and returns the received messages. Meanwhile, it encodes the next round's
   * records in {@code range}. Collective.
   */
  byte[][] exchangeRound(PartitionRange range) {
    byte[][] outgoing = nextMessages == null ? encodeRound(range) : nextMessages;
    if (!hasMoreRecords()) {
      nextMessages = null;
      return exchange.exchangeAll(outgoing);
    }
    CompletableFuture<byte[][]> encoding =
        scheduler.startBackgroundTask("verify-encode", () -> encodeRound(range));
    try {
      return exchange.exchangeAll(outgoing);
    } finally {
      nextMessages = scheduler.await(encoding);
    }
  }

  private boolean hasMoreRecords() {
    return !pendingSources.isEmpty()
        || encoders.stream().anyMatch(encoder -> encoder.cursor != null);
  }

  private byte[][] encodeRound(PartitionRange range) {
    encodedBytes.set(0);
    scheduler.runInParallel(encoders.size(), i -> encoders.get(i).fillBuffer(range));
    var status = new RoundMessage.Status(hasMoreRecords(), range.end());
    List<RecordBuffer> buffers = encoders.stream().map(encoder -> encoder.buffer).toList();
    var messages = new byte[workerCount][];
    scheduler.runInParallel(
        workerCount,
        owner -> messages[owner] = RoundMessage.allocateMessage(owner, status, buffers));
    scheduler.runInParallel(buffers.size(), i -> buffers.get(i).copyRecords(messages));
    return messages;
  }

  /** The state of one thread, which continues its source in the next round. */
  private final class Encoder {
    private final BatchGroups workspace = new BatchGroups();
    private final RecordBuffer buffer = new RecordBuffer(workerCount);
    private RecordSource.@Nullable Cursor cursor;

    /** A thread may take twice its share of the round while another one groups a batch. */
    void fillBuffer(PartitionRange range) {
      buffer.startRound(range);
      long maxBufferBytes = 2 * roundBytes / encoders.size();
      while (encodedBytes.get() <= roundBytes && buffer.getSize() <= maxBufferBytes) {
        if (cursor == null) {
          RecordSource source = pendingSources.poll();
          if (source == null) {
            return;
          }
          cursor = source.openCursor(workspace);
        }
        int previousSize = buffer.getSize();
        cursor = cursor.writeBlock(buffer) ? cursor : null;
        encodedBytes.addAndGet((long) buffer.getSize() - previousSize);
      }
    }
  }
}
