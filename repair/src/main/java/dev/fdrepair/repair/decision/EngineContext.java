package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the phases of the engine share on one worker.
 *
 * @param clusterVersion the version whose rounds the workers run
 * @param memory the account of everything that the engine releases when it returns
 * @param slabs holds the encoded messages of an iteration, on the heap or in the scratch space
 * @param memoryBudgetBytes the heap that the objects of one batch of rows may occupy
 */
record EngineContext(
    RuleIndex rules,
    InferenceParameters parameters,
    ClusterVersion clusterVersion,
    RewriteStates rewrites,
    GroupCounter counter,
    Exchange exchange,
    Scheduler scheduler,
    MemoryAccount memory,
    SlabPool slabs,
    long memoryBudgetBytes,
    PhaseTimer timer) {
  private static final int ELEMENTS_PER_TASK = 128;

  /**
   * The lookups of a suspect key, of the groups that a row's history predicts, and of a lost key.
   */
  private static final int EXTRA_LOOKUP_BATCH_COUNT = 3;

  /** A search follows a chain of rules by one rule per batch of lookups. */
  int getMaxLookupBatchCount() {
    return rules.getMaxChainLength() + EXTRA_LOOKUP_BATCH_COUNT;
  }

  /** Returns the determinant of a group of the rules. */
  Determinant findDeterminant(GroupKey key) {
    return Iterables.find(
        counter.getDeterminants(), determinant -> determinant.grouping().equals(key.grouping()));
  }

  WorkingTable getTable() {
    return rules.getTable();
  }

  /**
   * Returns the heap for the next batch. It varies with the load, so no result may depend on it.
   */
  long getBatchBytes() {
    return Math.max(
        1, Math.min(memoryBudgetBytes, SlabPool.computeFreeBytes(exchange.getResources()) / 2));
  }

  /** Calls {@code action} for each index below {@code count}, on all cores. */
  void runInParallel(int count, IntConsumer action) {
    runInParallel(count, ELEMENTS_PER_TASK, action);
  }

  /** Like {@link #runInParallel(int, IntConsumer)}, for an {@code action} that takes longer. */
  void runInParallel(int count, int elementsPerTask, IntConsumer action) {
    scheduler.runInParallel(
        Math.ceilDiv(count, elementsPerTask),
        task -> {
          int end = Math.min(count, (task + 1) * elementsPerTask);
          for (int index = task * elementsPerTask; index < end; index++) {
            action.accept(index);
          }
        });
  }

  /** Returns the result of {@code function} for each index below {@code count}, using all cores. */
  <T extends @Nullable Object> List<T> mapInParallel(int count, IntFunction<T> function) {
    List<T> results = new ArrayList<>(Collections.nCopies(count, null));
    runInParallel(count, index -> results.set(index, function.apply(index)));
    return results;
  }
}
