package dev.fdrepair.repair.verify;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides how each scope's records reach their owners. Its decisions are equal on all workers, and
 * affect only the cost. Immutable after construction.
 */
final class ScopePlanner {
  /** A scope is combined if grouping reduces a batch's rows by at least this factor. */
  private static final int MIN_BATCH_REDUCTION = 4;

  /** A scope is also combined if a worker has at least this many further rows of a row's key. */
  private static final int MIN_WORKER_REPEAT_COUNT = 2;

  private final List<Scope> combinedScopes = new ArrayList<>();
  private final List<Scope> bulkScopes = new ArrayList<>();
  private final List<ColocatedScopes> colocations = new ArrayList<>();
  private final List<Set<Integer>> determinedColumnsByScope;
  private final double rowShare;

  /** Collective. */
  ScopePlanner(WorkerContext context, List<Scope> scopes) {
    long[] localVotes = new long[scopes.size()];
    int[] groupCounts = new int[scopes.size()];
    long rowCount = context.batches().stream().mapToLong(ScopePlanner::countLiveRows).sum();
    if (rowCount > 0) {
      RowBatch batch =
          Collections.max(context.batches(), Comparator.comparingInt(ScopePlanner::countLiveRows));
      var groups = new BatchGroups();
      for (Scope scope : scopes) {
        groups.groupRows(batch, scope);
        int[] histogram = groups.countGroupsBySize(3);
        groupCounts[scope.index()] = histogram[1] + histogram[2] + histogram[3];
        boolean isCombined =
            groupCounts[scope.index()] <= countLiveRows(batch) / MIN_BATCH_REDUCTION
                || estimateRepeatCount(histogram) * rowCount / countLiveRows(batch)
                    >= MIN_WORKER_REPEAT_COUNT;
        localVotes[scope.index()] = isCombined ? rowCount : -rowCount;
      }
    }
    long[] votes = context.exchange().sumLongs(localVotes);
    // The workers' votes add up to the table's rows for any scope on which they agree.
    long tableRowCount = Arrays.stream(votes).map(Math::abs).max().orElse(0);
    rowShare = (double) rowCount / Math.max(1, Math.max(rowCount, tableRowCount));
    scopes.forEach(scope -> (votes[scope.index()] >= 0 ? combinedScopes : bulkScopes).add(scope));
    combinedScopes.sort(Comparator.comparingLong(scope -> -groupCounts[scope.index()]));
    determinedColumnsByScope =
        scopes.stream().map(scope -> findDeterminedColumns(scope, context)).toList();
    colocateBulkScopes();
  }

  /** Returns this worker's share of the table's rows, or an overestimate. */
  double getRowShare() {
    return rowShare;
  }

  /** Returns the scopes whose keys repeat within a worker, with this worker's costliest first. */
  List<Scope> getCombinedScopes() {
    return combinedScopes;
  }

  /** Returns the other scopes, whose cells are shipped for most rows. */
  List<Scope> getBulkScopes() {
    return bulkScopes;
  }

  /** Returns a partition of the bulk scopes. */
  List<ColocatedScopes> getColocations() {
    return colocations;
  }

  /** Joins each root with the scopes whose columns it determines, so that the tuples repeat. */
  private void colocateBulkScopes() {
    List<Scope> remainingScopes = new ArrayList<>(bulkScopes);
    remainingScopes.sort(Comparator.comparingInt(scope -> -getDeterminedColumns(scope).size()));
    while (!remainingScopes.isEmpty()) {
      Scope root = remainingScopes.getFirst();
      Set<Integer> columns = getDeterminedColumns(root);
      List<Scope> scopes =
          remainingScopes.stream()
              .filter(
                  scope -> scope.equals(root) || scope.streamColumns().allMatch(columns::contains))
              .toList();
      // On a clean table, each group of a scope that determines this key is in one partition.
      Scope partitioningScope =
          Collections.max(
              scopes, Comparator.comparingLong(scope -> countDeterminingScopes(scope, scopes)));
      colocations.add(new ColocatedScopes(partitioningScope, scopes));
      remainingScopes.removeAll(scopes);
    }
  }

  private long countDeterminingScopes(Scope determinedScope, List<Scope> scopes) {
    return scopes.stream()
        .filter(scope -> getDeterminedColumns(scope).containsAll(determinedScope.getKeyColumns()))
        .count();
  }

  private Set<Integer> getDeterminedColumns(Scope scope) {
    return determinedColumnsByScope.get(scope.index());
  }

  /**
   * If a key's row count in the batch has a Poisson distribution, its mean is twice the ratio of
   * the groups with two rows to those with one. Frequent keys do not distort that estimate.
   */
  private static double estimateRepeatCount(int[] groupCountsBySize) {
    return 2.0 * groupCountsBySize[2] / Math.max(1, groupCountsBySize[1]);
  }

  private static int countLiveRows(RowBatch batch) {
    return batch.getRowCount() - batch.getDeletedRows().cardinality();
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
