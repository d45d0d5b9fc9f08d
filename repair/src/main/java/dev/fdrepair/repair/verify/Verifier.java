package dev.fdrepair.repair.verify;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts every rule's violating groups. Each batch sends one record per group to the key's hash
 * owner, so a group of any size is a few records. The keys of a determinant are processed in as
 * many hash ranges as the memory budget requires. Every worker calls it, from one task.
 */
public final class Verifier {
  /** A range's bytes are on the heap in the write buffers, the messages and the received chunks. */
  private static final int COPIES_PER_RANGE = 6;

  private static final long MAX_RANGE_BYTES = 128L << 20;

  private final WorkerContext context;
  private final Exchange exchange;

  /** For each rule, the violating groups that this worker owns and then their rows. */
  private final AtomicLongArray counts;

  private Verifier(WorkerContext context) {
    this.context = context;
    exchange = context.exchange();
    counts = new AtomicLongArray(2 * context.rules().rules().size());
  }

  /** Returns one entry per rule, in rule order, equal on all workers. */
  public static List<RuleViolations> verifyTable(WorkerContext context) {
    context.phaseListener().accept("verify");
    return new Verifier(context).verifyRules();
  }

  private List<RuleViolations> verifyRules() {
    List<GroupScanner> scanners = GroupScanner.createScanners(context.rules());
    long[] maxByteCounts =
        exchange.reduceLongs(scanners.stream().mapToLong(this::estimateBytes).toArray(), Math::max);
    long budget = exchange.reduceLongs(new long[] {context.memoryBudgetBytes()}, Math::min)[0];
    long rangeBytes = Math.clamp(budget / COPIES_PER_RANGE, 1, MAX_RANGE_BYTES);
    for (int i = 0; i < scanners.size(); i++) {
      int rangeCount = Math.toIntExact(Math.ceilDiv(maxByteCounts[i], rangeBytes));
      for (int range = 0; range < rangeCount; range++) {
        verifyRange(scanners.get(i), new KeyRange(range, rangeCount, exchange.getWorkerCount()));
      }
    }
    long[] totals =
        exchange.sumLongs(IntStream.range(0, counts.length()).mapToLong(counts::get).toArray());
    return context.rules().rules().stream()
        .map(rule ->
            new RuleViolations(
                rule.index(), totals[2 * rule.index()], totals[2 * rule.index() + 1]))
        .toList();
  }

  private long estimateBytes(GroupScanner scanner) {
    return context.batches().stream().mapToLong(scanner::estimateBytes).sum();
  }

  private void verifyRange(GroupScanner scanner, KeyRange range) {
    List<List<byte[]>> chunksByPartition = exchangeChunks(scanner, range);
    context
        .scheduler()
        .runInParallel(
            KeyRange.PARTITION_COUNT,
            partition -> {
              var comparison = new GroupComparison();
              chunksByPartition.get(partition).forEach(comparison::addRecords);
              for (RuleViolations violations : comparison.countViolations(scanner.getRules())) {
                counts.addAndGet(2 * violations.ruleIndex(), violations.groupCount());
                counts.addAndGet(2 * violations.ruleIndex() + 1, violations.rowCount());
              }
            });
  }

  private List<List<byte[]>> exchangeChunks(GroupScanner scanner, KeyRange range) {
    var outbox = new Outbox(exchange);
    context
        .scheduler()
        .runInParallel(
            context.batches().size(),
            batchIndex -> {
              MessageWriter[] chunks =
                  scanner.encodeGroups(context.batches().get(batchIndex), range);
              synchronized (outbox) {
                appendChunks(chunks, outbox);
              }
            });
    List<List<byte[]>> chunksByPartition =
        Stream.<List<byte[]>>generate(ArrayList::new).limit(KeyRange.PARTITION_COUNT).toList();
    outbox.exchangeRecords(
        (reader, _) -> chunksByPartition.get(reader.readInt()).add(reader.readByteString()));
    return chunksByPartition;
  }

  private static void appendChunks(MessageWriter[] chunks, Outbox outbox) {
    for (int i = 0; i < chunks.length; i++) {
      if (chunks[i].getSize() > 0) {
        MessageWriter writer = outbox.getWriter(i / KeyRange.PARTITION_COUNT);
        writer.writeVarint(i % KeyRange.PARTITION_COUNT);
        writer.writeByteString(chunks[i].toByteArray());
      }
    }
  }
}
