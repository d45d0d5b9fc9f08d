package dev.fdrepair.client.load;

import com.google.common.primitives.Booleans;
import dev.fdrepair.client.load.proto.DateLayoutSummary;
import dev.fdrepair.client.load.proto.KeyColumnSummary;
import dev.fdrepair.client.load.proto.SpellingDifference;
import dev.fdrepair.core.table.KeyDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether two cells of one key column are one date. Each cell is read like the column's
 * other cells of its layout; cells of any other form are no evidence.
 */
public record DateKeyComparison(KeyColumnSummary stored, KeyColumnSummary loaded) {
  /** Fewer invalid dates, or a smaller share of a layout's rows, can be typing errors. */
  private static final int MIN_CODE_ROWS = 2;

  private static final double MIN_CODE_SHARE = 0.02;

  /** Few codes are month names by chance, whereas a subtotal can have the layout of Jan 2026. */
  private static final double MIN_NAMED_CODE_SHARE = 0.5;

  /** A smaller share of other days among first days can be typing errors. */
  private static final double MIN_DAY_SHARE = 0.02;

  private static final int MIN_CODE_INDICATORS = 2;
  private static final int MIN_SWAPPED_VALUES = 4;
  private static final int MIN_SERIES_MONTHS = 4;
  private static final int MIN_SERIAL_NUMBERS = 10;

  /** The bit set of 1 to 31. */
  private static final long ALL_DAYS = 0xFFFF_FFFEL;

  /**
   * Returns AMBIGUOUS_DATE, UNLIKELY_DATE, or null if the cells are different dates. If only one of
   * them is stored, it is {@code first}.
   */
  public SpellingDifference.@Nullable Kind compareDates(
      KeyDate first, boolean isFirstStored, KeyDate second, boolean isSecondStored) {
    if (!first.hasEqualReading(second, /* requiresEqualOrder= */ false)) {
      return null;
    }
    boolean needsMonthEvidence =
        (first.isMonth() || second.isMonth())
            && (first.isMonth() != second.isMonth() || first.isNumber() || second.isNumber());
    if (needsMonthEvidence && !(hasMonthLayout(first) && hasMonthLayout(second))) {
      return null;
    }
    // Other stored codes justify nothing, because a spreadsheet converts them to dates.
    boolean areCodes =
        (hasCodeLayout(second) && !matchesExplicitDate(first, second))
            || ((first.isNumber() || first.isNormalized()) && hasCodeLayout(first))
            || hasCodePrefixes(first, second);
    boolean areSwapped =
        isFirstStored != isSecondStored && first.layout() == second.layout() && swapsFields(first);
    if (!areCodes
        && (areSwapped
            || applyColumnOrder(first, isFirstStored)
                .canEqual(applyColumnOrder(second, isSecondStored)))) {
      return SpellingDifference.Kind.AMBIGUOUS_DATE;
    }
    return first.canEqual(second) ? SpellingDifference.Kind.UNLIKELY_DATE : null;
  }

  /** Prefers the field orders that fit the cell's own side, and then those that fit both sides. */
  private KeyDate applyColumnOrder(KeyDate date, boolean isStored) {
    KeyDate ownDate =
        date.excludeOrders(getLayout(isStored ? stored : loaded, date).getExcludedOrders());
    int excludedOrders = getLayout(isStored ? loaded : stored, date).getExcludedOrders();
    return ownDate.hasOnlyOrders(excludedOrders) ? ownDate : ownDate.excludeOrders(excludedOrders);
  }

  /** Whether the cells in the layout of {@code date} are months, rather than days or ids. */
  private boolean hasMonthLayout(KeyDate date) {
    DateLayoutSummary before = getLayout(stored, date);
    DateLayoutSummary after = getLayout(loaded, date);
    double rowCount = (double) before.getRowCount() + after.getRowCount();
    return before.getDayRowCount() + after.getDayRowCount() < MIN_DAY_SHARE * rowCount
        && before.getCodeRowCount() + after.getCodeRowCount() < MIN_NAMED_CODE_SHARE * rowCount;
  }

