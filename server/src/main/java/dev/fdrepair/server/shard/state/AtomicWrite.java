package dev.fdrepair.server.shard.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.proto.RowMutation.Kind;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.shard.proto.StoredTransactions.PreparedPart;
import dev.fdrepair.server.shard.proto.WriteCommand;
import dev.fdrepair.storage.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Executes the mutations of one write. It evaluates all conditions before it changes the store, so
 * a failed condition leaves nothing to roll back. Runs on the shard's Raft executor.
 */
final class AtomicWrite {
  private final List<DecodedMutation> mutations;
  private final PendingRows pendingRows;

  private AtomicWrite(TableStore store, Schema schema, List<DecodedMutation> mutations) {
    this.mutations = mutations;
    this.pendingRows = new PendingRows(store, schema, mutations);
  }

  /**
   * Applies the write if its conditions hold. Of a transaction's prepare step it applies nothing.
   */
  static WriteResponse executeWrite(
      ShardTable table,
      WriteCommand command,
      List<DecodedMutation> mutations,
      long position,
      ClusterVersion commandVersion) {
    Schema schema = table.getSchema();
    WriteResponse.Builder response = WriteResponse.newBuilder().setPosition(position);
    if (!Iterables.all(mutations, DecodedMutation::isUnconditional)) {
      mutations = new AtomicWrite(table.store(), schema, mutations).selectMutations(response);
    }
    if (command.getMaxRowBytes() > 0
        && RowSizeLimit.isExceeded(table, mutations, command.getMaxRowBytes())) {
      return response.setStatus(WriteResponse.Status.ROW_TOO_LARGE).build();
    }
    if (!command.getRequest().hasPrepare()) {
      applyMutations(table, mutations, command, position, commandVersion);
    }
    return response.build();
  }

  /** Applies the mutations whose conditions held when {@code part} was prepared. */
  static void applyPreparedPart(
      ShardTable table,
      PreparedPart part,
      long commitTime,
      long position,
      ClusterVersion commandVersion) {
    WriteCommand command = part.getCommand();
    List<DecodedMutation> mutations =
        DecodedMutation.decodeCommitted(command.getRequest(), table.getSchema());
    Set<Integer> skippedIndexes = Set.copyOf(part.getResponse().getUnmatchedMutationsList());
    List<Integer> acceptedIndexes =
        IntStream.range(0, mutations.size())
            .boxed()
            .filter(index -> !skippedIndexes.contains(index))
            .toList();
    applyMutations(
        table,
        Lists.transform(acceptedIndexes, mutations::get),
        command.toBuilder().setTimeMillis(Math.max(commitTime, command.getTimeMillis())).build(),
        position,
        commandVersion);
  }

  private static void applyMutations(
      ShardTable table,
      List<DecodedMutation> mutations,
      WriteCommand command,
      long position,
      ClusterVersion commandVersion) {
    int storageVersion = FormatVersion.STORAGE_FILE.getNumber(commandVersion);
    long time = table.participant().toTableTime(command.getTimeMillis());
    for (DecodedMutation mutation : mutations) {
      if (mutation.kind() == Kind.DELETE) {
        table
            .store()
            .deleteRow(mutation.key(), position, commandVersion.hasTombstones() ? time : 0);
      } else {
        table.store().putRow(mutation.key(), mutation.cells(), position, time, storageVersion);
      }
    }
    // Only release 0.2.0 set no limit. Other replicas may have this write without its old values.
    if (command.getMaxRowBytes() == 0) {
      table.store().requestCompaction();
    }
  }

  /** Returns the mutations to apply, and records the failed conditions in {@code response}. */
  private List<DecodedMutation> selectMutations(WriteResponse.Builder response) {

    List<Integer> acceptedIndexes = new ArrayList<>();
    for (int index = 0; index < mutations.size(); index++) {
      DecodedMutation mutation = mutations.get(index);
      if (isConditionMet(mutation)) {
        pendingRows.applyMutation(mutation);
        acceptedIndexes.add(index);
      } else if (mutation.skippable()) {
        response.addUnmatchedMutations(index);
      } else {
        response.addUnmatchedMutations(index).setStatus(WriteResponse.Status.CONDITION_FAILED);
        return List.of();
      }
    }
    return Lists.transform(acceptedIndexes, mutations::get);
  }

  private boolean isConditionMet(DecodedMutation mutation) {
    if (!pendingRows.hasRow(mutation.key())) {
      return mutation.kind() == Kind.PUT || mutation.kind() == Kind.INSERT;
    }
    RowFilter condition = mutation.condition();
    return mutation.kind() != Kind.INSERT
        && (condition == null || condition.matchesRow(pendingRows.getRow(mutation.key())));
  }
}
