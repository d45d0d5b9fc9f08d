package dev.fdrepair.storage.review;

import dev.fdrepair.storage.patch.CellRewrite;
import java.util.Collection;
import java.util.Set;

/**
 * Selects the decisions that have one of {@code ids}, or a confidence of at most {@code
 * maxConfidence} unless that is NaN.
 */
public record DecisionSelector(Set<Long> ids, float maxConfidence) {
  public static DecisionSelector ofIds(Collection<Long> ids) {
    return new DecisionSelector(Set.copyOf(ids), Float.NaN);
  }

  /** The {@code confidence} of an entry that only sets a mark is NaN. */
  public boolean containsDecision(long id, float confidence) {
    return confidence <= maxConfidence || ids.contains(id);
  }

  boolean containsRewrite(CellRewrite rewrite) {
    return containsDecision(rewrite.decisionId(), rewrite.confidence());
  }
}
