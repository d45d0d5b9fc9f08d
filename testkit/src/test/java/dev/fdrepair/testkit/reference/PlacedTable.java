package dev.fdrepair.testkit.reference;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.exchange.WeightedExchange;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** A table's rows, spread at random over workers and batches, with deleted rows between them. */
record PlacedTable(
    RandomTable table, List<List<RowBatch>> batchesByWorker, long memoryBudgetBytes) {

  static PlacedTable placeRows(RandomTable table, SplittableRandom random) {
    int workerCount = random.nextInt(1, 8);
    int batchesPerWorker = random.nextInt(1, 4);
    int[] batchIndexes =
        random.ints(table.rows().size(), 0, workerCount * batchesPerWorker).toArray();
    List<RowBatch> batches = new ArrayList<>();
    for (int batch = 0; batch < workerCount * batchesPerWorker; batch++) {
      List<Value[]> rows = new ArrayList<>();
      var deletedRows = new BitSet();
      for (int row = 0; row < batchIndexes.length; row++) {
        if (batchIndexes[row] == batch || random.nextInt(50) == 0) {
          deletedRows.set(rows.size(), batchIndexes[row] != batch);
          rows.add(table.rows().get(row));
        }
      }
      batches.add(table.createBatch(rows).withDeletedRows(deletedRows));
    }
    return new PlacedTable(
        table, Lists.partition(batches, batchesPerWorker), 1L << random.nextInt(15, 25));
  }

  /** Returns each worker's result. */
  <T> List<T> runJob(Scheduler scheduler, Function<WorkerContext, T> job) {
    return runJob(scheduler, UnaryOperator.identity(), job);
  }

  /** Returns each worker's result, with its exchange wrapped by {@code decorator}. */
  <T> List<T> runJob(
      Scheduler scheduler, UnaryOperator<Exchange> decorator, Function<WorkerContext, T> job) {
    RuleSet rules = table.parseRules();
    double[] weights =
        new SplittableRandom(memoryBudgetBytes).doubles(batchesByWorker.size(), 0.01, 1).toArray();
    return new InMemoryCluster(scheduler, batchesByWorker.size())
        .runJob(exchange ->
            job.apply(
                new WorkerContext(
                    table.schema(),
                    rules,
                    batchesByWorker.get(exchange.getWorkerIndex()),
                    new WeightedExchange(decorator.apply(exchange), weights),
                    scheduler,
                    memoryBudgetBytes,
                    ScratchSpace.HEAP,
                    _ -> {})));
  }
}
