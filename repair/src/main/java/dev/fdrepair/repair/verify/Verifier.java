package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Counts every rule's violating groups. Every worker calls it, from one task. */
public final class Verifier {
  private static final long MAX_ROUND_BYTES = 64L << 20;

  /** A round is on the heap in growing buffers, and as next, sent and received messages. */
  private static final double ROUND_BUDGET_SHARE = 0.04;

  /** The share of the budget for all group tables. */
  private static final double TABLE_BUDGET_SHARE = 0.75;

  /** The share for a root's tables, which stay on the heap beside those of a derived scope. */
  private static final double ROOT_BUDGET_SHARE = 0.6;

  private final WorkerContext context;
  private final Exchange exchange;
  private final long budgetBytes;
  private final ScopePlanner planner;
  private final List<CellCodec> codecs;
  private final RecordSender sender;
  private final ViolationCounts counts;
  private final List<BitSet> deletedRows;

  private Verifier(WorkerContext context) {
    this.context = context;
    exchange = context.exchange();
    budgetBytes = exchange.reduceLongs(new long[] {context.memoryBudgetBytes()}, Math::min)[0];
    List<Scope> scopes = Scope.createScopes(context.rules());
    planner = new ScopePlanner(context, scopes);
    List<Integer> largeScopeColumns =
        planner.getPendingScopes().stream().flatMap(Scope::streamColumns).distinct().toList();
    codecs = SharedDictionaries.createCodecs(context, largeScopeColumns, budgetBytes);
    long roundBytes = Math.min(MAX_ROUND_BYTES, getBudgetBytes(ROUND_BUDGET_SHARE));
    sender = new RecordSender(context.scheduler(), exchange, roundBytes);
    counts = new ViolationCounts(scopes);
    deletedRows = context.batches().stream().map(RowBatch::getDeletedRows).toList();
  }

  /** Returns one entry per rule, in rule order, equal on all workers. */
  public static List<RuleViolations> verifyTable(WorkerContext context) {
    context.phaseListener().accept(Phase.VERIFY);
    return new Verifier(ExceptionColumns.replaceMarks(context)).verifyRules();
  }

  private List<RuleViolations> verifyRules() {
    checkSmallScopes();
    checkRoots();
    for (Scope scope : planner.getPendingScopes()) {
      TupleLayout layout = TupleLayout.create(scope, List.of(), codecs::get);
      checkRecords(createBatchSources(layout, deletedRows), getBudgetBytes(TABLE_BUDGET_SHARE));
    }
    return counts.sumCounts(exchange);
  }

  /** They share their rounds. Their cells rarely repeat, so a dictionary would only cost time. */
  private void checkSmallScopes() {
    List<RecordSource> sources = new ArrayList<>();
    for (Scope scope : planner.getSmallScopes()) {
      TupleLayout layout = TupleLayout.create(scope, List.of(), _ -> CellCodec.WITHOUT_DICTIONARY);
      sources.addAll(createBatchSources(layout, deletedRows));
    }
    checkRecords(sources, getBudgetBytes(TABLE_BUDGET_SHARE));
  }

  /** Stops at the first root that does not fit, because each such attempt ships a whole budget. */
  private void checkRoots() {
    for (Scope root : planner.listRootCandidates()) {
      List<Scope> derivedScopes = planner.findDerivedScopes(root);
      if (planner.getPendingScopes().contains(root) && !derivedScopes.isEmpty()) {
        if (!tryCheckTogether(root, derivedScopes)) {
          return;
        }
        planner.markChecked(root);
        derivedScopes.forEach(planner::markChecked);
      }
    }
  }

  /** Returns false, and counts nothing, if the root's distinct tuples exceed a worker's budget. */
  private boolean tryCheckTogether(Scope root, List<Scope> derivedScopes) {
    TupleLayout rootLayout = TupleLayout.create(root, derivedScopes, codecs::get);
    List<BitSet> skippedRows = deletedRows.stream().map(rows -> (BitSet) rows.clone()).toList();
    sender.setSources(createRootSources(rootLayout, skippedRows));
    var rootGroups = new OwnedGroups(PartitionRange.ALL, true, getBudgetBytes(ROOT_BUDGET_SHARE));
    for (boolean hasMore = true; hasMore; ) {
      hasMore = exchangeRecords(rootGroups);
      if (!rootGroups.getRange().equals(PartitionRange.ALL)) {
        return false;
      }
    }
    countViolations(rootGroups);
    long rootBytes = Math.min(rootGroups.getHeapBytes(), getBudgetBytes(ROOT_BUDGET_SHARE));
    for (Scope scope : derivedScopes) {
      TupleLayout layout = TupleLayout.create(scope, List.of(), codecs::get);
      List<RecordSource> sources = createBatchSources(layout, skippedRows);
      for (GroupTable table : rootGroups.getTables()) {
        if (table.getGroupCount() > 0) {
          sources.add(_ -> new ProjectionCursor(table, rootLayout, layout));
        }
      }
      checkRecords(sources, getBudgetBytes(TABLE_BUDGET_SHARE) - rootBytes);
    }
    return true;
  }

  /** Returns a mutable list with one source per batch. */
  private List<RecordSource> createBatchSources(TupleLayout layout, List<BitSet> excludedRows) {
    List<RecordSource> sources = new ArrayList<>();
    for (int i = 0; i < excludedRows.size(); i++) {
      RowBatch batch = context.batches().get(i);
      BitSet rows = excludedRows.get(i);
      sources.add(groups -> {
        groups.groupRows(batch, rows, layout);
        return new BatchCursor(batch, layout, groups);
      });
    }
    return sources;
  }

  /** Each source adds the rows that its tuples represent to its batch's {@code skippedRows}. */
  private List<RecordSource> createRootSources(TupleLayout layout, List<BitSet> skippedRows) {
    List<RecordSource> sources = new ArrayList<>();
    for (RecordSource batchSource : createBatchSources(layout, deletedRows)) {
      BitSet rows = skippedRows.get(sources.size());
      sources.add(groups -> {
        RecordSource.Cursor cursor = batchSource.openCursor(groups);
        groups.collectMatchingRows(rows);
        return cursor;
      });
    }
    return sources;
  }

  /** Reads {@code sources} once for each range of partitions that fits in {@code maxHeapBytes}. */
  private void checkRecords(List<RecordSource> sources, long maxHeapBytes) {
    PartitionRange range = PartitionRange.ALL;
    while (range.getSize() > 0) {
      sender.setSources(sources);
      var groups = new OwnedGroups(range, false, maxHeapBytes);
      for (boolean hasMore = true; hasMore; ) {
        hasMore = exchangeRecords(groups);
      }
      countViolations(groups);
      range = groups.getRange().getNextRange();
    }
  }

  /** Runs one round, and returns whether any worker has more records. */
  private boolean exchangeRecords(OwnedGroups groups) {
    List<RoundMessage> messages =
        Stream.of(sender.exchangeRound(groups.findFittingRange())).map(RoundMessage::new).toList();
    groups.addMessages(messages, context.scheduler());
    return messages.stream().anyMatch(message -> message.getStatus().hasMore());
  }

  private void countViolations(OwnedGroups groups) {
    List<GroupTable> tables = groups.getTables();
    context.scheduler().runInParallel(tables.size(), i -> counts.addTable(tables.get(i)));
  }

  private long getBudgetBytes(double share) {
    return (long) (share * budgetBytes);
  }
}
