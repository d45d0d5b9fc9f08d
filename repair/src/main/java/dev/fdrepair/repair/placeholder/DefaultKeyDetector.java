package dev.fdrepair.repair.placeholder;

import com.google.common.collect.Comparators;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a default key from one with a long history, if a directive selects one of its many values.
 * Both have the same counts. A real key lies among other ids, and other groups of the rule have
 * similar histories. A default key has neither property, and the last pass accepted at most one of
 * its rows. Every other key is ambiguous. Immutable, and equal on all workers.
 */
public final class DefaultKeyDetector {
  /** A column with more minority cells is too noisy for a dispersed group to stand out. */
  private static final double MAX_MINORITY_SHARE = 0.3;

  private static final int SAMPLE_SIZE = 1024;

  /** An outlier is over this many times as large as the next smaller group. */
  private static final int OUTLIER_SIZE_RATIO = 4;

  /** A size that more sampled groups reach is usual. */
  private static final int MAX_OUTLIER_COUNT = 3;

  /** One other group with many values may be that of another default key. */
  private static final int MIN_SIMILAR_HISTORY_COUNT = 2;

  private static final DefaultKeyDetector EMPTY =
      new DefaultKeyDetector(List.of(), List.of(), Set.of(), Set.of());

  private static final Reduction<List<SampledGroup>> UNION =
      new Reduction<>(
          new RecordCodec<SampledGroup>(
                  (group, writer) -> {
                    writer.writeVarint(group.ruleIndex);
                    writer.writeFixedLong(group.keyHash);
                    writer.writeVarint(group.rowCount);
                    writer.writeVarint(group.valueCount);
                  },
                  reader ->
                      new SampledGroup(
                          reader.readInt(),
                          reader.readFixedLong(),
                          reader.readVarint(),
                          reader.readVarint()))
              .toListCodec(),
          (left, right) -> Stream.concat(left.stream(), right.stream()).toList());

  private static final Reduction<List<SampledGroup>> LONGEST_HISTORIES =
      new Reduction<>(
          UNION.codec(),
          (left, right) -> selectLongestHistories(UNION.combiner().apply(left, right)));

  /** The {@code valueCount} is 0 unless the group {@linkplain #mayBeHistory may be a history}. */
  private record SampledGroup(int ruleIndex, long keyHash, long rowCount, long valueCount) {}

  /** The sampled groups whose keys resemble no default, in ascending order of their row counts. */
  private final Map<Integer, List<SampledGroup>> samplesByRule;

  /** Of all groups whose keys resemble no default, those with the most values under each rule. */
  private final List<SampledGroup> longestHistories;

  /** The keys that resemble a default, and whose rows the last pass accepted as one entity. */
  private final Set<Long> acceptedKeyHashes;

  /** The keys that resemble a default, and {@linkplain IdSequences lie among other ids}. */
  private final Set<Condition> sequenceKeys;

  private DefaultKeyDetector(
      List<SampledGroup> samples,
      List<SampledGroup> longestHistories,
      Set<Long> acceptedKeyHashes,
      Set<Condition> sequenceKeys) {
    this.sequenceKeys = sequenceKeys;
    this.acceptedKeyHashes = acceptedKeyHashes;
    this.longestHistories = longestHistories;
    samplesByRule =
        samples.stream()
            .distinct()
            .sorted(Comparator.comparingLong(SampledGroup::rowCount))
            .collect(Collectors.groupingBy(SampledGroup::ruleIndex));
  }

  /**
   * Samples the rules under which one of {@code groups} may be a history. Collective. It takes one
   * round if there is none and no key resembles a default, and no round without a directive.
   *
   * @param groups this worker's groups under {@code RowSelection.MINORITY_OR_DISPERSED}
   */
  public static DefaultKeyDetector sampleGroups(
      WorkingTable table, GroupCounter counter, Exchange exchange, List<GroupRows> groups) {
    if (!hasDirective(table)) {
      return EMPTY;
    }
    int ruleCount = table.getRuleSet().rules().size();
    // The last element counts the keys that resemble a default.
    long[] localCounts = new long[ruleCount + 1];
    List<GroupKey> candidateKeys = new ArrayList<>();
    for (GroupRows group : groups) {
      for (Rule rule : group.determinant().rules()) {
        localCounts[rule.index()] += mayBeHistory(group, rule) ? 1 : 0;
      }
      if (isCandidate(group)) {
        Grouping grouping = group.determinant().grouping().withValueColumns(List.of());
        candidateKeys.add(new GroupKey(grouping, group.key().values()));
      }
    }
    localCounts[ruleCount] = candidateKeys.size();
    long[] groupCounts = exchange.sumLongs(localCounts);
    if (Arrays.stream(groupCounts).sum() == 0) {
      return EMPTY;
    }
    int[] rows = TableSample.selectRows(table, counter.getTableRowCount(), SAMPLE_SIZE);
    List<GroupKey> keys = new ArrayList<>();
    List<Rule> rules = new ArrayList<>();
    for (Determinant determinant : counter.getDeterminants()) {
      Grouping grouping = determinant.grouping().withValueColumns(List.of());
      for (Rule rule : determinant.rules()) {
        for (int i = 0; groupCounts[rule.index()] > 0 && i < rows.length; i++) {
          List<Value> key = table.getKey(rows[i], rule);
          if (key != null && !NullMarkers.resemblesDefaultKey(key.getFirst())) {
            keys.add(new GroupKey(grouping, key));
            rules.add(rule);
          }
        }
      }
    }
    return new DefaultKeyDetector(
        UNION.reduceAll(exchange, measureGroups(counter, keys, rules, groups)),
        LONGEST_HISTORIES.reduceAll(exchange, findLongestHistories(groups)),
        findAcceptedKeyHashes(table, exchange, groups),
        groupCounts[ruleCount] == 0
            ? Set.of()
            : IdSequences.shareKeys(
                exchange, IdSequences.selectMembers(counter, candidateKeys, 1)));
  }

