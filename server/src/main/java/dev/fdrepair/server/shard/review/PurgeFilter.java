package dev.fdrepair.server.shard.review;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.client.table.proto.ColumnText;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.shard.proto.PurgedRow;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.patch.RowPurge;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Recognizes the unique values of a purged row by their columns and hashes. Immutable. */
public final class PurgeFilter implements RowPurge.UniqueValues {
  /** Decisions, votes and histories abbreviate long values, but keep at least this prefix. */
  private static final int HASHED_PREFIX_BYTES = 128;

  /** The column of a value whose request names none, because its sender has version 8. */
  private static final int ANY_COLUMN = -1;

  private final SetMultimap<Long, Integer> columnsByHash = HashMultimap.create();

  /** It is empty if the sender has version 8, and then the prefixes decide. */
  private final Set<Long> textHashes;

  private final ListMultimap<Integer, PurgedRow.RuleColumns> rulesByIndex;

  private PurgeFilter(PurgedRow row) {
    for (int index = 0; index < row.getUniqueValueHashesCount(); index++) {
      columnsByHash.put(
          row.getUniqueValueHashes(index),
          row.getUniqueValueColumnsCount() == 0 ? ANY_COLUMN : row.getUniqueValueColumns(index));
    }
    textHashes = Set.copyOf(row.getUniqueTextHashesList());
    rulesByIndex = Multimaps.index(row.getRulesList(), PurgedRow.RuleColumns::getIndex);
  }

  public static long hashPrefix(Value value) {
    return Hashes.hashStable(value.getBytes(), 0, Math.min(value.getLength(), HASHED_PREFIX_BYTES));
  }

  /** Returns what {@code shard} removes from its files. */
  public static RowPurge createPurge(PurgedRow row, Partitioner partitioner, int shard) {
    List<Value> key = row.getKeyList().stream().map(Messages::decodeValue).toList();
    var filter = new PurgeFilter(row);
    return new RowPurge(
        partitioner.getShardOfKey(key) == shard ? key : null,
        filter,
        Set.copyOf(row.getDryRunOperationIdsList())::contains,
        filter::redactBlock);
  }

  @Override
  public boolean containsCell(int column, Value value) {
    return containsPrefix(column, value)
        && (textHashes.isEmpty()
            || textHashes.contains(RowPurge.hashCell(column, value))
            || textHashes.contains(
                RowPurge.hashCell(column, Value.of(ReviewMessages.truncateValue(value)))));
  }

  private boolean containsPrefix(int column, Value value) {
    Set<Integer> columns = columnsByHash.get(hashPrefix(value));
    return columns.contains(column) || columns.contains(ANY_COLUMN);
  }

  @Override
  public boolean containsDependent(int ruleIndex, Value value) {
    return containsRuleCell(ruleIndex, value, rule -> Stream.of(rule.getDependent()));
  }

  /**
   * A log does not record the version of its rules, so each rule that has ever had {@code
   * ruleIndex} counts. If no such rule is known, every column does.
   */
  private boolean containsRuleCell(
      int ruleIndex, Value value, Function<PurgedRow.RuleColumns, Stream<Integer>> columnSelector) {
    List<PurgedRow.RuleColumns> rules = rulesByIndex.get(ruleIndex);
    return columnsByHash.containsKey(hashPrefix(value))
        && (rules.isEmpty()
            || rules.stream()
                .flatMap(columnSelector)
                .anyMatch(column -> containsCell(column, value)));
  }

  private byte[] redactBlock(byte[] block) {
    List<DecisionRecord> decisions;
    try {
      decisions = DecisionBlockFormat.readBlock(block);
    } catch (InvalidProtocolBufferException failure) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, "a decision block is malformed", failure);
    }
    List<DecisionRecord> redacted = decisions.stream().map(this::redactDecision).toList();
    return redacted.equals(decisions) && decisions.stream().noneMatch(this::canHideValue)
        ? block
        : DecisionPage.newBuilder().addAllDecisions(redacted).build().toByteArray();
  }

  /**
   * A block can have more of a value than the truncation that its record shows, and the rest can be
   * what distinguishes a purged value. A block that is written from the records has only the
   * truncation.
   */
  private boolean canHideValue(DecisionRecord decision) {
    return Stream.concat(
            decision.getKeyList().stream(),
            Stream.concat(decision.getChosenList().stream(), decision.getSecondBestList().stream())
                .map(ColumnText::getValue))
        .anyMatch(text ->
            ReviewMessages.findTruncatedPrefix(text).isPresent()
                && columnsByHash.containsKey(hashPrefix(Value.of(text))));
  }

  private DecisionRecord redactDecision(DecisionRecord decision) {
    DecisionRecord.Builder redacted = decision.toBuilder();
    for (int index = 0; index < decision.getKeyCount(); index++) {
      if (isUniqueKeyCell(decision, index)) {
        redacted.setKey(index, RowPurge.REDACTED_VALUE.toString());
      }
    }
    for (ColumnText.Builder cell :
        Iterables.concat(redacted.getChosenBuilderList(), redacted.getSecondBestBuilderList())) {
      if (cell.hasValue() && containsCell(cell.getColumn(), Value.of(cell.getValue()))) {
        cell.setValue(RowPurge.REDACTED_VALUE.toString());
      }
    }
    return redacted.build();
  }

  private boolean isUniqueKeyCell(DecisionRecord decision, int index) {
    return containsRuleCell(
        decision.getRuleIndex(),
        Value.of(decision.getKey(index)),
        rule -> rule.getDeterminantList().stream().skip(index).limit(1));
  }
}
