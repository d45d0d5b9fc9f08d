package dev.fdrepair.server.shard;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.table.proto.RowMutation.Kind;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.shard.proto.WriteCommand;
import dev.fdrepair.storage.TableStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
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

  /** The columns that the conditions test. The other cells of a pending row are not read. */
  private final List<Integer> readColumns;

  private AtomicWrite(TableStore store, Schema schema, List<DecodedMutation> mutations) {
    this.store = store;
    this.schema = schema;
    this.mutations = mutations;
    this.readColumns =
        mutations.stream()
            .flatMap(mutation -> Stream.ofNullable(mutation.condition()))
            .flatMap(RowFilter::streamColumns)
            .distinct()
            .toList();
  }

  static WriteResponse executeWrite(ShardTable table, WriteCommand command, long position) {
    Schema schema = table.getSchema();
    List<DecodedMutation> mutations = DecodedMutation.decodeAll(command.getRequest(), schema);
    WriteResponse.Builder response = WriteResponse.newBuilder().setPosition(position);
    if (!Iterables.all(mutations, DecodedMutation::isUnconditional)) {
      mutations = new AtomicWrite(table.store(), schema, mutations).selectMutations(response);
    }
    if (command.getMaxRowBytes() > 0
        && RowSizeLimit.isExceeded(table, mutations, command.getMaxRowBytes())) {
      return response.setStatus(WriteResponse.Status.ROW_TOO_LARGE).build();
    }
    for (DecodedMutation mutation : mutations) {
      if (mutation.kind() == Kind.DELETE) {
        table.store().deleteRow(mutation.key());
      } else {
        table.store().putRow(mutation.key(), mutation.cells(), position, command.getTimeMillis());
      }
    }
    // Only release 0.2.0 set no limit. Other replicas may have this write without its old values.
    if (command.getMaxRowBytes() == 0) {
      table.store().requestCompaction();
    }
    return response.build();
  }

  /** Returns the mutations to apply, and records the failed conditions in {@code response}. */
  private List<DecodedMutation> selectMutations(WriteResponse.Builder response) {

    List<DecodedMutation> acceptedMutations = new ArrayList<>();
    for (int index = 0; index < mutations.size(); index++) {
      DecodedMutation mutation = mutations.get(index);
      if (acceptMutation(mutation)) {
        acceptedMutations.add(mutation);
      } else if (mutation.skippable()) {
        response.addUnmatchedMutations(index);
      } else {
        response.addUnmatchedMutations(index).setStatus(WriteResponse.Status.CONDITION_FAILED);
        return List.of();
      }
    }
    return acceptedMutations;
  }

  /** Records the mutation's effect for later conditions, or returns false if its own fails. */
  private boolean acceptMutation(DecodedMutation mutation) {
    Optional<List<@Nullable Value>> row =
        pendingRows.computeIfAbsent(mutation.key(), this::readRow);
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

  private Optional<List<@Nullable Value>> readRow(List<Value> key) {
    List<@Nullable Value> values = store.getRow(key, readColumns);
    if (values == null) {
      return Optional.empty();
    }
    List<@Nullable Value> row = createRow(key);
    for (int i = 0; i < values.size(); i++) {
      row.set(readColumns.get(i), values.get(i));
    }
    return Optional.of(row);
  }

  private List<@Nullable Value> createRow(List<Value> key) {
    List<@Nullable Value> row = Arrays.<@Nullable Value>asList(new Value[schema.getColumnCount()]);
    for (int i = 0; i < key.size(); i++) {
      row.set(schema.keyColumns().get(i), key.get(i));
    }
    return row;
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
    List<@Nullable Value> cells = row.orElseGet(() -> createRow(mutation.key()));
    mutation.cells().forEach(cell -> cells.set(cell.column(), cell.value()));
    return cells;
  }
}
