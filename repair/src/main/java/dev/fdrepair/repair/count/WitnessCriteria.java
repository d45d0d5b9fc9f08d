package dev.fdrepair.repair.count;

import dev.fdrepair.core.table.RowHistory;
import java.util.List;

/** What {@link GroupCounter#findUnwitnessedGroups} tests. Any thread may call its methods. */
public interface WitnessCriteria {
  /** Returns those of the top values of a violated column that need a witness. */
  List<ValueAggregate> listTestedValues(ColumnSummary counts);

  /** Whether the row with {@code history} is a witness of its values under {@code determinant}. */
  boolean isWitness(Determinant determinant, RowHistory history);
}
