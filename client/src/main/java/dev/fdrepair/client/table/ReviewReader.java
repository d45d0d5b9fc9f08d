package dev.fdrepair.client.table;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.fdrepair.client.admin.proto.ColumnList;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.proto.DecisionsRequest;
import dev.fdrepair.client.table.proto.ExceptionPage;
import dev.fdrepair.client.table.proto.ExceptionRecord;
import dev.fdrepair.client.table.proto.ExceptionsRequest;
import dev.fdrepair.client.table.proto.RowHistoryRequest;
import dev.fdrepair.client.table.proto.RowHistoryResponse;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Rule;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the decisions of one table's passes, and its exceptions. Reads block. Thread-safe. */
public final class ReviewReader {
  /**
   * The decisions that one iteration requests from all shards together, which bounds its memory.
   */
  private static final int BUFFERED_DECISION_COUNT = 16_384;

  /** Most readers stop after a few decisions, so the pages start small and double. */
  private static final int FIRST_PAGE_SIZE = 16;

  /** The current and the next page, and the many small messages that they become. */
  private static final long PAGE_COPY_COUNT = 12;

  private final TableContext table;

  ReviewReader(TableContext table) {
    this.table = table;
  }

  /**
   * Returns the decisions of {@code pass} with a confidence of at most {@code maxConfidence}, in
   * descending order of expected damage. They are fetched during the iteration.
   */
  public Iterable<DecisionRecord> readDecisions(Pass pass, double maxConfidence) {
    return mergeShards(
        pass, DecisionsRequest.newBuilder().setMaxConfidence((float) maxConfidence).build());
  }

  /**
   * Returns those decisions of {@code pass} that have one of {@code ids}, which must not be empty.
   */
  public List<DecisionRecord> findDecisions(Pass pass, Collection<Long> ids) {
    return ImmutableList.copyOf(
        mergeShards(
            pass, DecisionsRequest.newBuilder().setMaxConfidence(1).addAllIds(ids).build()));
  }

