package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether the other entities with one value of an entity have a second one of its values too.
 * Spouses who share an email also share a phone or a surname, but the owner of a value that was
 * entered on a wrong row shares nothing else with that row.
 *
 * @param lookups one for each second value, whose summary has the keys of the rows with both values
 * @param minRowCount the rows of other entities that must have one of the second values
 * @param rejection runs if no entity is related
 */
record RelatedEntities(
    int keyColumn, Value key, List<Group> lookups, long minRowCount, Runnable rejection) {
  /** A value with less information, such as a state, is in over 5% of the rows. */
  static final double MIN_SHARED_INFORMATION = 3;

  /**
   * Prepares the test of the value in {@code column} of the entity with {@code key}.
   *
   * @param cells the entity's values of the dependents of {@code determinant}, by column
   * @param minInformation the least frequency cost of a second value
   */
  static RelatedEntities createTest(
      RuleIndex rules,
      ErrorModel errors,
      int determinant,
      Value key,
      int column,
      IntFunction<@Nullable Value> cells,
      double minInformation,
      Runnable rejection) {
    Value value = Objects.requireNonNull(cells.apply(column));
    int keyColumn = rules.getKeyColumns(determinant)[0];
    List<Group> lookups = new ArrayList<>();
    for (int other : rules.getDependents(determinant)) {
      Value cell = other == column ? null : cells.apply(other);
      if (cell != null
          && NullMarkers.isRealValue(rules.getTable(), other, cell)
          && errors.getValueModel(other).getFrequencyCost(cell) >= minInformation) {
        Grouping grouping =
            Grouping.createReverse(
                List.of(column, other),
                rules.getDeterminant(determinant).grouping().getConditions(),
                keyColumn);
        lookups.add(new Group(RuleIndex.NONE, new GroupKey(grouping, List.of(value, cell)), null));
      }
    }
    return new RelatedEntities(keyColumn, key, lookups, 1, rejection);
  }

  RelatedEntities withMinRowCount(long rowCount) {
    return new RelatedEntities(keyColumn, key, lookups, rowCount, rejection);
  }

  /** Takes the known lookups. An entity without a second value is not rejected. */
  void rejectIfUnrelated() {
    if (!lookups.isEmpty()
        && Iterables.all(
            lookups,
            lookup -> lookup.getRowCount() - lookup.countRows(keyColumn, key) < minRowCount)) {
      rejection.run();
    }
  }
}
