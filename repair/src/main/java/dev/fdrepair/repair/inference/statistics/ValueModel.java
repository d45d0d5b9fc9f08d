package dev.fdrepair.repair.inference.statistics;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The prior probability that a correct cell of one column holds a value. Immutable. */
public final class ValueModel {
  /** Fewer sampled NULLs are taken for undetected errors and not for correct values. */
  private static final int MIN_NULL_COUNT = 10;

  /** The cost of a correct NULL in a column whose sample has none. */
  private static final double MAX_NULL_COST = 14;

  /** The pseudocount of an event that the sample does not contain. */
  private static final double PSEUDOCOUNT = 0.5;

  /** A feature whose unknown traits cost less than this is not evaluated. */
  private static final double MIN_TRAIT_COST = 3;

  /** Ranks two anomalous values by how many unknown bigrams they have. */
  private static final double UNKNOWN_BIGRAM_FACTOR = 1;

  /** Lets one real value overturn about as many ignored values as it would NULL cells. */
  private static final double IGNORED_VALUE_COST = 8;

  /** The traits of one kind in the sample, and the cost of having a trait outside them. */
  private record KnownTraits(ValueFeature feature, IntSet codes, double unknownTraitCost) {
    int countUnknownTraits(Value value) {
      return countAbsentCodes(feature.listTraits(value), codes);
    }
  }

  private final Multiset<Value> values;
  private final Predicate<Value> isIgnored;
  private final double nullCost;
  private final double rareValueCost;
  private final double entropy;
  private final KnownTraits bigrams;

  /** In descending order of cost. */
  private final List<KnownTraits> traits;

  ValueModel(ValueSample.ColumnCounts counts, Predicate<Value> isIgnored, long tableRowCount) {
    this.isIgnored = isIgnored;
    values = counts.values();
    int nullCount = counts.nullCount() < MIN_NULL_COUNT ? 0 : counts.nullCount();
    double nullShare = nullCount / (values.size() + nullCount + 1.0);
    nullCost = Math.min(MAX_NULL_COST, -StrictMath.log(nullShare));
    rareValueCost = -StrictMath.log(Math.max(estimateRareShare(), 1.0 / tableRowCount));
    // Sorting makes the rounding of the sum independent of the hash order.
    entropy = values.stream().mapToDouble(this::getFrequencyCost).sorted().average().orElse(0);
    List<KnownTraits> allTraits =
        Arrays.stream(ValueFeature.values()).map(this::collectTraits).toList();
    bigrams = Iterables.find(allTraits, known -> known.feature() == ValueFeature.BIGRAM);
    traits =
        allTraits.stream()
            .filter(known -> known.unknownTraitCost() >= MIN_TRAIT_COST)
            .sorted(Comparator.comparingDouble(KnownTraits::unknownTraitCost).reversed())
            .toList();
  }

  public Set<Value> getSampledValues() {
    return values.elementSet();
  }

  int getSampledCellCount() {
    return values.size();
  }

  /** Returns the mean frequency cost of the column's non-NULL cells. */
  public double getEntropy() {
    return entropy;
  }

  /** Returns the cost of drawing {@code value} from the column, if the value is well-formed. */
  public double getFrequencyCost(@Nullable Value value) {
    if (value == null) {
      return nullCost;
    }
    int count = values.count(value);
    return count < 2 ? rareValueCost : StrictMath.log(values.size() / (count - 1.0));
  }

  /**
   * Returns the additional cost of an ignored value, or of one with a trait that no sampled value
   * has.
   */
  public double getAnomalyCost(@Nullable Value value) {
    if (value != null && isIgnored.test(value)) {
      return IGNORED_VALUE_COST;
    }
    if (value == null
        || value.getLength() > ValueSample.MAX_VALUE_LENGTH
        || values.contains(value)) {
      return 0;
    }
    for (KnownTraits known : traits) {
      if (known.countUnknownTraits(value) > 0) {
        return known.unknownTraitCost()
            + UNKNOWN_BIGRAM_FACTOR * StrictMath.log1p(bigrams.countUnknownTraits(value));
      }
    }
    return 0;
  }

  private static int countAbsentCodes(int[] codes, IntSet set) {
    int count = 0;
    for (int code : codes) {
      count += set.contains(code) ? 0 : 1;
    }
    return count;
  }

  /** The Good-Turing estimate of the share of a value that the sample holds at most once. */
  private double estimateRareShare() {
    double expectedCount = 2.0 * countValuesWithCount(2) / (countValuesWithCount(1) + 1);
    return Math.min(1, expectedCount) / (values.size() + 1);
  }

  private long countValuesWithCount(int count) {
    return values.entrySet().stream().filter(entry -> entry.getCount() == count).count();
  }

  /** Estimates the probability of an unknown trait by leaving out one sampled cell at a time. */
  private KnownTraits collectTraits(ValueFeature feature) {
    var codes = new IntOpenHashSet();
    var repeatedCodes = new IntOpenHashSet();
    // Only a value that introduces a trait can have one that no other cell has.
    List<int[]> possibleExceptions = new ArrayList<>();
    for (Multiset.Entry<Value> entry : values.entrySet()) {
      int[] valueCodes = feature.listTraits(entry.getElement());
      boolean isRepeated = entry.getCount() > 1;
      int previousCodeCount = codes.size();
      for (int code : valueCodes) {
        if (!repeatedCodes.contains(code) && (!codes.add(code) || isRepeated)) {
          repeatedCodes.add(code);
        }
      }
      if (codes.size() > previousCodeCount) {
        possibleExceptions.add(valueCodes);
      }
    }
    long exceptionCount =
        possibleExceptions.stream()
            .filter(valueCodes -> countAbsentCodes(valueCodes, repeatedCodes) > 0)
            .count();
    double cost = StrictMath.log((values.size() + PSEUDOCOUNT) / (exceptionCount + PSEUDOCOUNT));
    return new KnownTraits(feature, codes, cost);
  }
}
