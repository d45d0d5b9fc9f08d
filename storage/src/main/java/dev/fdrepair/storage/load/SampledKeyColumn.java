package dev.fdrepair.storage.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.MathContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the sampled rows whose cell in one key column can equal a stored cell. Immutable. */
final class SampledKeyColumn {
  private static final Pattern COUNTER = Pattern.compile("([A-Za-z_-]*)\\d+");
  private static final Pattern LETTER_AFTER_DIGIT = Pattern.compile("\\d[A-Za-z]");

  /** The text before the digits, if all cells are that text and one group of digits. */
  private final byte @Nullable [] counterPrefix;

  private final List<FoldedCell> cells;
  private final Map<String, BitSet> samplesByForm = new HashMap<>();
  private final Map<String, BitSet> samplesByDigitGroup = new HashMap<>();

  /** The {@link #hashDigits} of the cells that are integers, and of the others with one number. */
  private final LongSet integerHashes = new LongOpenHashSet();

  private final LongSet affixedHashes = new LongOpenHashSet();
  private final LongSet characterHashes = new LongOpenHashSet();
  private final Set<MathContext> roundings = new HashSet<>();
  private final boolean hasDate;
  private final boolean hasTextDate;
  private final boolean hasDateInWords;
  private final boolean hasFixedFractionLength;

  /** Whether the cells may be numbers in a base above 10. */
  private final boolean areLettersDigits;

  /**
   * With {@code comparesAffixes}, a cell that {@link FoldedCell#differsInAffix} is a candidate too.
   */
  SampledKeyColumn(List<String> texts, boolean comparesAffixes) {
    cells = texts.stream().map(FoldedCell::new).toList();
    for (int sample = 0; sample < cells.size(); sample++) {
      FoldedCell cell = cells.get(sample);
      for (String form : cell.getForms()) {
        samplesByForm.computeIfAbsent(form, _ -> new BitSet()).set(sample);
      }
      characterHashes.add(cell.hashSignificantCharacters());
      characterHashes.add(cell.getContent().hashSignificantCharacters());
      cell.findRounding().ifPresent(roundings::add);
      Optional<String> digits = cell.findOnlyDigitGroup();
      if (comparesAffixes && digits.isPresent()) {
        samplesByDigitGroup.computeIfAbsent(digits.get(), _ -> new BitSet()).set(sample);
        byte[] bytes = digits.get().getBytes(UTF_8);
        (cell.isInteger() ? integerHashes : affixedHashes).add(hashDigits(bytes, 0, bytes.length));
      }
    }
    counterPrefix = findCounterPrefix(texts);
    areLettersDigits = texts.stream().anyMatch(LETTER_AFTER_DIGIT.asPredicate());
    hasFixedFractionLength =
        cells.stream().mapToInt(FoldedCell::getFractionLength).distinct().count() == 1;
    List<FoldedCell> contents = Lists.transform(cells, FoldedCell::getContent);
    hasDate = contents.stream().anyMatch(FoldedCell::canBeDate);
    hasTextDate = contents.stream().anyMatch(cell -> cell.canBeDate() && !cell.isNumber());
    hasDateInWords = cells.stream().anyMatch(FoldedCell::canBeDateInWords);
  }

  private static byte @Nullable [] findCounterPrefix(List<String> texts) {
    Set<String> prefixes = new HashSet<>();
    for (String text : texts) {
      Matcher matcher = COUNTER.matcher(text);
      if (!matcher.matches()) {
        return null;
      }
      prefixes.add(matcher.group(1));
    }
    return prefixes.size() == 1 ? prefixes.iterator().next().getBytes(UTF_8) : null;
  }

  /**
   * Returns false for a stored cell that has the samples' common prefix and one group of digits. It
   * is in no {@linkplain FoldedCell#canBeOtherNotation other notation} unless it can equal a
   * sample.
   */
  boolean mayHaveOtherNotation(byte[] bytes, int offset, int length) {
    byte[] prefix = counterPrefix;
    if (prefix == null
        || length <= prefix.length
        || !Arrays.equals(prefix, 0, prefix.length, bytes, offset, offset + prefix.length)) {
      return true;
    }
    for (int index = offset + prefix.length; index < offset + length; index++) {
      if (!isDigit(bytes[index])) {
        return true;
      }
    }
    return false;
  }

  FoldedCell getCell(int sample) {
    return cells.get(sample);
  }

  /**
   * A writer that pads fractions pads all of them, so 7.10 beside 8.1 is a line number, not 7.1.
   */
  boolean canEqual(int sample, FoldedCell stored) {
    FoldedCell cell = cells.get(sample);
    return cell.canEqual(stored) && (hasFixedFractionLength || !cell.extendsFraction(stored));
  }

  boolean differsOnlyInPadding(int sample, FoldedCell stored) {
    return cells.get(sample).differsOnlyInPadding(stored, areLettersDigits);
  }

  /** Returns false, without an allocation, for most cells that have no candidate. */
  boolean mayHaveCandidates(byte[] bytes, int offset, int length) {
    boolean isInteger = true;
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] < 0) {
        return true;
      }
      isInteger &= isDigit(bytes[index]);
    }
    LongSet digitHashes = isInteger ? affixedHashes : integerHashes;
    return !roundings.isEmpty()
        || (!digitHashes.isEmpty() && digitHashes.contains(hashDigits(bytes, offset, length)))
        || (length > 0 && FoldedCell.canEndLiteral(bytes[offset + length - 1]))
        || (isInteger ? hasTextDate : hasDate || (hasDateInWords && isDigit(bytes[offset])))
        || characterHashes.contains(FoldedCell.hashSignificantCharacters(bytes, offset, length));
  }

  /** Leading zeros and all other characters leave the hash unchanged. */
  private static long hashDigits(byte[] bytes, int offset, int length) {
    long hash = 0;
    for (int index = offset; index < offset + length; index++) {
      if (isDigit(bytes[index])) {
        hash = 10 * hash + bytes[index] - '0';
      }
    }
    return hash;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  /** Returns a superset of the samples whose cell {@link FoldedCell#canEqual} {@code stored}. */
  BitSet findCandidates(FoldedCell stored) {
    var samples = new BitSet();
    Stream.concat(
            stored.getForms().stream(),
            roundings.stream().flatMap(rounding -> stored.findRoundedForm(rounding).stream()))
        .flatMap(form -> Stream.ofNullable(samplesByForm.get(form)))
        .forEach(samples::or);
    stored.findOnlyDigitGroup().map(samplesByDigitGroup::get).ifPresent(samples::or);
    return samples;
  }
}
