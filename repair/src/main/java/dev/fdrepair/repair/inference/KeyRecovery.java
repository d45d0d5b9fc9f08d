package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.ValueTally;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that one row may really have, by a reverse lookup: the keys of the rows that have
 * the same dependents. A reverse lookup scans the table, so a row requests few of them.
 */
final class KeyRecovery {
  private static final int MAX_MATCHED_DEPENDENTS = 4;

  /** The share of the matching rows that a key needs unless the row's key is a typo of it. */
  private static final double MIN_MATCH_SHARE = 0.6;

  private static final double MAX_MISSING_ENTROPY = 4;

  private final RowEvidence evidence;
  private final Int2ObjectMap<Group> lookupsByDeterminant = new Int2ObjectArrayMap<>();

  KeyRecovery(RowEvidence evidence) {
    this.evidence = evidence;
  }

  /** Returns the reverse lookup of {@code determinant}, or null if a matched cell is NULL. */
  @Nullable Group requestLookup(Determinant determinant) {
    InferenceModel model = evidence.getModel();
    List<Integer> matchedColumns =
        Arrays.stream(model.rules().getDependents(determinant.index()))
            .boxed()
            .filter(column -> !evidence.isNullable(column))
            .sorted(
                Comparator.comparingDouble(
                    column -> -model.errors().getValueModel(column).getEntropy()))
            .limit(MAX_MATCHED_DEPENDENTS)
            .toList();
    List<Value> values = model.table().getKey(evidence::getValue, matchedColumns, List.of());
    if (values == null || !isSelective(matchedColumns, determinant)) {
      return null;
    }
    Grouping forward = determinant.grouping();
    var reverse =
        new Grouping(matchedColumns, forward.getConditions(), forward.getKeyColumns(), List.of());
    Group lookup = evidence.getOtherGroup(determinant.index(), new GroupKey(reverse, values));
    lookupsByDeterminant.put(determinant.index(), lookup);
    return lookup;
  }

  /** Returns the plausible other values of the key cell {@code column} of {@code group}. */
  List<Value> getCandidates(Group group, int column) {
    Group lookup = lookupsByDeterminant.get(group.getDeterminant().index());
    if (lookup == null || !lookup.isKnown()) {
      return List.of();
    }
    Value ownKey = evidence.getValue(column);
    long otherRowCount =
        lookup.getSummary().rowCount() - Math.max(1, lookup.getWeight(column, ownKey));
    List<Value> candidates = new ArrayList<>();
    for (ValueTally tally : lookup.getSummary().getColumn(column).topValues()) {
      boolean isTypo =
          Double.isFinite(
              evidence.getModel().errors().getCorruptionCost(column, ownKey, tally.value()));
      if (!tally.value().equals(ownKey)
          && (isTypo || tally.rowCount() >= MIN_MATCH_SHARE * otherRowCount)) {
        candidates.add(tally.value());
      }
    }
    return candidates;
  }

  /** Whether the matched columns hold enough information to identify a key or a few keys. */
  private boolean isSelective(List<Integer> matchedColumns, Determinant determinant) {
    return !matchedColumns.isEmpty()
        && sumEntropies(matchedColumns)
            >= sumEntropies(determinant.grouping().getKeyColumns()) - MAX_MISSING_ENTROPY;
  }

  private double sumEntropies(List<Integer> columns) {
    double sum = 0;
    for (int column : columns) {
      sum += evidence.getModel().errors().getValueModel(column).getEntropy();
    }
    return sum;
  }
}
