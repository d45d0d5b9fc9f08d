package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.count.Violations;
import java.util.Optional;

/**
 * A sequence of iterations of one kind. Each phase has a measure that never grows, and ends once
 * that stops falling. The pass task owns an instance, and every method is collective.
 */
sealed interface IterationPhase permits VotingPhase, FallbackPhase {
  /** An iteration may only request the majorities that the next one reads. */
  int MAX_STALLED_ITERATION_COUNT = 2;

  /** Selects the rows of the next iteration. */
  Violations findViolations();

  /** Returns what this worker's part of the previous iteration has achieved. Not collective. */
  IterationProgress getProgress();

  /** Returns the phase of the next iteration, or nothing if every exact rule holds. */
  Optional<IterationPhase> runIteration(
      VotingIteration iteration, VotingIteration.Status status, Violations violations);
}
