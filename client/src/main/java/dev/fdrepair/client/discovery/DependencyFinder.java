package dev.fdrepair.client.discovery;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Doubles;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the dependencies with one or two determinant columns in samples of a dirty table. One task
 * uses an instance.
 */
final class DependencyFinder {
  /**
   * One wrong cell makes two pairs conflict, so this permits errors in about a tenth of the rows.
   */
  private static final double MAX_CONFLICT_SHARE = 0.2;

  private static final int MIN_PAIR_COUNT = 30;
  private static final int MIN_INFORMATIVE_COUNT = 10;

  /**
   * An exact rule leaves at most this share of the conflicts that random pairs have. Errors can be
   * most of those.
   */
  private static final double MAX_EXACT_REMAINDER = 0.7;

  private static final double MAX_APPROXIMATE_REMAINDER = 0.25;

  /** Wrong determinants add about as many conflicts as wrong dependents. */
  private static final double MAX_NOISE_RATIO = 2.2;

  /** A determinant can have errors although its dependent has none. */
  private static final double MIN_TOLERATED_SHARE = 0.005;

  /** See {@link #identifiesByChance}. */
  private static final double MIN_COLLISION_RATIO = 0.3;

  private static final double MAX_MULTI_VALUED_SHARE = 0.01;

  /**
   * Fewer unexplained pairs than this share may have an error in the determinant that explains
   * them.
   */
  private static final double MIN_UNEXPLAINED_SHARE = 0.1;

  /** These pairs refute most candidates of two columns before their groups are built. */
  private static final int SCREENING_PAIR_COUNT = 200;

  private final Scheduler scheduler;
  private final List<Integer> dependents;
  private final Sample uniformSample;
  private final Map<Integer, Sample> groupSamples;
  private final int columnCount;
  private final int[] modes;

  /** By determinant column and dependent. */
  private final Evidence[][] singleEvidence;

  /**
   * By dependent: the conflicts of random pairs, and the least under any determinant, which errors
   * explain.
   */
  private final double[] randomShares;

  private final double[] noiseShares;

  /** By column, the probability that two random rows agree. */
  private final double[] collisionRates;

  /**
   * The upper quartile of the exact rules' conflicts. It bounds the errors of a column that only
   * two columns determine.
   */
  private double typicalNoiseShare;

  /**
   * {@code groupSamples} has whole groups of the columns whose values rarely repeat in {@code
   * uniformSample}.
   */
  DependencyFinder(
      Scheduler scheduler, Schema schema, Sample uniformSample, Map<Integer, Sample> groupSamples) {
    this.scheduler = scheduler;
    this.uniformSample = uniformSample;
    this.groupSamples = groupSamples;
    columnCount = schema.getColumnCount();
    dependents =
        IntStream.range(0, columnCount)
            .filter(column -> !schema.isKeyColumn(column))
            .boxed()
            .toList();
    modes = IntStream.range(0, columnCount).map(this::findMode).toArray();
    singleEvidence = new Evidence[columnCount][];
    randomShares =
        IntStream.range(0, columnCount)
            .mapToDouble(column ->
                measure(List.<int[][]>of(uniformSample.getRows()), column).getConflictShare())
            .toArray();
    noiseShares = new double[columnCount];
    collisionRates =
        IntStream.range(0, columnCount).mapToDouble(this::measureCollisionRate).toArray();
  }