  /**
   * Whether the key of {@code group} resembles a default, and a directive selects a value for it.
   */
  private static boolean isCandidate(GroupRows group) {
    List<Value> key = group.key().values();
    return key.size() == 1
        && NullMarkers.resemblesDefaultKey(key.getFirst())
        && !NullMarkers.isMissingValue(key.getFirst())
        && group.determinant().rules().stream()
            .anyMatch(rule ->
                mayBeHistory(group, rule)
                    || (group.summary().isViolated(rule.dependent())
                        && group.summary().decodeColumn(rule.dependent()).preferred() != null));
  }

  public static boolean hasDirective(WorkingTable table) {
    return !table.getRuleSet().preferences().isEmpty() || !table.getRuleSet().trusts().isEmpty();
  }

  /** Whether only a directive keeps {@code group} from indicating a placeholder. */
  public static boolean mayBeHistory(GroupRows group, Rule rule) {
    GroupSummary summary = group.summary();
    return rule.determinant().size() == 1
        && summary.isDispersed(rule.dependent())
        && !summary.indicatesPlaceholder(group.key().values(), rule.dependent());
  }

  /** Whether {@link #isPlaceholder} holds for some sample. */
  public static boolean mayBePlaceholder(GroupRows group, Rule rule) {
    return EMPTY.isPlaceholder(group, rule);
  }

  /** Whether the key of {@code group} identifies nothing under {@code rule}. */
  public boolean isPlaceholder(GroupRows group, Rule rule) {
    List<Value> key = group.key().values();
    return mayBeHistory(group, rule)
        ? NullMarkers.resemblesDefaultKey(key.getFirst())
            && !(isInSequence(group)
                && (resemblesOtherGroups(group, rule) || isAccepted(group, rule)))
        : group.summary().indicatesPlaceholder(key, rule.dependent());
  }

  /**
   * Whether {@code group} may be a history, and the evidence on its key disagrees. Accepted rows
   * prove nothing, since a pass accepts the first few rows of a default key too.
   */
  public boolean isAmbiguous(GroupRows group, Rule rule, TableSample sample) {
    if (!mayBeHistory(group, rule) || !isCandidate(group)) {
      return false;
    }
    boolean hasSimilarGroups = resemblesOtherGroups(group, rule) || isNoisy(rule, sample);
    return isInSequence(group) ? !hasSimilarGroups : hasSimilarGroups || isAccepted(group, rule);
  }

  /** Whether {@code group} may be a history, and its key resembles a default far from other ids. */
  public boolean isIsolated(GroupRows group, Rule rule) {
    return mayBeHistory(group, rule) && isCandidate(group) && !isInSequence(group);
  }

  /** Returns the keys that resemble a default, but whose groups are histories. Collective. */
  public Set<Condition> findRealKeys(Exchange exchange, List<GroupRows> groups) {
    if (sequenceKeys.isEmpty()) {
      return Set.of();
    }
    return IdSequences.shareKeys(
        exchange,
        groups.stream()
            .filter(group -> isCandidate(group) && isInSequence(group))
            .filter(group ->
                group.determinant().rules().stream().noneMatch(rule -> isPlaceholder(group, rule)))
            .map(GroupRows::key)
            .toList());
  }

  private boolean isInSequence(GroupRows group) {
    return sequenceKeys.contains(IdSequences.toCondition(group.key()));
  }

  private boolean isAccepted(GroupRows group, Rule rule) {
    return acceptedKeyHashes.contains(hashKey(rule, group.key()));
  }

  /** Whether {@code valueCount} is far above the row count of each usual group of {@code rule}. */
  public boolean isOutlier(Rule rule, long valueCount) {
    List<SampledGroup> samples = listUsualGroups(rule);
    return !samples.isEmpty() && valueCount > OUTLIER_SIZE_RATIO * samples.getLast().rowCount;
  }

  /** Whether too many groups for outliers have half as many values. A sample may miss them all. */
  private boolean isUsualHistory(Rule rule, long valueCount) {
    return longestHistories.stream()
            .filter(other -> other.ruleIndex == rule.index() && 2 * other.valueCount >= valueCount)
            .count()
        > MAX_OUTLIER_COUNT;
  }

