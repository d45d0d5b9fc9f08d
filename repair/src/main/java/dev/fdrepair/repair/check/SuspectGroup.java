package dev.fdrepair.repair.check;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A violating group that independent errors seldom produce.
 *
 * @param hash a non-negative hash of the rule's determinant values, independent of seeds
 * @param rowCount the number of rows that show the {@link Pattern}
 */
record SuspectGroup(
    int ruleIndex, long hash, List<Value> key, long rowCount, Mode first, Mode second) {
  /** The greatest number of groups in the sample of one {@link Hypothesis}. */
  private static final int SAMPLE_SIZE = 128;

  /** The second value's least share of the rows that hold either value. */
  private static final double MIN_SECOND_VALUE_SHARE = 0.1;

  /** Two values are a tie, which one error explains. */
  private static final int MIN_SCATTERED_VALUE_COUNT = 3;

  /** Longer values are not compared, which also bounds the size of the sample. */
  private static final int MAX_VALUE_LENGTH = 1024;

  private static final int GROUPS_PER_TASK = 4096;

  private static final Reduction<List<SuspectGroup>> SAMPLE_UNION =
      new Reduction<>(
          new RecordCodec<>(SuspectGroup::writeTo, SuspectGroup::readFrom).toListCodec(),
          (left, right) -> selectSample(Stream.concat(left.stream(), right.stream())));

  enum Pattern {
    /** Several rows hold a second value that is no spelling variant of the most frequent one. */
    BIMODAL,
    /** No two rows hold one value, and three values are no spelling variants of each other. */
    SCATTERED
  }

  /** That a rule is false, because too many of its groups have {@code pattern}. */
  record Hypothesis(int ruleIndex, Pattern pattern) {}

  /** A dependent value, and the number of the group's rows that hold it. */
  record Mode(Value value, long rowCount) {}

  /**
   * Returns the covered suspect groups of all workers that have the least hashes, in ascending
   * order of hash. It takes one round. Collective.
   */
  static Map<Hypothesis, List<SuspectGroup>> drawSamples(
      WorkerContext context,
      WorkingTable table,
      Map<Integer, Coverage> coverages,
      List<GroupRows> groups) {
    var determinantIndexes = new BitSet();
    for (Determinant determinant : Determinant.listDeterminants(table.getRuleSet())) {
      determinantIndexes.set(
          determinant.index(),
          determinant.rules().stream().map(Rule::index).anyMatch(coverages::containsKey));
    }
    List<List<SuspectGroup>> sliceSamples =
        context
            .scheduler()
            .mapInParallel(
                Lists.partition(groups, GROUPS_PER_TASK),
                slice -> sampleSlice(table, coverages, determinantIndexes, slice));
    return SAMPLE_UNION
        .reduceAll(context.exchange(), selectSample(sliceSamples.stream().flatMap(List::stream)))
        .stream()
        .collect(Collectors.groupingBy(SuspectGroup::getHypothesis));
  }

  /**
   * Returns a superset of those of {@code ruleIndexes} that have at least {@code minGroupCount}
   * suspect groups, covered or not. It takes one round. Collective.
   */
  static Set<Integer> findFrequentRules(
      WorkerContext context,
      WorkingTable table,
      Set<Integer> ruleIndexes,
      List<GroupRows> groups,
      int minGroupCount) {
    var counts = new AtomicLongArray(table.getRuleSet().rules().size());
    List<List<GroupRows>> slices = Lists.partition(groups, GROUPS_PER_TASK);
    context
        .scheduler()
        .runInParallel(
            slices.size(),
            index -> {
              for (GroupRows group : slices.get(index)) {
                GroupSummary summary = group.summary();
                for (Rule rule : group.determinant().rules()) {
                  if (summary.isViolated(rule.dependent())
                      && counts.get(rule.index()) < minGroupCount
                      && ruleIndexes.contains(rule.index())
                      && detectPattern(table, rule, group, summary).isPresent()) {
                    counts.incrementAndGet(rule.index());
                  }
                }
              }
            });
    long[] localCounts = new long[counts.length()];
    Arrays.setAll(localCounts, rule -> Math.min(minGroupCount, counts.get(rule)));
    long[] totals = context.exchange().sumLongs(localCounts);
    return ruleIndexes.stream()
        .filter(rule -> totals[rule] >= minGroupCount)
        .collect(Collectors.toSet());
  }

  /**
   * Estimates the number of groups that {@code sample} was drawn from, by its greatest hash. The
   * result is exact if the sample is not full.
   */
  static double estimateCount(List<SuspectGroup> sample) {
    return sample.size() < SAMPLE_SIZE
        ? sample.size()
        : (SAMPLE_SIZE - 1) * ((double) Long.MAX_VALUE / sample.getLast().hash);
  }

  Hypothesis getHypothesis() {
    return new Hypothesis(ruleIndex, first.rowCount > 1 ? Pattern.BIMODAL : Pattern.SCATTERED);
  }

  Value encodeId() {
    return GroupIds.encodeGroup(ruleIndex, key);
  }

  private static List<SuspectGroup> sampleSlice(
      WorkingTable table,
      Map<Integer, Coverage> coverages,
      BitSet determinantIndexes,
      List<GroupRows> groups) {
    List<SuspectGroup> suspectGroups = new ArrayList<>();
    for (GroupRows group : groups) {
      if (determinantIndexes.get(group.determinant().index())) {
        addCoveredPatterns(table, coverages, group, suspectGroups);
      }
    }
    return selectSample(suspectGroups.stream());
  }

  private static void addCoveredPatterns(
      WorkingTable table,
      Map<Integer, Coverage> coverages,
      GroupRows group,
      List<SuspectGroup> suspectGroups) {
    GroupSummary summary = group.summary();
    for (Rule rule : group.determinant().rules()) {
      Coverage coverage = coverages.get(rule.index());
      if (coverage != null
          && summary.rowCount() >= coverage.minGroupSize()
          && summary.isViolated(rule.dependent())) {
        detectPattern(table, rule, group, summary).ifPresent(suspectGroups::add);
      }
    }
  }

  private static Optional<SuspectGroup> detectPattern(
      WorkingTable table, Rule rule, GroupRows group, GroupSummary summary) {
    ColumnSummary column = summary.decodeColumn(rule.dependent());
    int repeatedCount = 0;
    for (ValueAggregate aggregate : column.topValues()) {
      repeatedCount += aggregate.rowCount() > 1 ? 1 : 0;
    }
    // A placeholder key has many values under a true rule too, and the pass only clears it.
    boolean mayBeScattered =
        repeatedCount == 0
            && column.distinctCount() == column.rowCount() - column.nullRowCount()
            && column.distinctCount() >= MIN_SCATTERED_VALUE_COUNT
            && !summary.isDispersed(rule.dependent());
    if (repeatedCount < 2 && !mayBeScattered) {
      return Optional.empty();
    }
    List<Mode> modes =
        column.topValues().stream()
            .filter(aggregate -> isComparable(table, rule.dependent(), aggregate.value()))
            .map(aggregate -> new Mode(aggregate.value(), aggregate.rowCount()))
            .sorted(Comparator.comparingLong(Mode::rowCount).reversed())
            .toList();
    return (mayBeScattered ? findScatteredValue(modes) : findSecondMode(modes))
        .map(second -> {
          List<Value> key = group.key().values();
          Mode first = modes.getFirst();
          long rowCount =
              mayBeScattered ? column.distinctCount() : first.rowCount + second.rowCount;
          return new SuspectGroup(rule.index(), hashKey(key), key, rowCount, first, second);
        });
  }

  private static Optional<Mode> findSecondMode(List<Mode> modes) {
    return modes.stream()
        .skip(1)
        .filter(mode ->
            mode.rowCount > 1
                && mode.rowCount
                    >= MIN_SECOND_VALUE_SHARE * (modes.getFirst().rowCount + mode.rowCount)
                && areDissimilar(modes.getFirst(), mode))
        .findFirst();
  }

  private static Optional<Mode> findScatteredValue(List<Mode> modes) {
    return modes.size() >= MIN_SCATTERED_VALUE_COUNT
            && areDissimilar(modes.get(0), modes.get(1))
            && areDissimilar(modes.get(0), modes.get(2))
            && areDissimilar(modes.get(1), modes.get(2))
        ? Optional.of(modes.get(1))
        : Optional.empty();
  }

  private static boolean areDissimilar(Mode left, Mode right) {
    return !ValueSimilarity.isSpellingVariant(left.value, right.value);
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
  private static List<SuspectGroup> selectSample(Stream<SuspectGroup> groups) {
    Map<Hypothesis, Integer> counts = new HashMap<>();
    List<SuspectGroup> sample = new ArrayList<>();
    Comparator<SuspectGroup> order =
        Comparator.comparingLong(SuspectGroup::hash)
            .thenComparingInt(SuspectGroup::ruleIndex)
            .thenComparing(SuspectGroup::encodeId);
    for (SuspectGroup group : groups.distinct().sorted(order).toList()) {
      if (counts.merge(group.getHypothesis(), 1, Integer::sum) <= SAMPLE_SIZE) {
        sample.add(group);
      }
    }
    return sample;
  }

  private static SuspectGroup readFrom(MessageReader reader) {
    int ruleIndex = reader.readInt();
    List<Value> key = reader.readList(reader::readNonNullValue);
    return new SuspectGroup(
        ruleIndex,
        hashKey(key),
        key,
        reader.readVarint(),
        new Mode(reader.readNonNullValue(), reader.readVarint()),
        new Mode(reader.readNonNullValue(), reader.readVarint()));
  }

  private void writeTo(MessageWriter writer) {
    writer.writeVarint(ruleIndex);
    writer.writeList(key, writer::writeValue);
    writer.writeVarint(rowCount);
    for (Mode mode : List.of(first, second)) {
      writer.writeValue(mode.value);
      writer.writeVarint(mode.rowCount);
    }
  }
}
