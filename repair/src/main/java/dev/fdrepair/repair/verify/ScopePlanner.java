package dev.fdrepair.repair.verify;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides in which order and from which source the scopes are checked. Its decisions are equal on
 * all workers, and affect only the cost. One task owns an instance.
 */
final class ScopePlanner {
  /** A scope is small if grouping reduces a batch's rows by at least this factor. */
  private static final int MIN_SMALL_SCOPE_REDUCTION = 4;

  private final List<Scope> smallScopes = new ArrayList<>();
  private final List<Scope> pendingScopes = new ArrayList<>();
  private final List<Set<Integer>> determinedColumnsByScope;

  /** Collective. */
  ScopePlanner(WorkerContext context, List<Scope> scopes) {
    long[] excessCounts =
        context
            .exchange()
            .sumLongs(
                scopes.stream()
                    .mapToLong(scope -> estimateExcessGroups(scope, context.batches()))
                    .toArray());
    for (Scope scope : scopes) {
      (excessCounts[scope.index()] > 0 ? pendingScopes : smallScopes).add(scope);
    }
    determinedColumnsByScope =
        scopes.stream().map(scope -> findDeterminedColumns(scope, context)).toList();
  }

  List<Scope> getSmallScopes() {
    return smallScopes;
  }

  /** Returns the scopes that are neither small nor marked as checked. */
  List<Scope> getPendingScopes() {
    return pendingScopes;
  }

  void markChecked(Scope scope) {
    pendingScopes.remove(scope);
  }

  /** Returns the pending scopes, with those that determine the most columns first. */
  List<Scope> listRootCandidates() {
    return pendingScopes.stream()
        .sorted(
            Comparator.comparingInt(scope -> -determinedColumnsByScope.get(scope.index()).size()))
        .toList();
  }

  /** Returns the other pending scopes whose columns {@code root} determines. */
  List<Scope> findDerivedScopes(Scope root) {
    Set<Integer> columns = determinedColumnsByScope.get(root.index());
    return pendingScopes.stream()
        .filter(scope -> !scope.equals(root) && scope.streamColumns().allMatch(columns::contains))
        .toList();
  }

  /** Returns a positive number if the batches have too many groups for a small scope. */
  private static long estimateExcessGroups(Scope scope, List<RowBatch> batches) {
    long excessCount = 0;
    for (RowBatch batch : batches) {
      int groupCount = 0;
      for (int column : scope.getKeyColumns()) {
        groupCount = Math.max(groupCount, batch.getColumn(column).getDictionarySize());
      }
      excessCount += groupCount - batch.getRowCount() / MIN_SMALL_SCOPE_REDUCTION;
    }
    return excessCount;
  }

  /** Returns no columns for a key that is unique, because its tuples have no duplicates. */
  private static Set<Integer> findDeterminedColumns(Scope scope, WorkerContext context) {
    Set<Integer> columns = new HashSet<>(scope.getKeyColumns());
    if (columns.containsAll(context.schema().keyColumns())) {
      return Set.of();
    }
    // The columns of ExceptionColumns follow the schema's, and are nearly constant.
    int columnCount = context.schema().getColumnCount();
    IntStream.range(columnCount, 2 * columnCount).forEach(columns::add);
    int previousSize;
    do {
      previousSize = columns.size();
      for (Rule rule : context.rules().rules()) {
        if (Iterables.all(rule.conditions(), condition -> columns.contains(condition.column()))
            && columns.containsAll(rule.determinant())) {
          columns.add(rule.dependent());
        }
      }
    } while (columns.size() > previousSize);
    return columns;
  }
}
