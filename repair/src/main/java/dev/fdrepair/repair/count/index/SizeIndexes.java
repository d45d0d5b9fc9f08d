package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.table.Snapshot;
import java.util.List;

/**
 * Chooses the dependents that get an index of their own, without value columns. The decisions look
 * up the number of rows with a new value if its column has about as many values as its determinant.
 * Such an index also routes reverse lookups. A wrong choice costs a broadcast, but changes no
 * result.
 */
public final class SizeIndexes {
  /** A dependent may have this many times fewer values than its determinant. */
  private static final int MAX_DICTIONARY_RATIO = 4;

  /** The sample of the decisions does not tell greater numbers of values apart. */
  private static final long MAX_RELEVANT_DICTIONARY_SIZE = 1 << 17;

  private SizeIndexes() {}

  /** Returns the groupings that no determinant serves. A collective call of one reduction. */
  public static List<Grouping> listGroupings(CountContext context) {
    RuleSet ruleSet = context.table().getRuleSet();
    List<Determinant> determinants = Determinant.listDeterminants(ruleSet);
    long[] sizes = findMaxDictionarySizes(context);
    return ruleSet.rules().stream()
        .filter(rule ->
            rule.determinant().size() == 1
                && MAX_DICTIONARY_RATIO * sizes[rule.dependent()]
                    >= Math.min(MAX_RELEVANT_DICTIONARY_SIZE, sizes[rule.determinant().getFirst()]))
        .map(rule -> Grouping.createSizeOnly(rule.dependent(), ruleSet))
        .distinct()
        .filter(grouping ->
            determinants.stream()
                .noneMatch(determinant -> determinant.grouping().subsumes(grouping)))
        .toList();
  }

  /** Returns, for each column, the largest dictionary of any batch of any worker. */
  private static long[] findMaxDictionarySizes(CountContext context) {
    Snapshot snapshot = context.getSnapshot();
    long[] sizes = new long[context.table().getSchema().getColumnCount()];
    // On a node that has adopted the worker, opening the columns reads them from the disk.
    context
        .scheduler()
        .runInParallel(
            sizes.length,
            context.isTableLarge() ? sizes.length : 1,
            column -> {
              for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
                RowBatch base = snapshot.getBatch(batchIndex).getBase();
                sizes[column] = Math.max(sizes[column], base.getColumn(column).getDictionarySize());
              }
            });
    return context.exchange().reduceLongs(sizes, Math::max);
  }
}
