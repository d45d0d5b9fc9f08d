package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The choice of one repair for one conflict. Its rewrites may lie on many shards. Each carries an
 * instance with the same id and its own row's estimates; the decision as a whole has their least
 * confidence and the sum of their expected damage. No field depends on placement, seeds or node
 * count.
 *
 * @param id unique within its pass
 * @param ruleIndex the rule of the conflict's principal group
 * @param key that group's determinant cells
 * @param chosen the values that the decision gives its cells, one per column
 * @param secondBest the values of the next cheapest repair; empty if there was no other
 * @param confidence the probability that the decision is right, or NaN if it is unknown
 * @param expectedDamage {@code 1 - confidence} times the harm of this one rewrite if it is wrong,
 *     where an ordinary cell counts 1
 * @param isTie whether the two cheapest repairs cost the same
 * @param isConfirmed whether independent rows, or a reference table, confirm the chosen values
 */
public record Decision(
    long id,
    int ruleIndex,
    List<Value> key,
    List<ColumnValue> chosen,
    List<ColumnValue> secondBest,
    float confidence,
    float expectedDamage,
    boolean isTie,
    boolean isConfirmed) {
  /** A value, or NULL, for one column. */
  public record ColumnValue(int column, @Nullable Value value) {}

  /** Returns a decision with only the fields that the rewrite log has for each rewrite. */
  public static Decision fromId(long id, float confidence) {
    return new Decision(id, 0, List.of(), List.of(), List.of(), confidence, 0, false, false);
  }

  /** Returns a decision of unknown confidence for the cells of one class. */
  public static Decision fromClass(long classId, int ruleIndex, int column, @Nullable Value value) {
    return new Decision(
        classId,
        ruleIndex,
        List.of(),
        List.of(new ColumnValue(column, value)),
        List.of(),
        Float.NaN,
        0,
        false,
        false);
  }
}
