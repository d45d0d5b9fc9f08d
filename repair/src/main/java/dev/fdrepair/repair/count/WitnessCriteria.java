package dev.fdrepair.repair.count;

import dev.fdrepair.core.table.RowHistory;
import java.util.List;

/** What {@link GroupCounter#findUnwitnessedGroups} tests. Any thread may call its methods. */
public interface WitnessCriteria {
  /** Returns those of the top values of a violated column that need a witness. */
  List<ValueAggregate> listTestedValues(ColumnSummary counts);

  /**
   * Whether no value needs a witness in an unweighted group of {@code rowCount} rows, of which
   * {@code equalRowCount} agree in all dependents. That saves summarizing a large group.
   */
  boolean skipsGroup(long rowCount, long equalRowCount);

  /** Whether the row with {@code history} is a witness of its values under {@code determinant}. */
  boolean isWitness(Determinant determinant, RowHistory history);
}
