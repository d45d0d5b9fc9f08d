package dev.fdrepair.repair.inference;

import dev.fdrepair.core.rules.Condition;
import java.util.List;

/**
 * The outcome of the inference stage, equal on all workers.
 *
 * @param placeholders the keys that were set to NULL as placeholders
 * @param isComplete whether the stage examined every violation. It leaves those of unreliable
 *     rules, and those that a {@code prefer} directive decides, to the vote.
 */
public record InferenceResult(List<Condition> placeholders, boolean isComplete) {
  /** The result of a pass without this stage. */
  public static final InferenceResult SKIPPED = new InferenceResult(List.of(), false);
}