  /** Whether other groups have half as many values, or most have exactly as many rows. */
  private boolean resemblesOtherGroups(GroupRows group, Rule rule) {
    List<SampledGroup> samples = listUsualGroups(rule);
    long rowCount = group.summary().rowCount();
    long valueCount = countValues(group, rule);
    return isUsualHistory(rule, valueCount)
        || samples.stream().filter(other -> 2 * other.valueCount >= valueCount).count()
            >= MIN_SIMILAR_HISTORY_COUNT
        || 2 * samples.stream().filter(other -> other.rowCount == rowCount).count()
            > samples.size();
  }

  private List<SampledGroup> listUsualGroups(Rule rule) {
    List<SampledGroup> samples = samplesByRule.getOrDefault(rule.index(), List.of());
    int count = Math.max(Math.ceilDiv(samples.size(), 2), samples.size() - MAX_OUTLIER_COUNT);
    while (count < samples.size()
        && samples.get(count).rowCount <= OUTLIER_SIZE_RATIO * samples.get(count - 1).rowCount) {
      count++;
    }
    return samples.subList(0, count);
  }

  /** Measures the group of each of {@code keys} under the rule with the same index. Collective. */
  private static List<SampledGroup> measureGroups(
      GroupCounter counter, List<GroupKey> keys, List<Rule> rules, List<GroupRows> groups) {
    Map<Long, Long> valueCountsByHash = new HashMap<>();
    long[] hashes = new long[keys.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = hashKey(rules.get(i), keys.get(i));
      valueCountsByHash.put(hashes[i], 0L);
    }
    for (GroupRows group : groups) {
      for (Rule rule : group.determinant().rules()) {
        if (mayBeHistory(group, rule)) {
          valueCountsByHash.replace(hashKey(rule, group.key()), countValues(group, rule));
        }
      }
    }
    List<GroupSummary> summaries = counter.lookUpGroups(keys);
    List<SampledGroup> samples = new ArrayList<>();
    for (int i = 0; i < hashes.length; i++) {
      samples.add(
          new SampledGroup(
              rules.get(i).index(),
              hashes[i],
              summaries.get(i).rowCount(),
              valueCountsByHash.getOrDefault(hashes[i], 0L)));
    }
    return samples;
  }

  /** Collective. */
  private static Set<Long> findAcceptedKeyHashes(
      WorkingTable table, Exchange exchange, List<GroupRows> groups) {
    List<AcceptedRows> localRows = new ArrayList<>();
    for (GroupRows group : groups) {
      for (Rule rule : group.determinant().rules()) {
        if (mayBeHistory(group, rule)
            && NullMarkers.resemblesDefaultKey(group.key().values().getFirst())) {
          localRows.add(
              AcceptedRows.countRows(table, rule, hashKey(rule, group.key()), group.rows()));
        }
      }
    }
    return AcceptedRows.SUMS.reduceAll(exchange, localRows).stream()
        .filter(AcceptedRows::isOneEntity)
        .map(AcceptedRows::keyHash)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static List<SampledGroup> findLongestHistories(List<GroupRows> groups) {
    List<SampledGroup> histories = new ArrayList<>();
    for (GroupRows group : groups) {
      for (Rule rule : group.determinant().rules()) {
        if (mayBeHistory(group, rule)
            && !NullMarkers.resemblesDefaultKey(group.key().values().getFirst())) {
          histories.add(
              new SampledGroup(
                  rule.index(),
                  hashKey(rule, group.key()),
                  group.summary().rowCount(),
                  countValues(group, rule)));
        }
      }
    }
    return selectLongestHistories(histories);
  }

  private static List<SampledGroup> selectLongestHistories(List<SampledGroup> histories) {
    Comparator<SampledGroup> order =
        Comparator.comparingLong(SampledGroup::valueCount).thenComparingLong(SampledGroup::keyHash);
    Map<Integer, List<SampledGroup>> historiesByRule =
        histories.stream()
            .distinct()
            .collect(
                Collectors.groupingBy(
                    SampledGroup::ruleIndex, Comparators.greatest(MAX_OUTLIER_COUNT + 1, order)));
    return historiesByRule.values().stream().flatMap(List::stream).toList();
  }

  private static long countValues(GroupRows group, Rule rule) {
    return group.summary().decodeColumn(rule.dependent()).distinctCount();
  }

  private static long hashKey(Rule rule, GroupKey key) {
    Value id = GroupIds.encodeGroup(rule.index(), key.values());
    return Hashes.hashStable(id.getBytes(), 0, id.getLength());
  }

  public static boolean isNoisy(Rule rule, TableSample sample) {
    ValueModel keys = sample.getModel(rule.determinant().getFirst());
    return Math.min(keys.getMinorityCellShare(), keys.getMinorityValueShare()) >= MAX_MINORITY_SHARE
        || sample.getModel(rule.dependent()).getMinorityCellShare() >= MAX_MINORITY_SHARE;
  }
}
