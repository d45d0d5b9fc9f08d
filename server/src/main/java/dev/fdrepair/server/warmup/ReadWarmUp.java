package dev.fdrepair.server.warmup;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.segment.Segment;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Reads some rows of local replicas before the node leads them. The first requests would otherwise
 * queue behind the interpreter, and behind the decoding of every column's header.
 */
public final class ReadWarmUp {
  /** Fewer than make a table count as one that is read by key. */
  private static final int ROWS_PER_STORE = 400;

  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  private ReadWarmUp() {}

  /** Blocks for at most about {@link #TIMEOUT}. Only tables with a large segment are read. */
  public static void readRows(
      Environment environment, List<TableStore> stores, BooleanSupplier isCancelled) {
    long deadlineNanos = environment.scheduler().getNanoTime() + TIMEOUT.toNanos();
    for (int round = 0; round < ROWS_PER_STORE; round++) {
      for (TableStore store : stores) {
        if (environment.scheduler().getNanoTime() - deadlineNanos > 0
            || isCancelled.getAsBoolean()) {
          return;
        }
        var _ = store.readRows(() -> readRow(store, environment.random()));
      }
    }
  }

  private static boolean readRow(TableStore store, RandomGenerator random) {
    List<BaseSegment> segments = store.listLargeSegments();
    if (segments.isEmpty()) {
      return false;
    }
    Segment segment = segments.get(random.nextInt(segments.size())).getSegment();
    List<Integer> columns =
        IntStream.range(0, store.getFiles().getSchema().getColumnCount()).boxed().toList();
    return store.getRow(segment.getKey(random.nextInt(segment.getRowCount())).values(), columns)
        != null;
  }
}
