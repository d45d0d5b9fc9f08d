package dev.fdrepair.client.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Mutations of any rows of any tables of one client, which apply atomically and in order:
 *
 * <pre>{@code
 * new WriteBatch().addAll(claims, claimMutations).addAll(policies, policyMutations).commit()
 * }</pre>
 *
 * <p>A batch for one table and shard is a single write. Any other is a {@link TransactionCommit}.
 * The batch copies the mutations that it gets. Not thread-safe.
 */
public final class WriteBatch {
  private final List<TableMutations> groups = new ArrayList<>();

  /**
   * An invalid mutation fails the commit, so that an asynchronous write reports it in its future.
   */
  private @Nullable FdRepairException encodingFailure;

  private record TableMutations(
      TableContext table, ViewSelector requiredView, List<EncodedMutation> mutations) {}

  /** It is immutable, and takes a fraction of the heap of a copied {@link Mutation}. */
  private record EncodedMutation(Key key, RowMutation message) {}

  private record PartKey(long tableId, int shard) {}

  /** The mutations for one table and shard. {@code indexes} has the index of each in the batch. */
  record Part(TableContext table, WriteRequest.Builder request, List<Integer> indexes) {}

  @CanIgnoreReturnValue
  public WriteBatch addAll(Table table, List<Mutation> mutations) {
    return addAll(table.getContext(), ViewSelector.getDefaultInstance(), mutations);
  }

  /**
   * The batch then fails with VERSION_EXPIRED unless the pinned version is the table's current one.
   */
  @CanIgnoreReturnValue
  public WriteBatch addAll(TableView view, List<Mutation> mutations) {
    view.checkIsPinnedVersion();
    return addAll(view.getContext(), view.getSelector(), mutations);
  }

  /** The result counts the mutations in the order in which they were added. */
  @CanIgnoreReturnValue
  public WriteResult commit() {
    return groups.isEmpty()
        ? commitAsync().resultNow()
        : groups.getFirst().table().awaitWrite(this::commitAsync);
  }

  /** Has the timeout of the first table. */
  public CompletableFuture<WriteResult> commitAsync() {
    if (groups.isEmpty()) {
      return CompletableFuture.completedFuture(new WriteResult(true, List.of()));
    }
    if (encodingFailure != null) {
      return CompletableFuture.failedFuture(encodingFailure);
    }
    // The caller may add further groups, which a split makes this commit read again.
    return commitGroups(List.copyOf(groups));
  }

  private static CompletableFuture<WriteResult> commitGroups(List<TableMutations> groups) {
    Map<Long, TableContext> tablesById = new LinkedHashMap<>();
    groups.forEach(group ->
        tablesById.merge(
            group.table().getTableId(),
            group.table().withKnownShardCount(),
            BinaryOperator.maxBy(Comparator.comparingInt(TableContext::getShardCount))));
    return commitParts(groups, tablesById)
        .exceptionallyCompose(failure ->
            TableContext.isSplit(failure)
                ? TableContext.fetchSplits(tablesById.values())
                    .thenCompose(_ -> commitGroups(groups))
                : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<WriteResult> commitParts(
      List<TableMutations> groups, Map<Long, TableContext> tablesById) {
    return TableContext.startOperation(() -> {
      List<Part> parts = createParts(groups, tablesById);
      Part first = parts.getFirst();
      return parts.size() == 1
          ? RowWriter.sendWrite(first.table(), first.request(), first.table().timeout())
              .thenApply(RowWriter::decodeResponse)
          : new TransactionCommit(parts).start();
    });
  }

  private WriteBatch addAll(
      TableContext table, ViewSelector requiredView, List<Mutation> mutations) {
    if (!mutations.isEmpty()) {
      List<EncodedMutation> encoded = new ArrayList<>(mutations.size());
      groups.add(new TableMutations(table, requiredView, encoded));
      try {
        for (Mutation mutation : mutations) {
          encoded.add(new EncodedMutation(mutation.getKey(), mutation.toMessage(table.schema())));
        }
      } catch (FdRepairException failure) {
        encodingFailure = requireNonNullElse(encodingFailure, failure);
      }
    }
    return this;
  }

  private static List<Part> createParts(
      List<TableMutations> groups, Map<Long, TableContext> tablesById) {
    Map<PartKey, Part> parts = new LinkedHashMap<>();
    int index = 0;
    for (TableMutations group : groups) {
      TableContext table =
          group
              .table()
              .withShardCount(
                  requireNonNull(tablesById.get(group.table().getTableId())).getShardCount());
      for (EncodedMutation mutation : group.mutations()) {
        Part part =
            parts.computeIfAbsent(
                new PartKey(table.getTableId(), table.getShard(mutation.key())),
                key ->
                    new Part(
                        table,
                        WriteRequest.newBuilder()
                            .setShard(key.shard())
                            .setShardCount(table.getShardCount())
                            .setColumnNamesHash(table.schema().hashColumnNames())
                            .setTableId(key.tableId()),
                        new ArrayList<>()));
        part.request().addMutations(mutation.message());
        part.indexes().add(index++);
        requireView(part.request(), group.requiredView());
      }
    }
    return List.copyOf(parts.values());
  }

  /** Of two different versions, the earlier one is not current. */
  private static void requireView(WriteRequest.Builder request, ViewSelector view) {
    if (view.hasVersion()
        && (!request.hasRequiredVersion() || view.getVersion() < request.getRequiredVersion())) {
      request
          .setRequiredVersion(view.getVersion())
          .setRequiredStartTimeMillis(view.getStartTimeMillis());
    }
  }
}
