package dev.fdrepair.repair.check;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.KeyCandidates;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rows of one batch with the reference table of one rule. Counting cannot find the
 * groups whose rows agree with each other on a wrong value.
 */
public final class ReferenceMismatches {
  private static final int NO_CODE = -1;

  private final RuleSet rules;
  private final Rule rule;
  private final List<ColumnVector> keyColumns;
  private final ColumnVector dependent;
  private final List<BatchGroup> groups = new ArrayList<>();
  private final BitSet mismatchedRows = new BitSet();

  /** For each key column, numbers the distinct pairs of a key prefix's number and a code. */
  private final List<Long2IntOpenHashMap> prefixNumbers;

  /**
   * The groups of one rule whose rows all have the same value, which is not the reference's.
   *
   * @param samples the first of them by key
   */
  public record UnanimousGroups(long groupCount, long rowCount, List<GroupSample> samples) {}

  /** The rows of one group in one batch. */
  private static final class BatchGroup {
    final List<Value> key;
    final @Nullable Value referenceValue;
    final int firstCode;
    int matchingCode = NO_CODE;
    int rowCount;
    boolean isMixed;

    BatchGroup(List<Value> key, @Nullable Value referenceValue, int firstCode) {
      this.key = key;
      this.referenceValue = referenceValue;
      this.firstCode = firstCode;
    }
  }

  /** Some rows of one group, and unless they differ, their dependent value. */
  private record GroupPart(long rowCount, boolean isMixed, @Nullable Value value) {
    static final Reduction<GroupPart> UNION =
        new Reduction<>(
            new RecordCodec<>(
                GroupPart::writeTo,
                reader ->
                    new GroupPart(reader.readVarint(), reader.readBoolean(), reader.readValue())),
            GroupPart::addPart);

    GroupPart addPart(GroupPart other) {
      boolean isUnionMixed = isMixed || other.isMixed || !Objects.equals(value, other.value);
      return new GroupPart(rowCount + other.rowCount, isUnionMixed, isUnionMixed ? null : value);
    }

    void writeTo(MessageWriter writer) {
      writer.writeVarint(rowCount);
      writer.writeBoolean(isMixed);
      writer.writeValue(value);
    }
  }

  private ReferenceMismatches(RowBatch batch, RuleSet rules, Rule rule) {
    this.rules = rules;
    this.rule = rule;
    keyColumns = rule.determinant().stream().map(batch::getColumn).toList();
    dependent = batch.getColumn(rule.dependent());
    prefixNumbers = keyColumns.stream().map(_ -> new Long2IntOpenHashMap()).toList();
    // Reviewers resolve few groups, whereas a reference table lists most.
    BitSet rows =
        rule.referenceTable() == null
            ? KeyCandidates.findRows(
                batch,
                rule.determinant(),
                rules.referenceValues().getOrDefault(rule.index(), Map.of()).keySet())
            : null;
    if (rows == null || !rows.isEmpty()) {
      BitSet applicableRows = ApplicableRows.findRows(batch, rules, rule);
      if (rows != null) {
        applicableRows.and(rows);
      }
      applicableRows.stream().forEach(this::addRow);
    }
  }

  /**
   * Returns the rows in a group of {@code rule} whose dependent differs from the reference value.
   */
  public static BitSet findRows(RowBatch batch, RuleSet rules, Rule rule) {
    return rules.referenceValues().containsKey(rule.index())
        ? new ReferenceMismatches(batch, rules, rule).mismatchedRows
        : new BitSet();
  }

  /** Returns the same result on all workers, each of which must call it. */
  public static UnanimousGroups findUnanimousGroups(WorkerContext context, Rule rule) {
    Map<Value, GroupPart> localParts = new ConcurrentHashMap<>();
    context
        .scheduler()
        .runInParallel(
            context.batches().size(),
            batch ->
                new ReferenceMismatches(context.batches().get(batch), context.rules(), rule)
                    .addParts(localParts));
    RuleAggregate localAggregate = RuleAggregate.EMPTY;
    for (Map.Entry<Value, GroupPart> entry :
        GroupPart.UNION.reduceAtOwners(context.exchange(), localParts).entrySet()) {
      var reader = new MessageReader(entry.getKey().getBytes());
      List<Value> key = reader.readList(reader::readNonNullValue);
      GroupPart group = entry.getValue();
      if (!group.isMixed()
          && !Objects.equals(group.value(), context.rules().findReferenceValue(rule, key))) {
        var sample =
            new GroupSample(
                key, group.rowCount(), List.of(new ValueCount(group.value(), group.rowCount())));
        localAggregate =
            localAggregate.addAggregate(
                new RuleAggregate(1, group.rowCount(), 0, List.of(sample), List.of()));
      }
    }
    RuleAggregate aggregate =
        new Reduction<>(RuleAggregate.CODEC, RuleAggregate::addAggregate)
            .reduceAll(context.exchange(), localAggregate);
    return new UnanimousGroups(aggregate.groupCount(), aggregate.rowCount(), aggregate.samples());
  }

  /** Whether {@code rule} has a reference table that decides no row of the table. Collective. */
  public static boolean hasUnmatchedReference(WorkerContext context, Rule rule) {
    if (rule.referenceTable() == null) {
      return false;
    }
    boolean hasMatch =
        context.batches().stream()
            .flatMap(batch -> new ReferenceMismatches(batch, context.rules(), rule).groups.stream())
            .anyMatch(group -> group.referenceValue != null);
    return context.exchange().sumLongs(hasMatch ? 1 : 0)[0] == 0;
  }

  private void addRow(int row) {
    int code = dependent.getCode(row);
    BatchGroup group = findOrCreateGroup(row, code);
    if (group.referenceValue == null) {
      return;
    }
    group.rowCount++;
    // One value can have several codes, so different codes do not imply different values.
    if (!group.isMixed && code != group.firstCode) {
      group.isMixed =
          !Objects.equals(dependent.decodeValue(code), dependent.decodeValue(group.firstCode));
    }
    if (code != group.matchingCode && group.referenceValue.equals(dependent.decodeValue(code))) {
      group.matchingCode = code;
    }
    if (code != group.matchingCode) {
      mismatchedRows.set(row);
    }
  }

  private BatchGroup findOrCreateGroup(int row, int dependentCode) {
    int number = 0;
    for (int i = 0; i < keyColumns.size(); i++) {
      Long2IntOpenHashMap numbers = prefixNumbers.get(i);
      number =
          numbers.computeIfAbsent(
              ((long) number << Integer.SIZE) | keyColumns.get(i).getCode(row),
              _ -> numbers.size());
    }
    if (number == groups.size()) {
      List<Value> key =
          keyColumns.stream().map(column -> requireNonNull(column.getValue(row))).toList();
      groups.add(new BatchGroup(key, rules.findReferenceValue(rule, key), dependentCode));
    }
    return groups.get(number);
  }

  private void addParts(Map<Value, GroupPart> parts) {
    for (BatchGroup group : groups) {
      if (group.referenceValue != null) {
        var key = new MessageWriter();
        key.writeList(group.key, key::writeValue);
        parts.merge(
            Value.wrap(key.toByteArray()),
            new GroupPart(group.rowCount, group.isMixed, dependent.decodeValue(group.firstCode)),
            GroupPart::addPart);
      }
    }
  }
}
