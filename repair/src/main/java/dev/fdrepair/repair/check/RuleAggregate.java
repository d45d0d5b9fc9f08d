package dev.fdrepair.repair.check;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** The additive part of a {@link RuleReport}, over some of one rule's violating groups. */
record RuleAggregate(
    long groupCount,
    long rowCount,
    long minorityRowCount,
    List<GroupSample> samples,
    List<GroupSample> placeholders) {
  static final RuleAggregate EMPTY = new RuleAggregate(0, 0, 0, List.of(), List.of());
  static final RecordCodec<RuleAggregate> CODEC =
      new RecordCodec<>(RuleAggregate::writeTo, RuleAggregate::readFrom);

  private static final int SAMPLE_COUNT = 3;

  private static final Comparator<GroupSample> SAMPLE_ORDER =
      Comparator.comparingLong(RuleAggregate::countMinorityRows)
          .reversed()
          .thenComparing(
              GroupSample::key, Comparators.lexicographical(Comparator.<Value>naturalOrder()));

  static RuleAggregate ofGroup(List<Value> key, ColumnSummary counts, boolean isPlaceholder) {
    long rowCount = counts.rowCount();
    var sample = new GroupSample(key, rowCount, counts.listValueCounts());
    return new RuleAggregate(
        1,
        rowCount,
        countMinorityRows(sample),
        List.of(sample),
        isPlaceholder ? List.of(sample) : List.of());
  }

  /** Returns the total length of the cells in the samples and placeholders. */
  long countSampleBytes() {
    long byteCount = 0;
    for (GroupSample sample : Iterables.concat(samples, placeholders)) {
      for (Value cell : sample.key()) {
        byteCount += cell.getLength();
      }
      for (ValueCount top : sample.topValues()) {
        byteCount += top.value() == null ? 0 : top.value().getLength();
      }
    }
    return byteCount;
  }

  RuleAggregate addAggregate(RuleAggregate other) {
    return new RuleAggregate(
        groupCount + other.groupCount,
        rowCount + other.rowCount,
        minorityRowCount + other.minorityRowCount,
        SortedLists.mergeFirst(samples, other.samples, SAMPLE_ORDER, SAMPLE_COUNT),
        SortedLists.mergeFirst(placeholders, other.placeholders, SAMPLE_ORDER, SAMPLE_COUNT));
  }

  /** Lists no placeholder if the rule would exceed the rewrite limit even without the largest. */
  RuleReport createReport(int ruleIndex, long applicableRowCount) {
    long explainedRowCount =
        placeholders.isEmpty() ? 0 : countMinorityRows(placeholders.getFirst());
    boolean exceedsLimit =
        new RewriteLimit(RepairOptions.DEFAULT_MAX_REWRITE_SHARE)
            .isExceeded(
                minorityRowCount - explainedRowCount, applicableRowCount - explainedRowCount);
    return new RuleReport(
        ruleIndex,
        applicableRowCount,
        groupCount,
        rowCount,
        minorityRowCount,
        samples,
        exceedsLimit ? List.of() : placeholders);
  }

  private static long countMinorityRows(GroupSample sample) {
    return sample.rowCount() - sample.topValues().getFirst().count();
  }

  private static RuleAggregate readFrom(MessageReader reader) {
    return new RuleAggregate(
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readList(() -> readSample(reader)),
        reader.readList(() -> readSample(reader)));
  }

  private void writeTo(MessageWriter writer) {
    LongStream.of(groupCount, rowCount, minorityRowCount).forEach(writer::writeVarint);
    writer.writeList(samples, sample -> writeSample(sample, writer));
    writer.writeList(placeholders, sample -> writeSample(sample, writer));
  }

  private static GroupSample readSample(MessageReader reader) {
    return new GroupSample(
        reader.readList(reader::readNonNullValue),
        reader.readVarint(),
        reader.readList(() -> new ValueCount(reader.readValue(), reader.readVarint())));
  }

  private static void writeSample(GroupSample sample, MessageWriter writer) {
    writer.writeList(sample.key(), writer::writeValue);
    writer.writeVarint(sample.rowCount());
    writer.writeList(
        sample.topValues(),
        valueCount -> {
          writer.writeValue(valueCount.value());
          writer.writeVarint(valueCount.count());
        });
  }
}
