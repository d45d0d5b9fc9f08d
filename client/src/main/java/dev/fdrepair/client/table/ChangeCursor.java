package dev.fdrepair.client.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.proto.ChangePositions;
import dev.fdrepair.client.table.proto.CutState;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A point in the sequence of a table's changes: one log position per shard, which divide no
 * transaction. Its text is opaque.
 */
public record ChangeCursor(ChangePositions positions) {
  /** Keeps a command line from reading the text as an option. */
  private static final String PREFIX = "c";

  /** Parses the result of {@link #toString}, or throws INVALID_INPUT. */
  public static ChangeCursor parseText(String text) {
    try {
      checkArgument(text.startsWith(PREFIX));
      return new ChangeCursor(
          ChangePositions.parseFrom(
              Base64.getUrlDecoder().decode(text.substring(PREFIX.length()))));
    } catch (IllegalArgumentException | InvalidProtocolBufferException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected the cursor that `export` or `changes` has returned",
          failure);
    }
  }

  /** A recovery may come between the steps, so the earlier id then makes the cursor expire. */
  static ChangeCursor fetchCursor(TableContext table) {
    long recoveryOperationId = readRecoveryOperationId(table);
    List<Integer> shards = IntStream.range(0, table.partitioner().getShardCount()).boxed().toList();
    List<CutState> cut =
        table
            .awaitPage(
                CutSearch.fetchCut(
                    List.of(
                        CutSearch.Target.create(
                            table, table.createSelector().build(), shards, CutKind.IMMEDIATE))))
            .getFirst();
    return new ChangeCursor(
        ChangePositions.newBuilder()
            .setTableId(table.getTableId())
            .setRecoveryOperationId(recoveryOperationId)
            .setHistory(Timelines.extractCurrentTimeline(readHistory(table)))
            .addAllPositions(Lists.transform(cut, CutState::getPosition))
            .build());
  }

  /** The positions of a shard continue those of its parent, so a cursor outlives a split. */
  long getPosition(int shard, int shardCount) {
    return positions.getPositions(shard / (shardCount / positions.getPositionsCount()));
  }

  void checkTable(TableContext table) {
    if (positions.getTableId() != table.getTableId()
        || positions.getRecoveryOperationId() != readRecoveryOperationId(table)
        || !Timelines.includesHistory(readHistory(table), positions.getHistory())
        || positions.getPositionsCount() == 0
        || table.getShardCount() % positions.getPositionsCount() != 0) {
      throw new FdRepairException(
          ErrorCode.VERSION_EXPIRED,
          "the cursor is of another table, or precedes a drop, a restore or a recovery of \"%s\"; start again from an export"
              .formatted(table.descriptor().getName()));
    }
  }

  /** The descriptor of a handle is as old as the handle, so this asks the controller. */
  private static long readRecoveryOperationId(TableContext table) {
    TableDescriptor current =
        table.await(table.client().getController().getTable(table.descriptor().getName()));
    table.checkSameTable(current.getTableId());
    return current.getRecoveryOperationId();
  }

  private static ShardMapChanges readHistory(TableContext table) {
    return table.await(table.client().getController().readShardMap()).getChanges();
  }

  @Override
  public String toString() {
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(positions.toByteArray());
  }
}