  /**
   * Returns the dependencies of one column of which none follows from the others, and those of two
   * that do not follow from them.
   */
  List<Dependency> findDependencies() {
    List<Integer> columns = IntStream.range(0, columnCount).boxed().toList();
    List<List<int[][]>> groupsByColumn =
        scheduler.mapInParallel(columns, column -> chooseSample(column, column).getGroups(column));
    scheduler.runInParallel(
        columnCount,
        column ->
            singleEvidence[column] =
                columns.stream()
                    .map(dependent -> measure(groupsByColumn.get(column), dependent))
                    .toArray(Evidence[]::new));
    Arrays.setAll(noiseShares, this::estimateNoise);
    List<Dependency> found = new ArrayList<>();
    scheduler
        .mapInParallel(columns, column -> findSingles(column, groupsByColumn.get(column)))
        .forEach(found::addAll);
    ListMultimap<Integer, Dependency> exactByDependent =
        Multimaps.index(
            Iterables.filter(found, dependency -> !dependency.isApproximate()),
            Dependency::dependent);
    List<Dependency> singles = Dependency.removeImplied(found);
    double[] shares =
        exactByDependent.values().stream()
            .mapToDouble(Dependency::conflictShare)
            .sorted()
            .toArray();
    typicalNoiseShare = shares.length == 0 ? MAX_CONFLICT_SHARE : shares[3 * shares.length / 4];
    List<Integer> distinctColumns =
        columns.stream().filter(column -> !hasEarlierEquivalent(column, exactByDependent)).toList();
    List<Dependency> all = new ArrayList<>(singles);
    scheduler
        .mapInParallel(
            distinctColumns,
            first ->
                distinctColumns.stream()
                    .filter(second -> second > first)
                    .map(second -> findComposites(first, second, exactByDependent, singles))
                    .flatMap(List::stream)
                    .toList())
        .forEach(all::addAll);
    return all;
  }

  private static boolean hasEarlierEquivalent(
      int column, ListMultimap<Integer, Dependency> exactByDependent) {
    return IntStream.range(0, column)
        .anyMatch(other ->
            determines(other, column, exactByDependent)
                && determines(column, other, exactByDependent));
  }

  private static boolean determines(
      int column, int dependent, ListMultimap<Integer, Dependency> exactByDependent) {
    return Iterables.any(
        exactByDependent.get(dependent), rule -> rule.determinant().contains(column));
  }

  private List<Dependency> findSingles(int column, List<int[][]> groups) {
    List<Dependency> found = new ArrayList<>();
    for (int dependent : dependents) {
      Evidence evidence = singleEvidence[column][dependent];
      if (dependent != column
          && isSupported(evidence, MAX_EXACT_REMAINDER * randomShares[dependent])) {
        boolean isExact = isExact(evidence, groups, dependent, noiseShares[dependent]);
        if (isExact || isSupported(evidence, MAX_APPROXIMATE_REMAINDER * randomShares[dependent])) {
          found.add(
              new Dependency(
                  List.of(column),
                  dependent,
                  !isExact,
                  evidence.getConflictShare(),
                  Sample.countRepeats(uniformSample.getGroups(column))));
        }
      }
    }
    return found;
  }

  /**
   * Any two attributes of a customer nearly identify that customer. So only those pairs of rows
   * count that no single determinant of the dependent explains, and only exact rules result.
   */
  private List<Dependency> findComposites(
      int first,
      int second,
      ListMultimap<Integer, Dependency> exactByDependent,
      List<Dependency> singles) {
    if (determines(first, second, exactByDependent)
        || determines(second, first, exactByDependent)) {
      return List.of();
    }
    List<Integer> determinant = List.of(first, second);
    Sample sample = chooseSample(first, second);
    List<int[][]> pairs = sample.findPairs(first, second, SCREENING_PAIR_COUNT);
    if (pairs.size() < MIN_PAIR_COUNT) {
      return List.of();
    }
    Supplier<List<int[][]>> groupFinder = Suppliers.memoize(() -> sample.findGroups(first, second));
    BitSet implied = Dependency.computeClosure(determinant, singles, false);
    List<Dependency> found = new ArrayList<>();
    for (int dependent : dependents) {
      if (implied.get(dependent) || identifiesByChance(first, second, dependent)) {
        continue;
      }
      double noiseShare = Math.min(noiseShares[dependent], typicalNoiseShare);
      if (exceedsNoise(measure(pairs, dependent), noiseShare)) {
        continue;
      }
      int[] explainingColumns =
          exactByDependent.get(dependent).stream()
              .mapToInt(rule -> rule.determinant().getFirst())
              .toArray();
      List<int[][]> groups = groupFinder.get();
      double maxShare =
          MAX_EXACT_REMAINDER
              * Doubles.min(
                  randomShares[dependent],
                  singleEvidence[first][dependent].getConflictShare(),
                  singleEvidence[second][dependent].getConflictShare());
      Evidence all = measure(groups, dependent);
      if (!isSupported(all, maxShare)) {
        continue;
      }
      Evidence unexplained =
          Evidence.measureEvidence(
              groups,
              dependent,
              modes[dependent],
              (left, right) -> agreesInAny(left, right, explainingColumns));
      if (unexplained.pairCount() >= MIN_UNEXPLAINED_SHARE * all.pairCount()
          && isSupported(unexplained, maxShare)
          && isExact(unexplained, groups, dependent, noiseShare)
          && !Evidence.hasConcentratedConflicts(groups, dependent)) {
        found.add(
            new Dependency(
                determinant,
                dependent,
                false,
                all.getConflictShare(),
                Sample.countRepeats(uniformSample.findGroups(first, second))));
      }
    }
    return found;
  }