  private Iterable<DecisionRecord> mergeShards(Pass pass, DecisionsRequest filter) {
    RewriteLogReader.checkHasResult(pass);
    if (pass.getKind() != OperationKind.REPAIR) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "pass %d is not a repair, so it has no decisions".formatted(pass.getNumber()));
    }
    if (pass.getStatistics().getRewrites() > 0 && pass.getStatistics().getDecisions() == 0) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "pass %d was made by version 0.2.0, which recorded no decisions; use `log` and `undo`"
              .formatted(pass.getNumber()));
    }
    Set<Long> removedIds = Set.copyOf(pass.getRemovedDecisionIdsList());
    return () ->
        table.readFollowingSplits(current -> {
          DecisionsRequest request =
              filter.toBuilder().setShardCount(current.getShardCount()).build();
          List<Iterator<DecisionRecord>> shards =
              IntStream.range(0, current.getShardCount())
                  .mapToObj(shard -> Iterators.concat(new PageIterator(pass, shard, request)))
                  .toList();
          // The merge reads the first page of every shard.
          return Iterators.filter(
              Iterators.mergeSorted(shards, ReviewMessages.DECISION_ORDER),
              decision ->
                  !removedIds.contains(decision.getId()) && !isRemovedByConfidence(pass, decision));
        });
  }

  /** A withheld decision has no rewrites to remove. */
  private static boolean isRemovedByConfidence(Pass pass, DecisionRecord decision) {
    return pass.hasRemovedMaxConfidence()
        && decision.getConfidence() <= pass.getRemovedMaxConfidence()
        && decision.getRewrites() > 0;
  }

  /** Returns the stored history of a row, with its files in the loads {@code loadOperationIds}. */
  public RowHistoryResponse readRowHistory(Key key, Collection<Long> loadOperationIds) {
    return fetchRowHistory(
        key, RowHistoryRequest.newBuilder().addAllLoadOperationIds(loadOperationIds));
  }

  /** Returns the stored history of a row, with all of its former values whole. */
  public RowHistoryResponse readWholeRowHistory(Key key) {
    return fetchRowHistory(key, RowHistoryRequest.newBuilder().setWholeFormerValues(true));
  }

  private RowHistoryResponse fetchRowHistory(Key key, RowHistoryRequest.Builder request) {
    request.setTableId(table.getTableId()).setKey(CellWriter.encodeCells(key.values()));
    return table.readFollowingSplits(current ->
        table.awaitPage(
            table
                .getRouter()
                .callLeader(
                    current.getShard(key),
                    ReviewMessages.READ_ROW_HISTORY,
                    request
                        .setShard(current.getShard(key))
                        .setShardCount(current.getShardCount())
                        .build(),
                    table.getPageTimeout())));
  }

  /** Returns the exceptions that are in force, in order of id. */
  public List<ExceptionRecord> listExceptions() {
    return collectExceptions(List.of());
  }

  /** Returns those of {@code ids}, which must not be empty, whose exceptions are in force. */
  public List<Long> findExceptionIds(Collection<Long> ids) {
    return Lists.transform(collectExceptions(ids), ExceptionRecord::getId);
  }

  private List<ExceptionRecord> collectExceptions(Collection<Long> ids) {
    Map<Long, ExceptionRecord> exceptionsById = new TreeMap<>(Long::compareUnsigned);
    try (TableView view = new Table(table).pinVersion()) {
      Map<Integer, ColumnList> determinants = ReviewMessages.encodeDeterminants(fetchRules());
      List<CompletableFuture<ExceptionPage>> shards =
          IntStream.range(0, view.getSelector().getShardCount())
              .mapToObj(shard ->
                  fetchExceptions(
                      ExceptionsRequest.newBuilder()
                          .setShard(shard)
                          .setView(view.getSelector())
                          .addAllIds(ids)
                          .putAllDeterminants(determinants)))
              .toList();
      for (CompletableFuture<ExceptionPage> shard : shards) {
        for (ExceptionRecord part : table.awaitPage(shard).getExceptionsList()) {
          exceptionsById.merge(part.getId(), part, ReviewMessages::mergeExceptions);
        }
      }
    }
    return List.copyOf(exceptionsById.values());
  }

  private List<Rule> fetchRules() {
    return table.client().getAdminClient().readRules(table.descriptor(), 0);
  }

  /** Yields the concatenation of the requested page and all later ones. */
  private CompletableFuture<ExceptionPage> fetchExceptions(ExceptionsRequest.Builder request) {
    return table
        .getRouter()
        .callLeader(
            request.getShard(),
            ReviewMessages.LIST_EXCEPTIONS,
            request.build(),
            table.getPageTimeout())
        .thenCompose(page ->
            page.getHasMore()
                ? fetchExceptions(request.setAfterId(page.getExceptionsList().getLast().getId()))
                    .thenApply(rest -> page.toBuilder().mergeFrom(rest).build())
                : CompletableFuture.completedFuture(page));
  }

  /** Iterates over one shard's pages, and fetches one page ahead. */
  private final class PageIterator extends AbstractIterator<Iterator<DecisionRecord>> {
    private final Pass pass;
    private final DecisionsRequest.Builder request;
    private final MemoryAccount memory = table.resultMemory().get().openChild();
    private @Nullable CompletableFuture<DecisionPage> nextPage;

    PageIterator(Pass pass, int shard, DecisionsRequest filter) {
      this.pass = pass;
      request =
          filter.toBuilder()
              .setShard(shard)
              .setTableId(table.getTableId())
              .setOperationId(pass.getOperationId())
              .setStartTimeMillis(pass.getSnapshotTimeMillis())
              .setPageSize(FIRST_PAGE_SIZE);
      nextPage = fetchPage(0);
    }

    @Override
    protected @Nullable Iterator<DecisionRecord> computeNext() {
      if (nextPage == null) {
        memory.close();
        return endOfData();
      }
      DecisionPage page = table.awaitPage(nextPage);
      if (!page.getIsPassConfirmed()) {
        table.confirmPass(pass);
      }
      request.setPageSize(
          Math.min(2 * request.getPageSize(), BUFFERED_DECISION_COUNT / request.getShardCount()));
      nextPage = page.hasNextBlock() ? fetchPage(page.getNextBlock()) : null;
      return page.getDecisionsList().iterator();
    }

    private CompletableFuture<DecisionPage> fetchPage(int firstBlock) {
      return table
          .getRouter()
          .callLeader(
              request.getShard(),
              ReviewMessages.READ_DECISIONS,
              request.setFirstBlock(firstBlock).build(),
              table.getPageTimeout())
          .thenApply(page -> TableContext.reservePage(memory, page, PAGE_COPY_COUNT));
    }
  }
}
