package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.collective.ReductionBatch;
import java.util.function.Supplier;

/**
 * What one iteration has achieved.
 *
 * @param isActive whether it has changed, requested or deferred anything
 * @param reducesMeasure whether it has reduced the measure that bounds the iterations of its kind
 */
record IterationProgress(boolean isActive, boolean reducesMeasure) {
  /** Lets a phase run its first iteration. */
  static final IterationProgress INITIAL = new IterationProgress(true, true);

  /** Adds the progress of all workers to {@code reduction}. */
  Supplier<IterationProgress> shareProgress(ReductionBatch reduction) {
    Supplier<Boolean> isAnyActive = reduction.addDisjunction(isActive);
    Supplier<Boolean> isAnyReduced = reduction.addDisjunction(reducesMeasure);
    return () -> new IterationProgress(isAnyActive.get(), isAnyReduced.get());
  }
}
