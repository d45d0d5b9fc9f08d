package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.ValueTally;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that one row may really have, by a reverse lookup: the keys of the rows that have
 * the same dependents. A reverse lookup scans the table, so a row requests few of them.
 */
final class KeyRecovery {
  private static final int MAX_MATCHED_DEPENDENTS = 3;

  /** The share of the matching rows that a key needs unless the row's key is a typo of it. */
  private static final double MIN_MATCH_SHARE = 0.6;

  /** The matched columns may have this much less entropy than the key. */
  private static final double MAX_MISSING_ENTROPY = 2;

  /** So many contradicting dependents make a key suspect even where blocks are frequent. */
  private static final int CONCLUSIVE_CONFLICT_COUNT = 3;

  private static final int MAX_ENUMERATED_VALUES = 4;

  private final RowEvidence evidence;
  private final Map<Conflict, Group> pendingLookups = new LinkedHashMap<>();

  KeyRecovery(RowEvidence evidence) {
    this.evidence = evidence;
  }

  /**
   * Whether another key is worth considering instead of adopting the values of {@code conflicts}.
   */
  boolean mayExplain(List<Conflict> conflicts) {
    return conflicts.size() >= CONCLUSIVE_CONFLICT_COUNT
        || !evidence.getModel().blocks().areFrequent(conflicts.getFirst().getDeterminant());
  }

  /** Returns a move for every other value of a part of a composite key that has very few. */
  List<Move> enumerateKeys(List<Conflict> conflicts, int column) {
    Conflict conflict = conflicts.getFirst();
    if (conflicts.size() == 1
        || conflict.group().getKeyColumns().size() == 1
        || !mayExplain(conflicts)) {
      return List.of();
    }
    Set<Value> values = evidence.getModel().errors().getValueModel(column).getSampledValues();
    return values.size() > MAX_ENUMERATED_VALUES
        ? List.of()
        : values.stream()
            .filter(value -> !value.equals(evidence.getValue(column)))
            .sorted()
            .<Move>map(value -> new Move.RecoverKey(conflict, column, value))
            .toList();
  }

  /** Returns the reverse lookup for the group of {@code conflict}, or null if it has none. */
  @Nullable Group requestLookup(Conflict conflict) {
    Determinant determinant = conflict.group().getDeterminant();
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
    pendingLookups.put(conflict, lookup);
    return lookup;
  }

  /** Returns the moves that the lookups which have been answered since the last call suggest. */
  List<Move> drainMoves() {
    List<Move> moves = new ArrayList<>();
    pendingLookups.forEach((conflict, lookup) -> {
      for (int column : conflict.group().getKeyColumns()) {
        if (lookup.isKnown() && evidence.isEditable(column)) {
          listCandidates(lookup, column)
              .forEach(key -> moves.add(new Move.RecoverKey(conflict, column, key)));
        }
      }
    });
    pendingLookups.clear();
    return moves;
  }

  /** Returns the plausible other values of the key cell {@code column}. */
  private List<Value> listCandidates(Group lookup, int column) {
    Value ownKey = evidence.getValue(column);
    long otherRowCount =
        lookup.getSummary().rowCount() - Math.max(1, lookup.getWeight(column, ownKey));
    List<Value> candidates = new ArrayList<>();
    for (ValueTally tally : lookup.getColumn(column).topValues()) {
      boolean isTypo =
          Double.isFinite(evidence.getModel().errors().getCorruptionCost(ownKey, tally.value()));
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
