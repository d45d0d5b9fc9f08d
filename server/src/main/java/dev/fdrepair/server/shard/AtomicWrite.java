package dev.fdrepair.server.shard;

import dev.fdrepair.client.table.proto.RowMutation.Kind;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.TableStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Executes the mutations of one write. It evaluates all conditions before it changes the store, so
 * a failed condition leaves nothing to roll back. Runs on the shard's Raft executor.
 */
final class AtomicWrite {
  private final TableStore store;
  private final Schema schema;
  private final List<DecodedMutation> mutations;

  /** The rows as the accepted mutations leave them. An empty value is an absent row. */
  private final Map<List<Value>, Optional<List<@Nullable Value>>> pendingRows = new HashMap<>();

  /** The columns to read: all if any mutation has a filter, otherwise none. */
  private final List<Integer> readColumns;

  AtomicWrite(TableStore store, Schema schema, List<DecodedMutation> mutations) {
    this.store = store;
    this.schema = schema;
    this.mutations = mutations;
    boolean hasFilter = mutations.stream().anyMatch(mutation -> mutation.condition() != null);
    this.readColumns =
        hasFilter ? IntStream.range(0, schema.getColumnCount()).boxed().toList() : List.of();
  }

  WriteResponse execute(long position, long timeMillis) {
    WriteResponse.Builder response = WriteResponse.newBuilder().setPosition(position);
    if (mutations.stream().allMatch(DecodedMutation::isUnconditional)) {
      applyMutations(mutations, position, timeMillis);
      return response.build();
    }

    List<DecodedMutation> acceptedMutations = new ArrayList<>();
    for (int index = 0; index < mutations.size(); index++) {
      DecodedMutation mutation = mutations.get(index);
      if (acceptMutation(mutation)) {
        acceptedMutations.add(mutation);
      } else if (mutation.skippable()) {
        response.addUnmatchedMutations(index);
      } else {
        return response
            .addUnmatchedMutations(index)
            .setStatus(WriteResponse.Status.CONDITION_FAILED)
            .build();
      }
    }
    applyMutations(acceptedMutations, position, timeMillis);
    return response.build();
  }

  /** Records the mutation's effect for later conditions, or returns false if its own fails. */
  private boolean acceptMutation(DecodedMutation mutation) {
    Optional<List<@Nullable Value>> row =
        pendingRows.computeIfAbsent(
            mutation.key(), key -> Optional.ofNullable(store.getRow(key, readColumns)));
    if (!isConditionMet(mutation, row)) {
      return false;
    }
    pendingRows.put(
        mutation.key(),
        mutation.kind() == Kind.DELETE
            ? Optional.empty()
            : Optional.of(getUpdatedRow(mutation, row)));
    return true;
  }

  private static boolean isConditionMet(
      DecodedMutation mutation, Optional<List<@Nullable Value>> row) {
    if (row.isEmpty()) {
      return mutation.kind() == Kind.PUT || mutation.kind() == Kind.INSERT;
    }
    RowFilter condition = mutation.condition();
    return mutation.kind() != Kind.INSERT && (condition == null || condition.matchesRow(row.get()));
  }

  private List<@Nullable Value> getUpdatedRow(
      DecodedMutation mutation, Optional<List<@Nullable Value>> row) {
    List<@Nullable Value> cells = new ArrayList<>();
    if (readColumns.isEmpty()) {
      return cells;
    }
    for (int column : readColumns) {
      cells.add(row.isPresent() ? row.get().get(column) : null);
    }
    for (int i = 0; i < mutation.key().size(); i++) {
      cells.set(schema.keyColumns().get(i), mutation.key().get(i));
    }
    mutation.cells().forEach(cell -> cells.set(cell.column(), cell.value()));
    return cells;
  }

  private void applyMutations(
      List<DecodedMutation> acceptedMutations, long position, long timeMillis) {
    for (DecodedMutation mutation : acceptedMutations) {
      if (mutation.kind() == Kind.DELETE) {
        store.deleteRow(mutation.key());
      } else {
        store.putRow(mutation.key(), mutation.cells(), position, timeMillis);
      }
    }
  }
}
