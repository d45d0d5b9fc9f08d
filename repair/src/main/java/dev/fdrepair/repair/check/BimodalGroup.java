package dev.fdrepair.repair.check;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.ValueTally;
import dev.fdrepair.repair.decision.model.NullMarkers;
import dev.fdrepair.repair.decision.statistics.ValueSimilarity;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A group in which several rows hold a second dependent value that is no spelling variant of the
 * most frequent one.
 *
 * @param hash a non-negative hash of the rule's determinant values, independent of seeds
 */
record BimodalGroup(int ruleIndex, long hash, List<Value> key, Mode first, Mode second) {
  /** The greatest number of groups in the sample of one rule. */
  private static final int SAMPLE_SIZE = 128;

  /** The second value's least share of the rows that hold either value. */
  private static final double MIN_SECOND_VALUE_SHARE = 0.1;

  /** Longer values are not compared, which also bounds the size of the sample. */
  private static final int MAX_VALUE_LENGTH = 1024;

  private static final int GROUPS_PER_TASK = 16_384;

  private static final Reduction<List<BimodalGroup>> SAMPLE_UNION =
      new Reduction<>(
          new RecordCodec<>(BimodalGroup::writeTo, BimodalGroup::readFrom).toListCodec(),
          (left, right) -> selectSample(Stream.concat(left.stream(), right.stream())));

  /** A dependent value, and the number of the group's rows that hold it. */
  record Mode(Value value, long rowCount) {}

  /**
   * Returns, by rule index, the covered bimodal groups of all workers that have the least hashes,
   * in ascending order of hash. It takes one round. Collective.
   */
  static Map<Integer, List<BimodalGroup>> drawSamples(
      WorkerContext context,
      WorkingTable table,
      Map<Integer, Coverage> coverages,
      List<GroupRows> groups) {
    List<List<BimodalGroup>> sliceSamples =
        context
            .scheduler()
            .mapInParallel(
                Lists.partition(groups, GROUPS_PER_TASK),
                slice -> sampleSlice(table, coverages, slice));
    return SAMPLE_UNION
        .reduceAll(context.exchange(), selectSample(sliceSamples.stream().flatMap(List::stream)))
        .stream()
        .collect(Collectors.groupingBy(BimodalGroup::ruleIndex));
  }

  /**
   * Estimates a rule's number of bimodal groups from the greatest hash in its {@code sample}. The
   * result is exact if the sample is not full.
   */
  static double estimateCount(List<BimodalGroup> sample) {
    return sample.size() < SAMPLE_SIZE
        ? sample.size()
        : (SAMPLE_SIZE - 1) * ((double) Long.MAX_VALUE / sample.getLast().hash);
  }

  /** Returns the number of rows that hold either value. */
  long countRows() {
    return first.rowCount + second.rowCount;
  }

  Value encodeId() {
    return GroupIds.encodeGroup(ruleIndex, key);
  }

  private static List<BimodalGroup> sampleSlice(
      WorkingTable table, Map<Integer, Coverage> coverages, List<GroupRows> groups) {
    List<BimodalGroup> bimodalGroups = new ArrayList<>();
    for (GroupRows group : groups) {
      GroupSummary summary = group.summary();
      for (Rule rule : group.determinant().rules()) {
        Coverage coverage = coverages.get(rule.index());
        if (coverage != null
            && summary.rowCount() >= coverage.minGroupSize()
            && summary.isViolated(rule.dependent())) {
          detectModes(table, rule, group, summary.decodeColumn(rule.dependent()).topValues())
              .ifPresent(bimodalGroups::add);
        }
      }
    }
    return selectSample(bimodalGroups.stream());
  }

  private static Optional<BimodalGroup> detectModes(
      WorkingTable table, Rule rule, GroupRows group, List<ValueTally> topValues) {
    List<Mode> modes = new ArrayList<>();
    for (ValueTally tally : topValues) {
      if (tally.rowCount() > 1 && isComparable(table, rule.dependent(), tally.value())) {
        modes.add(new Mode(tally.value(), tally.rowCount()));
      }
    }
    modes.sort(Comparator.comparingLong(Mode::rowCount).reversed());
    for (int i = 1; i < modes.size(); i++) {
      Mode first = modes.getFirst();
      Mode second = modes.get(i);
      if (second.rowCount >= MIN_SECOND_VALUE_SHARE * (first.rowCount + second.rowCount)
          && !ValueSimilarity.isSpellingVariant(first.value, second.value)) {
        List<Value> key = group.key().values();
        return Optional.of(new BimodalGroup(rule.index(), hashKey(key), key, first, second));
      }
    }
    return Optional.empty();
  }

  private static boolean isComparable(WorkingTable table, int column, Value value) {
    return value.getLength() <= MAX_VALUE_LENGTH
        && NullMarkers.isRealValue(table, column, value)
        && !NullMarkers.isDefaultNumber(value);
  }

  private static long hashKey(List<Value> key) {
    long hash = 0;
    for (Value value : key) {
      hash = Hashes.combineHashes(hash, Hashes.hashStable(value.getBytes(), 0, value.getLength()));
    }
    return hash >>> 1;
  }

  /** Several workers may report one group, so duplicates are removed. */
  private static List<BimodalGroup> selectSample(Stream<BimodalGroup> groups) {
    Map<Integer, Integer> countsByRule = new HashMap<>();
    List<BimodalGroup> sample = new ArrayList<>();
    Comparator<BimodalGroup> order =
        Comparator.comparingLong(BimodalGroup::hash)
            .thenComparingInt(BimodalGroup::ruleIndex)
            .thenComparing(BimodalGroup::encodeId);
    for (BimodalGroup group : groups.distinct().sorted(order).toList()) {
      if (countsByRule.merge(group.ruleIndex, 1, Integer::sum) <= SAMPLE_SIZE) {
        sample.add(group);
      }
    }
    return sample;
  }

  private static BimodalGroup readFrom(MessageReader reader) {
    int ruleIndex = reader.readInt();
    List<Value> key = reader.readList(reader::readNonNullValue);
    return new BimodalGroup(
        ruleIndex,
        hashKey(key),
        key,
        new Mode(reader.readNonNullValue(), reader.readVarint()),
        new Mode(reader.readNonNullValue(), reader.readVarint()));
  }

  private void writeTo(MessageWriter writer) {
    writer.writeVarint(ruleIndex);
    writer.writeList(key, writer::writeValue);
    for (Mode mode : List.of(first, second)) {
      writer.writeValue(mode.value);
      writer.writeVarint(mode.rowCount);
    }
  }
}
