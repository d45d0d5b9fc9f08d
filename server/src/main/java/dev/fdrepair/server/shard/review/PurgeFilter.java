package dev.fdrepair.server.shard.review;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.client.table.proto.ColumnText;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.shard.proto.PurgedRow;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.patch.RowPurge;
import java.util.List;
import java.util.Set;

/** Recognizes the unique values of a purged row by their hashes. Immutable. */
public final class PurgeFilter {
  /** Decisions, votes and histories abbreviate long values, but keep at least this prefix. */
  private static final int HASHED_PREFIX_BYTES = 128;

  private final Set<Long> hashes;

  private PurgeFilter(Set<Long> hashes) {
    this.hashes = hashes;
  }

  public static long hashValue(Value value) {
    return Hashes.hashStable(value.getBytes(), 0, Math.min(value.getLength(), HASHED_PREFIX_BYTES));
  }

  /** Returns what {@code shard} removes from its files. */
  public static RowPurge createPurge(PurgedRow row, Partitioner partitioner, int shard) {
    List<Value> key = row.getKeyList().stream().map(Messages::decodeValue).toList();
    var filter = new PurgeFilter(Set.copyOf(row.getUniqueValueHashesList()));
    return new RowPurge(
        partitioner.getShardOfKey(key) == shard ? key : null,
        filter::isUniqueValue,
        filter::redactBlock);
  }

  private boolean isUniqueValue(Value value) {
    return hashes.contains(hashValue(value));
  }

  private byte[] redactBlock(byte[] block) {
    List<DecisionRecord> decisions;
    try {
      decisions = DecisionBlockFormat.readBlock(block);
    } catch (InvalidProtocolBufferException failure) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, "a decision block is malformed", failure);
    }
    List<DecisionRecord> redacted = decisions.stream().map(this::redactDecision).toList();
    return redacted.equals(decisions)
        ? block
        : DecisionPage.newBuilder().addAllDecisions(redacted).build().toByteArray();
  }

  private DecisionRecord redactDecision(DecisionRecord decision) {
    DecisionRecord.Builder redacted =
        decision.toBuilder()
            .clearKey()
            .addAllKey(Lists.transform(decision.getKeyList(), this::redactText));
    for (ColumnText.Builder cell :
        Iterables.concat(redacted.getChosenBuilderList(), redacted.getSecondBestBuilderList())) {
      if (cell.hasValue()) {
        cell.setValue(redactText(cell.getValue()));
      }
    }
    return redacted.build();
  }

  private String redactText(String text) {
    return isUniqueValue(Value.of(text)) ? RowPurge.REDACTED_VALUE.toString() : text;
  }
}
