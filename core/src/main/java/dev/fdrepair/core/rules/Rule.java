package dev.fdrepair.core.rules;

import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One functional dependency with a single dependent column. Columns are schema indexes.
 *
 * @param index this rule's position in {@link RuleSet#rules()}
 * @param determinant the distinct left-hand columns in ascending order; never empty
 * @param conditions at most one per column; the rule applies only to rows that match them all
 * @param isApproximate whether it is declared with {@code ~>}, so that a pass may leave violations
 * @param referenceTable the table that its {@code from} clause names
 * @param text the rule in rules-file syntax, for logs and messages. A long determinant or clause is
 *     abbreviated, because every dependent repeats it
 */
public record Rule(
    int index,
    List<Integer> determinant,
    int dependent,
    List<ColumnPredicate> conditions,
    boolean isApproximate,
    @Nullable String referenceTable,
    String text) {
  /** The least confidence with which a pass rewrites a cell under an approximate rule. */
  public static final double MIN_APPROXIMATE_CONFIDENCE = 0.9;

  public Rule {
    determinant = List.copyOf(determinant);
    conditions = List.copyOf(conditions);
  }

  /** Creates an exact rule without a reference table. */
  public Rule(
      int index,
      List<Integer> determinant,
      int dependent,
      List<ColumnPredicate> conditions,
      String text) {
    this(index, determinant, dependent, conditions, false, null, text);
  }

  /** Returns the determinant, {@code where} and dependent columns, distinct and ascending. */
  public List<Integer> listColumns() {
    var columns = new TreeSet<>(determinant);
    conditions.forEach(condition -> columns.add(condition.column()));
    columns.add(dependent);
    return List.copyOf(columns);
  }

  /** Returns the words with which a message about this rule begins. */
  public String toMessageSubject() {
    return "rule \"" + text + "\"";
  }
}
