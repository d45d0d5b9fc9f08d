package dev.fdrepair.client.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.client.load.proto.InsertedRow;
import dev.fdrepair.client.load.proto.NearDuplicateRequest.ComparedColumn;
import dev.fdrepair.client.load.proto.NearDuplicateResponse.Match;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Decides whether inserted keys such as POL-7 repeat stored ones such as 7. The rows 7 and EU-7 of
 * two regions pair too, so the pairs count only if chance cannot explain their cells or their
 * numbers.
 *
 * @param pairs the matches of keys that differ in an affix
 */
record AffixEvidence(List<InsertedRow> sample, List<Match> pairs) {
  /** Chance explains why fewer expected differences of repeating cells are missing. */
  private static final int MIN_EXPECTED_DIFFERENCE_COUNT = 8;

  /**
   * A feed that repeats rows can also update some. This bounds their differences, relative to
   * chance.
   */
  private static final double MAX_DIFFERENCE_RATIO = 0.25;

  /**
   * With at least this many pairs and half of the sample, under 1 in 400 unrelated loads look
   * alike.
   */
  private static final int MIN_PAIR_COUNT = 16;

  /** The share of neighboring numbers that may be stored, relative to that of the sample's own. */
  private static final double MAX_NEIGHBOR_RATIO = 0.25;

  private static final Pattern NUMBER = Pattern.compile("\\d+");

  /**
   * Returns the pairs that are near duplicates.
   *
   * @param pairCounter returns how many of some other keys have a pair
   */
  List<Match> selectNearDuplicates(
      List<ComparedColumn> repeatingColumns, ToLongFunction<List<List<String>>> pairCounter) {
    List<List<ComparedColumn>> columnSets = new ArrayList<>(List.of(repeatingColumns));
    repeatingColumns.forEach(column -> columnSets.add(List.of(column)));
    return columnSets.stream()
        .flatMap(columns -> findEqualPairs(columns).stream())
        .findFirst()
        .orElseGet(() -> haveSparseNumbers(pairCounter) ? pairs : List.of());
  }

  /**
   * Returns the pairs that agree in {@code columns}, if far fewer differ than arbitrary rows do.
   */
  private Optional<List<Match>> findEqualPairs(List<ComparedColumn> columns) {
    List<Integer> indexes = columns.stream().map(ComparedColumn::getColumn).toList();
    List<Match> equalPairs =
        pairs.stream().filter(pair -> pair.getEqualColumnsList().containsAll(indexes)).toList();
    Multiset<List<Long>> rows = HashMultiset.create();
    IntStream.range(0, sample.size())
        .forEach(
            row -> rows.add(columns.stream().map(column -> column.getCellHashes(row)).toList()));
    double equalShare =
        rows.entrySet().stream()
            .mapToDouble(entry -> Math.pow((double) entry.getCount() / rows.size(), 2))
            .sum();
    long pairCount = NearDuplicateCheck.countRows(pairs);
    double expectedDifferenceCount = (1 - equalShare) * pairCount;
    return expectedDifferenceCount >= MIN_EXPECTED_DIFFERENCE_COUNT
            && pairCount - NearDuplicateCheck.countRows(equalPairs)
                <= MAX_DIFFERENCE_RATIO * expectedDifferenceCount
        ? Optional.of(equalPairs)
        : Optional.empty();
  }

  /**
   * Whether the table has the numbers of the sample, but seldom the next ones in their common step.
   */
  private boolean haveSparseNumbers(ToLongFunction<List<List<String>>> pairCounter) {
    long pairCount = NearDuplicateCheck.countRows(pairs);
    if (pairCount < MIN_PAIR_COUNT || 2 * pairCount < sample.size()) {
      return false;
    }
    List<KeyNumber> numbers = pairs.stream().flatMap(pair -> findNumber(pair).stream()).toList();
    BigInteger step =
        numbers.stream()
            .map(number -> number.getValue().subtract(numbers.getFirst().getValue()))
            .reduce(BigInteger.ZERO, BigInteger::gcd);
    return step.signum() > 0
        && pairCounter.applyAsLong(
                numbers.stream().map(number -> number.createNeighbor(step)).toList())
            <= MAX_NEIGHBOR_RATIO * numbers.size() * pairCount / sample.size();
  }

  private Optional<KeyNumber> findNumber(Match pair) {
    List<String> key = sample.get(pair.getSample()).getKeyList();
    return IntStream.range(0, key.size())
        .filter(index -> !key.get(index).equals(pair.getStoredKey(index)))
        .boxed()
        .flatMap(index ->
            NUMBER
                .matcher(key.get(index))
                .results()
                .map(digits -> new KeyNumber(key, index, digits)))
        .findFirst();
  }

  private record KeyNumber(List<String> key, int cellIndex, MatchResult digits) {
    BigInteger getValue() {
      return new BigInteger(digits.group());
    }

    List<String> createNeighbor(BigInteger step) {
      String cell = key.get(cellIndex);
      List<String> neighbor = new ArrayList<>(key);
      neighbor.set(
          cellIndex,
          cell.substring(0, digits.start()) + getValue().add(step) + cell.substring(digits.end()));
      return neighbor;
    }
  }
}
