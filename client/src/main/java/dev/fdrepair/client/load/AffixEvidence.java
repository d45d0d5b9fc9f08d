package dev.fdrepair.client.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.client.load.proto.InsertedRow;
import dev.fdrepair.client.load.proto.NearDuplicateRequest;
import dev.fdrepair.client.load.proto.NearDuplicateRequest.ComparedColumn;
import dev.fdrepair.client.load.proto.NearDuplicateResponse.Match;
import dev.fdrepair.core.Hashes;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  /**
   * The share of neighbors that may agree with a sampled row in a column that counts as evidence.
   */
  private static final double MAX_SHARED_RATIO = 0.75;

  /** A period must recur this often among the pairs, on average. */
  private static final int MIN_PERIOD_REPEAT_COUNT = 4;

  /** Bounds the search for the row number of the lowest sampled key. */
  private static final int MAX_FIRST_ROW_NUMBER = 1 << 20;

  private static final int MAX_PROBED_COUNT = 100;
  private static final int PROBE_COUNT = 11;
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  /**
   * Returns the pairs that are near duplicates.
   *
   * @param hasUniqueColumn whether some column could identify the rows
   * @param pairFinder returns the pairs of some other keys
   */
  List<Match> selectNearDuplicates(
      List<ComparedColumn> repeatingColumns,
      boolean hasUniqueColumn,
      Function<NearDuplicateRequest.Builder, List<Match>> pairFinder) {
    Optional<List<Match>> equalPairs = findEqualPairs(repeatingColumns);
    long pairCount = NearDuplicateCheck.countRows(pairs);
    if (equalPairs.isPresent() || pairCount < MIN_PAIR_COUNT) {
      return equalPairs.orElse(List.of());
    }
    List<KeyNumber> numbers = pairs.stream().flatMap(pair -> findNumber(pair).stream()).toList();
    BigInteger step =
        numbers.stream()
            .map(number -> number.getValue().subtract(numbers.getFirst().getValue()))
            .reduce(BigInteger.ZERO, BigInteger::gcd);
    if (step.signum() == 0) {
      return List.of();
    }
    List<KeyNumber> probed = numbers.subList(0, Math.min(numbers.size(), MAX_PROBED_COUNT));
    List<Match> neighbors = pairFinder.apply(createProbes(probed, step, repeatingColumns));
    for (ComparedColumn column : repeatingColumns) {
      // A column that neighbors share too, such as the product of a range of numbers, proves
      // nothing.
      long sharedCount =
          neighbors.stream()
              .filter(match -> match.getEqualColumnsList().contains(column.getColumn()))
              .count();
      Optional<List<Match>> columnPairs = findEqualPairs(List.of(column));
      if (columnPairs.isPresent()
          && sharedCount <= MAX_SHARED_RATIO * neighbors.size()
          && !(hasUniqueColumn && (isPeriodic(column, numbers) || isRowNumber(column, numbers)))) {
        return columnPairs.get();
      }
    }
    long denseCount =
        neighbors.stream().mapToInt(match -> match.getSample() / PROBE_COUNT).distinct().count();
    boolean areSparse =
        denseCount <= MAX_NEIGHBOR_RATIO * probed.size() * pairCount / sample.size();
    return areSparse && 2 * pairCount >= sample.size() ? pairs : List.of();
  }

  /** Two sources that assign a column by rotation agree in it, although their rows differ. */
  private static boolean isPeriodic(ComparedColumn column, List<KeyNumber> numbers) {
    for (int period = 2; period <= numbers.size() / MIN_PERIOD_REPEAT_COUNT; period++) {
      BigInteger modulus = BigInteger.valueOf(period);
      Map<BigInteger, Long> hashesByRemainder = new HashMap<>();
      if (numbers.stream()
          .allMatch(number -> {
            long hash = column.getCellHashes(number.sample);
            return hashesByRemainder.computeIfAbsent(number.getValue().mod(modulus), _ -> hash)
                == hash;
          })) {
        return true;
      }
    }
    return false;
  }

  /** Two sources also agree in a column that has the key's number, or that minus a constant. */
  private static boolean isRowNumber(ComparedColumn column, List<KeyNumber> numbers) {
    KeyNumber lowest = Collections.min(numbers, Comparator.comparing(KeyNumber::getValue));
    return Stream.concat(
            Stream.of(lowest.getValue()),
            IntStream.range(0, MAX_FIRST_ROW_NUMBER).mapToObj(BigInteger::valueOf))
        .filter(rowNumber -> hasNumber(column, lowest, rowNumber))
        .findFirst()
        .map(lowest.getValue()::subtract)
        .filter(offset ->
            numbers.stream()
                .allMatch(number -> hasNumber(column, number, number.getValue().subtract(offset))))
        .isPresent();
  }

  private static boolean hasNumber(ComparedColumn column, KeyNumber row, BigInteger value) {
    byte[] text = value.toString().getBytes(StandardCharsets.UTF_8);
    return column.getCellHashes(row.sample) == Hashes.hashStable(text, 0, text.length);
  }

  /**
   * Asks for the next number in the common {@code step}, and for the next ten, of which one follows
   * if the last digit is a check digit. Each probe has the cells of its sampled row.
   */
  private static NearDuplicateRequest.Builder createProbes(
      List<KeyNumber> numbers, BigInteger step, List<ComparedColumn> columns) {
    NearDuplicateRequest.Builder request = NearDuplicateRequest.newBuilder();
    for (KeyNumber number : numbers) {
      BigInteger nextTen =
          number.getValue().divide(BigInteger.TEN).add(BigInteger.ONE).multiply(BigInteger.TEN);
      request.addAllKeyCells(number.replaceValue(number.getValue().add(step)));
      for (int digit = 0; digit < PROBE_COUNT - 1; digit++) {
        request.addAllKeyCells(number.replaceValue(nextTen.add(BigInteger.valueOf(digit))));
      }
    }
    for (ComparedColumn column : columns) {
      List<Long> hashes = new ArrayList<>();
      numbers.forEach(number ->
          hashes.addAll(Collections.nCopies(PROBE_COUNT, column.getCellHashes(number.sample))));
      request.addRepeatingColumns(
          ComparedColumn.newBuilder().setColumn(column.getColumn()).addAllCellHashes(hashes));
    }
    return request;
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

  private Optional<KeyNumber> findNumber(Match pair) {
    List<String> key = sample.get(pair.getSample()).getKeyList();
    return IntStream.range(0, key.size())
        .filter(index -> !key.get(index).equals(pair.getStoredKey(index)))
        .boxed()
        .flatMap(index ->
            NUMBER
                .matcher(key.get(index))
                .results()
                .map(digits -> new KeyNumber(pair.getSample(), key, index, digits)))
        .findFirst();
  }

  private record KeyNumber(int sample, List<String> key, int cellIndex, MatchResult digits) {
    BigInteger getValue() {
      return new BigInteger(digits.group());
    }

    List<String> replaceValue(BigInteger value) {
      String cell = key.get(cellIndex);
      List<String> neighbor = new ArrayList<>(key);
      neighbor.set(
          cellIndex, cell.substring(0, digits.start()) + value + cell.substring(digits.end()));
      return neighbor;
    }
  }
}
