package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The sources that write one column in a format of their own, such as upper case, without hyphens
 * or truncated to 12 bytes. It is learned from all sampled rows, whether or not they conflict.
 * Immutable.
 *
 * <p>A <em>format</em> is a set of features: one bit for each class of character that a value has,
 * and one for each length that it exceeds. The empty set stands for no value.
 */
final class SourceFormats {

  private static final String PUNCTUATION = " -./,(':+_@#";
  private static final int LOWER_CASE_BIT = PUNCTUATION.length();
  private static final int UPPER_CASE_BIT = LOWER_CASE_BIT + 1;
  private static final int DIGIT_BIT = UPPER_CASE_BIT + 1;
  private static final int NON_ASCII_BIT = DIGIT_BIT + 1;
  private static final int OTHER_CHARACTER_BIT = NON_ASCII_BIT + 1;
  private static final int LEADING_ZERO_BIT = OTHER_CHARACTER_BIT + 1;
  private static final int OUTER_SPACE_BIT = LEADING_ZERO_BIT + 1;
  private static final int FIRST_LENGTH_BIT = OUTER_SPACE_BIT + 1;

  private static final long[] FEATURES_BY_BYTE =
      IntStream.range(0, 1 << Byte.SIZE).mapToLong(code -> 1L << classifyByte(code)).toArray();

  /** A source has a format if it departs from it this many times less often than the others do. */
  static final double MIN_CONSISTENCY_RATIO = 10;

  /** The cost of a source's sampled values being as consistent by chance must exceed this. */
  static final double MIN_SIGNIFICANCE = 7;

  /** By feature, the sources that write it in nearly all values, unlike most sources. */
  private final long[] addingSources;

  /** By feature, the sources that write it in nearly no value, unlike most sources. */
  private final long[] removingSources;

  private final long deviatingFeatures;
  private final SourceWords words;

  /**
   * Learns from the sampled {@code cells}, whose rows have {@code sourceMasks}. Each value of a
   * source counts once, because a source with few values of its own has no format of its own.
   */
  SourceFormats(List<SampledColumn.Cell> cells, long[] sourceMasks, int sourceCount) {
    var countedHashes = new LongOpenHashSet(cells.size());
    int[] valueCounts = new int[sourceCount];
    List<List<Value>> valuesBySource =
        Stream.<List<Value>>generate(ArrayList::new).limit(sourceCount).toList();
    int[][] countsByFeature = new int[Long.SIZE][sourceCount];
    for (int row = 0; row < cells.size(); row++) {
      long format = cells.get(row).computeLoadedFormat();
      Value value = cells.get(row).value();
      long hash =
          Hashes.combineHashes(
              Hashes.combineHashes(sourceMasks[row], format), Objects.hashCode(value));
      if (format != 0 && sourceMasks[row] != 0 && countedHashes.add(hash)) {
        int source = Long.numberOfTrailingZeros(sourceMasks[row]);
        valueCounts[source]++;
        if (value != null) {
          valuesBySource.get(source).add(value);
        }
        for (long rest = format; rest != 0; rest &= rest - 1) {
          countsByFeature[Long.numberOfTrailingZeros(rest)][source]++;
        }
      }
    }
    words = new SourceWords(valuesBySource);
    addingSources = new long[Long.SIZE];
    removingSources = new long[Long.SIZE];
    long features = 0;
    int[] zeroCounts = new int[sourceCount];
    for (int feature = 0; feature < Long.SIZE; feature++) {
      int[] counts = countsByFeature[feature];
      // No source deviates in a feature that all values have, or none.
      if (Arrays.equals(counts, valueCounts) || Arrays.equals(counts, zeroCounts)) {
        continue;
      }
      removingSources[feature] = findDeviatingSources(valueCounts, counts);
      for (int source = 0; source < sourceCount; source++) {
        counts[source] = valueCounts[source] - counts[source];
      }
      addingSources[feature] = findDeviatingSources(valueCounts, counts);
      features |= (addingSources[feature] | removingSources[feature]) == 0 ? 0 : 1L << feature;
    }
    deviatingFeatures = features;
  }

  /** Returns the features of {@code value}. */
  static long computeFormat(Value value) {
    byte[] bytes = value.getBytes();
    if (bytes.length == 0) {
      return 0;
    }
    long format = ((1L << Math.min(bytes.length, Long.SIZE - 1)) - 1) << FIRST_LENGTH_BIT;
    for (byte character : bytes) {
      format |= FEATURES_BY_BYTE[Byte.toUnsignedInt(character)];
    }
    return format
        | (bytes[0] == '0' ? 1L << LEADING_ZERO_BIT : 0)
        | (bytes[0] == ' ' || bytes[bytes.length - 1] == ' ' ? 1L << OUTER_SPACE_BIT : 0);
  }

  /**
   * Returns the mask of the sources whose format has a feature or a word in which {@code value}
   * differs from {@code original}.
   */
  long findSources(Value value, Value original) {
    long sourceMask = words.findSources(value, original);
    if (deviatingFeatures == 0) {
      return sourceMask;
    }
    long format = computeFormat(value);
    for (long rest = (format ^ computeFormat(original)) & deviatingFeatures;
        rest != 0;
        rest &= rest - 1) {
      int feature = Long.numberOfTrailingZeros(rest);
      sourceMask |= ((format & (1L << feature)) != 0 ? addingSources : removingSources)[feature];
    }
    return sourceMask;
  }

  /**
   * Returns the sources in which an event is significantly rarer than in the median of the others.
   * What more than half of the sources do is therefore no deviation.
   */
  private static long findDeviatingSources(int[] valueCounts, int[] eventCounts) {
    double[] shares = new double[valueCounts.length];
    int shareCount = 0;
    for (int source = 0; source < valueCounts.length; source++) {
      if (valueCounts[source] > 0) {
        shares[shareCount++] = eventCounts[source] / (valueCounts[source] + 0.1);
      }
    }
    Arrays.sort(shares, 0, shareCount);
    // The lower median of the others, given that the tested source is below it.
    double usualShare = shareCount == 0 ? 0 : shares[shareCount / 2];
    long sourceMask = 0;
    for (int source = 0; source < valueCounts.length; source++) {
      if (MIN_CONSISTENCY_RATIO * eventCounts[source] <= usualShare * valueCounts[source]
          && -StrictMath.log1p(-usualShare) * valueCounts[source] > MIN_SIGNIFICANCE) {
        sourceMask |= 1L << source;
      }
    }
    return sourceMask;
  }

  private static int classifyByte(int code) {
    if (code > Byte.MAX_VALUE) {
      return NON_ASCII_BIT;
    }
    if (Character.isLetter(code)) {
      return Character.isLowerCase(code) ? LOWER_CASE_BIT : UPPER_CASE_BIT;
    }
    int index = PUNCTUATION.indexOf(code);
    return index >= 0 ? index : Character.isDigit(code) ? DIGIT_BIT : OTHER_CHARACTER_BIT;
  }
}
