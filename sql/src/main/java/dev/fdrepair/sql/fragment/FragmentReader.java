package dev.fdrepair.sql.fragment;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.engine.PureFunctions;
import dev.fdrepair.sql.fragment.proto.Fragment;
import dev.fdrepair.sql.fragment.proto.FragmentPage;
import dev.fdrepair.sql.fragment.proto.FragmentRequest;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.ShardedTable;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a fragment yields on several shards, in no particular order. If a shard's fragment
 * is lost before its first row, it runs again. Not thread-safe.
 */
public final class FragmentReader extends AbstractIterator<List<@Nullable Value>> {
  private static final int MAX_ATTEMPTS = 4;
  private static final int MAX_FIXED_NODE_OPEN_COUNT = 8;
  private static final Duration CALL_TIMEOUT = FragmentService.MAX_WAIT.multipliedBy(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int TOTAL_PAGE_BYTES = 2 << 20;
  private static final int MIN_PAGE_BYTES = 4 << 10;
  private static final int MAX_PAGE_BYTES = 128 << 10;

  private final FdRepairClient client;

  /** This node, if the shards' leaders may run a release that cannot execute the fragment. */
  private final @Nullable Integer fixedNodeId;

  private final TableView view;
  private final Fragment fragment;
  private final MemoryAccount memory;
  private final Iterator<Integer> shards;
  private final int maxOpenCount;
  private final Deque<ShardReader> openReaders = new ArrayDeque<>();
  private Iterator<List<@Nullable Value>> pageRows = Collections.emptyIterator();

  private FragmentReader(
      FragmentExecutor executor,
      TableView view,
      Fragment fragment,
      List<Integer> shards,
      MemoryAccount memory) {
    this.client = executor.client();
    this.fixedNodeId =
        !Release.getActiveVersion().hasEngineParsers()
                && PureFunctions.needsEngineParsers(fragment.getSql())
            ? executor.nodeId()
            : null;
    int bytesPerShard = fragment.getSerializedSize() + MIN_PAGE_BYTES;
    this.maxOpenCount =
        Math.clamp(
            memory.getLimitBytes() / 4 / bytesPerShard,
            1,
            fixedNodeId != null ? MAX_FIXED_NODE_OPEN_COUNT : Math.max(1, shards.size()));
    int pageBytes = Math.clamp(TOTAL_PAGE_BYTES / maxOpenCount, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    this.view = view;
    this.fragment = fragment.toBuilder().setPageBytes(pageBytes).build();
    this.shards = shards.iterator();
    this.memory = memory.openChild();
    this.memory.reserveBytes((long) maxOpenCount * (pageBytes + fragment.getSerializedSize()));
  }

  /** Runs {@code fragment}, which names no table yet, on the rows that match {@code filter}. */
  public static RowStream readRows(
      FragmentExecutor executor,
      ShardedTable table,
      Filter filter,
      Fragment.Builder fragment,
      MemoryAccount memory) {
    fragment
        .setTable(table.table().getDescriptor())
        .getScanBuilder()
        .setFilter(filter.toMessage(table.table().getSchema()))
        .setLimit(Long.MAX_VALUE);
    TableView view = table.view().withRequestShards();
    var reader =
        new FragmentReader(executor, view, fragment.build(), view.selectShards(filter), memory);
    return new RowStream(reader, reader::close);
  }

  @Override
  protected @Nullable List<@Nullable Value> computeNext() {
    while (!pageRows.hasNext()) {
      while (openReaders.size() < maxOpenCount && shards.hasNext()) {
        openReaders.add(new ShardReader(shards.next()));
      }
      if (openReaders.isEmpty()) {
        return endOfData();
      }
      FragmentPage page = openReaders.getFirst().awaitPage();
      ShardReader reader = openReaders.removeFirst();
      if (!page.getIsLast()) {
        openReaders.addLast(reader);
      }
      pageRows = RowLists.decodeRows(page.getRows());
    }
    return pageRows.next();
  }

  private void close() {
    openReaders.forEach(ShardReader::close);
    openReaders.clear();
    memory.close();
  }

  private final class ShardReader {
    private final int shard;
    private Attempt attempt;
    private CompletableFuture<FragmentPage> nextPage;
    private int attemptCount = 1;
    private boolean hasReturnedRows;

    ShardReader(int shard) {
      this.shard = shard;
      this.attempt = createAttempt();
      this.nextPage = requestFirstPage(attempt);
    }

    FragmentPage awaitPage() {
      while (true) {
        try {
          FragmentPage page = client.getEnvironment().scheduler().await(nextPage);
          if (!page.getErrorState().isEmpty()) {
            throw new SqlException(
                SqlState.valueOf(page.getErrorState()), "%s", page.getErrorMessage());
          }
          hasReturnedRows |= page.getRows().getRowCount() > 0;
          if (page.getIsLast()) {
            attempt.lease().stopRenewing();
          } else {
            nextPage = sendRequest(attempt, attempt.request());
          }
          return page;
        } catch (FdRepairException | SqlException failure) {
          SqlState state = SqlException.from(failure).getState();
          boolean isTransient =
              state == SqlState.SERIALIZATION_FAILURE || state == SqlState.INSUFFICIENT_RESOURCES;
          if (!isTransient || hasReturnedRows || attemptCount == MAX_ATTEMPTS) {
            throw SqlException.translateMissingTable(failure, fragment.getTable().getName());
          }
          close();
          client.getEnvironment().scheduler().sleep(RETRY_DELAY.multipliedBy(attemptCount++));
          attempt = createAttempt();
          nextPage = requestFirstPage(attempt);
        }
      }
    }

    /** Closes the fragment again after its pending request, which may have started it since. */
    void close() {
      Attempt closedAttempt = attempt;
      closedAttempt.lease().stopRenewing();
      Runnable sender =
          () -> {
            var _ =
                closedAttempt
                    .node()
                    .thenAccept(node ->
                        client
                            .getTransport()
                            .send(node, FragmentMethods.CLOSE, closedAttempt.request()));
          };
      sender.run();
      Futures.onCompletion(nextPage, (_, _) -> sender.run());
    }

    private Attempt createAttempt() {
      FragmentRequest request =
          FragmentRequest.newBuilder()
              .setFragmentId(client.getEnvironment().random().nextLong())
              .build();
      CompletableFuture<Integer> node =
          fixedNodeId != null
              ? CompletableFuture.completedFuture(fixedNodeId)
              : view.findLeaderAsync(shard);
      return new Attempt(request, node, new FragmentLease(client, request, node));
    }

    private CompletableFuture<FragmentPage> requestFirstPage(Attempt newAttempt) {
      FragmentRequest.Builder request =
          newAttempt.request().toBuilder().setFragment(fragment).setHasLease(true);
      request
          .getFragmentBuilder()
          .getScanBuilder()
          .setShard(shard)
          .setView(view.getSelector(shard));
      newAttempt.lease().scheduleRenewal();
      return sendRequest(newAttempt, request.build());
    }

    private CompletableFuture<FragmentPage> sendRequest(Attempt target, FragmentRequest request) {
      return target
          .node()
          .thenCompose(node ->
              client.getTransport().call(node, FragmentMethods.READ_PAGE, request, CALL_TIMEOUT));
    }
  }

  /** {@code request} names the fragment on {@code node}. */
  private record Attempt(
      FragmentRequest request, CompletableFuture<Integer> node, FragmentLease lease) {}
}