  /**
   * Whether the two columns are attributes of the dependent, with so many more combinations than it
   * has values that they rarely collide.
   */
  private boolean identifiesByChance(int first, int second, int dependent) {
    return singleEvidence[dependent][first].getConflictShare() <= MAX_CONFLICT_SHARE
        && singleEvidence[dependent][second].getConflictShare() <= MAX_CONFLICT_SHARE
        && collisionRates[first] * collisionRates[second]
            <= MIN_COLLISION_RATIO * collisionRates[dependent];
  }

  private double measureCollisionRate(int column) {
    double rowCount = Math.max(1, uniformSample.getRows().length);
    return uniformSample.getGroups(column).stream()
            .mapToDouble(group -> group.length * (group.length - 1.0))
            .sum()
        / (rowCount * rowCount);
  }

  private static boolean agreesInAny(int[] left, int[] right, int[] columns) {
    for (int column : columns) {
      if (left[column] == right[column] && left[column] != Sample.MISSING) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSupported(Evidence evidence, double maxShare) {
    return evidence.pairCount() >= MIN_PAIR_COUNT
        && evidence.informativeCount() >= MIN_INFORMATIVE_COUNT
        && evidence.getConflictShare() <= Math.min(MAX_CONFLICT_SHARE, maxShare);
  }

  private static boolean isExact(
      Evidence evidence, List<int[][]> groups, int dependent, double noiseShare) {
    return !exceedsNoise(evidence, noiseShare)
        && Evidence.measureMultiValuedShare(groups, dependent) <= MAX_MULTI_VALUED_SHARE;
  }

  private static boolean exceedsNoise(Evidence evidence, double noiseShare) {
    return evidence.getConflictShare()
        > MIN_TOLERATED_SHARE + MAX_NOISE_RATIO * noiseShare + 2 * evidence.getStandardError();
  }

  private double estimateNoise(int dependent) {
    return IntStream.range(0, columnCount)
        .filter(column -> column != dependent)
        .mapToObj(column -> singleEvidence[column][dependent])
        .mapToDouble(evidence -> evidence.getConflictShare() + evidence.getStandardError())
        .min()
        .orElse(1);
  }

  /** A group of two columns is whole in the group sample of either. */
  private Sample chooseSample(int first, int second) {
    return groupSamples.getOrDefault(first, groupSamples.getOrDefault(second, uniformSample));
  }

  private Evidence measure(List<int[][]> groups, int dependent) {
    return Evidence.measureEvidence(groups, dependent, modes[dependent], (_, _) -> false);
  }

  private int findMode(int column) {
    return uniformSample.getGroups(column).stream()
        .max(Comparator.comparingInt(group -> group.length))
        .map(group -> group[0][column])
        .orElse(Sample.MISSING);
  }
}
