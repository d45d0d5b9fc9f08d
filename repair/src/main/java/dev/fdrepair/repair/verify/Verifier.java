package dev.fdrepair.repair.verify;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayList;
import java.util.Collections;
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
  /** A range is on the heap as chunks, as sent and as received messages, and in work buffers. */
  private static final int COPIES_PER_RANGE = 4;

  private static final long MAX_RANGE_BYTES = 256L << 20;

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
      verifyDeterminant(scanners.get(i), rangeCount);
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

  private void verifyDeterminant(GroupScanner scanner, int rangeCount) {
    var encoders = new RecordEncoder[context.batches().size()];
    context
        .scheduler()
        .runInParallel(
            encoders.length, i -> encoders[i] = scanner.scanBatch(context.batches().get(i)));
    for (int index = 0; index < rangeCount; index++) {
      var range = new KeyRange(index, rangeCount, exchange.getWorkerCount());
      compareRecords(scanner, exchange.exchangeAll(encodeMessages(encoders, range)));
    }
  }

  private void compareRecords(GroupScanner scanner, byte[][] messages) {
    context
        .scheduler()
        .runInParallel(
            KeyRange.PARTITION_COUNT,
            partition -> {
              var comparison =
                  new GroupComparison(
                      Stream.of(messages)
                          .map(message -> Chunk.findPartition(message, partition))
                          .toList());
              for (RuleViolations violations : comparison.countViolations(scanner.getRules())) {
                counts.addAndGet(2 * violations.ruleIndex(), violations.groupCount());
                counts.addAndGet(2 * violations.ruleIndex() + 1, violations.rowCount());
              }
            });
  }

  private byte[][] encodeMessages(RecordEncoder[] encoders, KeyRange range) {
    List<List<Chunk>> chunksByBatch =
        new ArrayList<>(Collections.nCopies(encoders.length, List.of()));
    context
        .scheduler()
        .runInParallel(encoders.length, i -> chunksByBatch.set(i, encoders[i].encodeRange(range)));
    var messages = new byte[exchange.getWorkerCount()][];
    context
        .scheduler()
        .runInParallel(
            messages.length, owner -> messages[owner] = Chunk.encodeMessage(chunksByBatch, owner));
    return messages;
  }
}
