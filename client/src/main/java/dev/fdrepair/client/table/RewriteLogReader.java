package dev.fdrepair.client.table;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.table.proto.LoggedRewrite;
import dev.fdrepair.client.table.proto.RewriteLogRequest;
import dev.fdrepair.client.table.proto.RewritePage;
import dev.fdrepair.client.table.proto.RowRewritesRequest;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Method;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rewrite logs of one table's committed passes and dry runs. Reads block, and continue on
 * the new leader after a failover. Thread-safe.
 */
public final class RewriteLogReader {
  /** A page's bytes and the many small messages that they become. */
  private static final long PAGE_COPY_COUNT = 6;

  private final TableContext table;

  /** The rewrites of one row by one pass. */
  public record RowRewrites(Pass pass, List<RewriteEntry> entries) {
    public boolean isCommitted() {
      return pass.getState() == Pass.State.COMMITTED;
    }
  }

  RewriteLogReader(TableContext table) {
    this.table = table;
  }

  /** Returns the log of pass number {@code pass}, which is fetched during the iteration. */
  public Iterable<RewriteEntry> readPass(int pass) {
    return readRewrites(table.getPasses().getPass(table.descriptor().getName(), pass), List.of());
  }

  /** Returns the log lines of the listed decisions, or all lines if none is listed. */
  public Iterable<RewriteEntry> readRewrites(Pass pass, Collection<Long> decisionIds) {
    RewriteLogRequest request = createRequest(pass, decisionIds);
    return Iterables.concat(
        IntStream.range(0, table.partitioner().getShardCount())
            .mapToObj(shard -> readShard(pass, shard, request))
            .toList());
  }

  /** Returns one shard's part of the log of {@code pass}, for a parallel export. */
  public Iterable<RewriteEntry> readShard(Pass pass, int shard) {
    return readShard(pass, shard, createRequest(pass, List.of()));
  }

  /** Like {@link #readRewrites}, for one shard. */
  public Iterable<RewriteEntry> readShard(Pass pass, int shard, Collection<Long> decisionIds) {
    return readShard(pass, shard, createRequest(pass, decisionIds));
  }

  private Iterable<RewriteEntry> readShard(Pass pass, int shard, RewriteLogRequest request) {
    return () ->
        table.readFollowingSplits(current -> {
          RewriteLogRequest template =
              request.toBuilder().setShardCount(current.getShardCount()).build();
          Iterator<Iterator<RewriteEntry>> pages =
              Iterators.concat(
                  Iterators.transform(
                      current.listChildren(shard).iterator(),
                      child -> new PageIterator(pass, template.toBuilder().setShard(child))));
          // A split after the first page fails the read, because it renumbers the entries.
          var _ = pages.hasNext();
          return Iterators.concat(pages);
        });
  }

  private RewriteLogRequest createRequest(Pass pass, Collection<Long> decisionIds) {
    checkHasResult(pass);
    return RewriteLogRequest.newBuilder()
        .setTableId(table.getTableId())
        .setOperationId(pass.getOperationId())
        .setStartTimeMillis(pass.getSnapshotTimeMillis())
        .setOpenedVersion(table.fetchOpenedVersion(pass))
        .addAllDecisionIds(decisionIds)
        .build();
  }

  /** Returns the rewrites of one row by all committed passes and undos, in order of pass. */
  public List<RewriteEntry> findRewrites(Key key) {
    return findRewritesByPass(key).stream()
        .filter(RowRewrites::isCommitted)
        .flatMap(rewrites -> rewrites.entries().stream())
        .toList();
  }

  /** Returns the rewrites of one row by all committed passes and dry runs, in order of pass. */
  public List<RowRewrites> findRewritesByPass(Key key) {
    ListMultimap<Long, LoggedRewrite> rewritesByOperation = LinkedListMultimap.create();
    visitMessages(key, rewrite -> rewritesByOperation.put(rewrite.getOperationId(), rewrite));
    return table
        .getPasses()
        .findPasses(table.descriptor().getName(), rewritesByOperation.keySet())
        .stream()
        .map(PassKind::resolveRunningApply)
        .filter(RewriteLogReader::hasResult)
        .map(pass ->
            new RowRewrites(
                pass,
                List.copyOf(decodeEntries(pass, rewritesByOperation.get(pass.getOperationId())))))
        .toList();
  }

  /**
   * Passes the rewrites of one row in all logs to {@code visitor}, with 0 as their pass. It holds
   * only one page of them at a time.
   */
  public void visitRewrites(Key key, Consumer<RewriteEntry> visitor) {
    visitMessages(
        key, message -> visitor.accept(RewriteEntry.fromMessage(0, message, table.schema())));
  }

  private void visitMessages(Key key, Consumer<LoggedRewrite> visitor) {
    var request =
        RowRewritesRequest.newBuilder()
            .setTableId(table.getTableId())
            .setKey(CellWriter.encodeCells(key.values()));
    RewritePage page;
    do {
      page =
          table.readFollowingSplits(current ->
              fetchPage(
                  current.getShard(key),
                  RowMethods.FIND_ROW_REWRITES,
                  request
                      .setShard(current.getShard(key))
                      .setShardCount(current.getShardCount())
                      .build()));
      for (LoggedRewrite rewrite : page.getRewritesList()) {
        visitor.accept(rewrite);
        request.setFirstOperationId(rewrite.getOperationId() + 1);
      }
    } while (page.getHasMore());
  }

  /** Whether {@code pass} has a rewrite log. */
  public static boolean hasResult(Pass pass) {
    return pass.getState() == Pass.State.COMMITTED || pass.getState() == Pass.State.DRY_RUN;
  }

  /** Throws FAILED_PRECONDITION unless {@code pass} has a rewrite log and a repaired snapshot. */
  static void checkHasResult(Pass pass) {
    if (!hasResult(pass)) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "pass %d has no result, because its state is %s"
              .formatted(pass.getNumber(), pass.getState().name().toLowerCase(Locale.ROOT)));
    }
  }

  private <Q extends MessageLite> RewritePage fetchPage(
      int shard, Method<Q, RewritePage> method, Q request) {
    return table.awaitPage(
        table.getRouter().callLeader(shard, method, request, table.getPageTimeout()));
  }

  private List<RewriteEntry> decodeEntries(Pass pass, List<LoggedRewrite> messages) {
    return Lists.transform(
        messages, message -> RewriteEntry.fromMessage(pass.getNumber(), message, table.schema()));
  }

  private final class PageIterator extends AbstractIterator<Iterator<RewriteEntry>> {
    private final Pass pass;
    private final RewriteLogRequest.Builder request;
    private final MemoryAccount memory = table.resultMemory().get().openChild();
    private boolean hasMore = true;

    PageIterator(Pass pass, RewriteLogRequest.Builder request) {
      this.pass = pass;
      this.request = request;
    }

    @Override
    protected @Nullable Iterator<RewriteEntry> computeNext() {
      if (!hasMore) {
        memory.close();
        return endOfData();
      }
      RewritePage page =
          TableContext.reservePage(
              memory,
              fetchPage(request.getShard(), RowMethods.READ_REWRITE_LOG, request.build()),
              PAGE_COPY_COUNT);
      if (!page.getIsPassConfirmed()) {
        table.confirmPass(pass);
      }
      hasMore = page.getHasMore();
      request.setFirstIndex(page.getNextIndex());
      return decodeEntries(pass, page.getRewritesList()).iterator();
    }
  }
}