  /**
   * Whether {@code first} is a date with its full year that a code is unlikely to match by chance.
   * The non-dates in the layout of {@code second} are then typing errors or subtotals.
   */
  private boolean matchesExplicitDate(KeyDate first, KeyDate second) {
    if (!first.hasLongYear() || second.isNumber() || second.isNormalized()) {
      return false;
    }
    if (second.hasEnglishShortName() && second.hasLongYear()) {
      return first.hasEnglishShortName() || !(first.canBePrefixedCode() || hasCodeLayout(first));
    }
    return !first.isMonth() && first.layout() != second.layout() && !hasCodeLayout(first);
  }

  /**
   * Whether two short names of one month are prefixes of serial numbers, as in PRO-12 and DES-12.
   * Their layouts must have fewer months than a quarterly series. One indicator of codes does not
   * suffice, because a translated annual series often has one.
   */
  private boolean hasCodePrefixes(KeyDate first, KeyDate second) {
    if (!first.canBePrefixedCode()
        || !second.canBePrefixedCode()
        || first.leadingName().equalsIgnoreCase(second.leadingName())
        || (first.hasEnglishShortName() && second.hasEnglishShortName())) {
      return false;
    }
    // Bit 0 represents the names that are no months.
    long months = (mergeFieldValues(first, 0) | mergeFieldValues(second, 0)) >>> 1;
    long numbers = mergeFieldValues(first, 2) | mergeFieldValues(second, 2);
    boolean hasNumberOne = (numbers & (1 << 1)) != 0;
    int indicatorCount =
        Booleans.countTrue(
            hasNumberOne,
            Long.bitCount(mergeFieldValues(first, 2)) >= MIN_SERIAL_NUMBERS,
            (first.leadingName() + second.leadingName()).chars().allMatch(Character::isUpperCase),
            !first.hasEnglishShortName() && !second.hasEnglishShortName());
    return Long.bitCount(months) < MIN_SERIES_MONTHS && indicatorCount >= MIN_CODE_INDICATORS;
  }

  /** Returns the bit set of one field's stored and loaded values in the layout of {@code date}. */
  private long mergeFieldValues(KeyDate date, int fieldIndex) {
    long values = 0;
    for (DateLayoutSummary layout : List.of(getLayout(stored, date), getLayout(loaded, date))) {
      values |= fieldIndex < layout.getFieldValuesCount() ? layout.getFieldValues(fieldIndex) : 0;
    }
    return values;
  }

  private boolean hasCodeLayout(KeyDate date) {
    return hasCodes(stored, date) || hasCodes(loaded, date);
  }

  private static boolean hasCodes(KeyColumnSummary column, KeyDate date) {
    DateLayoutSummary layout = getLayout(column, date);
    double minShare = date.hasName() ? MIN_NAMED_CODE_SHARE : MIN_CODE_SHARE;
    return layout.getCodeRowCount() >= Math.max(MIN_CODE_ROWS, minShare * layout.getRowCount());
  }

  /**
   * Whether the values of one stored field are in another field of the load. Only this shows a new
   * field order if all cells fit the stored one, as 26/01/31 does after 31/01/26. They must be the
   * same values, except for days in the field of the year.
   */
  private boolean swapsFields(KeyDate date) {
    DateLayoutSummary before = getLayout(stored, date);
    DateLayoutSummary after = getLayout(loaded, date);
    for (int source = 0; source < before.getFieldValuesCount(); source++) {
      long values = before.getFieldValues(source);
      int target =
          values == ALL_DAYS && source != 1
              ? 2 - source
              : after.getFieldValuesList().indexOf(values);
      int valueCount = target < 0 ? 0 : Long.bitCount(values & after.getFieldValues(target));
      if (valueCount >= MIN_SWAPPED_VALUES
          && valueCount > Long.bitCount(before.getFieldValues(target))
          && valueCount > Long.bitCount(after.getFieldValues(source))) {
        return true;
      }
    }
    return false;
  }

  private static DateLayoutSummary getLayout(KeyColumnSummary column, KeyDate date) {
    return column.getDateLayoutsOrDefault(date.layout(), DateLayoutSummary.getDefaultInstance());
  }
}
