package dev.fdrepair.repair.screen;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** What every part of one worker's count needs. */
public record Worker(
    WorkingTable table,
    Exchange exchange,
    Scheduler scheduler,
    ScratchSpace scratchSpace,
    KeySpace keySpace) {
  /** Creates the worker of a pass whose hash functions have the given {@code seed}. */
  public static Worker create(
      WorkingTable table,
      Exchange exchange,
      Scheduler scheduler,
      ScratchSpace scratchSpace,
      long seed) {
    var keySpace =
        new KeySpace(seed, exchange.getWorkerCount(), table.getSchema().getColumnCount());
    return new Worker(table, exchange, scheduler, scratchSpace, keySpace);
  }

  public int getIndex() {
    return exchange.getWorkerIndex();
  }

  public int getWorkerCount() {
    return exchange.getWorkerCount();
  }

  /** Applies {@code action} to every element, on all of this worker's cores. */
  public <T> void runInParallel(List<T> elements, Consumer<T> action) {
    scheduler.runInParallel(elements.size(), index -> action.accept(elements.get(index)));
  }

  /** Returns the results of {@code function} in order, computed on all of this worker's cores. */
  public <T, R> List<R> mapInParallel(List<T> elements, Function<T, R> function) {
    return scheduler.mapInParallel(elements, function);
  }
}
