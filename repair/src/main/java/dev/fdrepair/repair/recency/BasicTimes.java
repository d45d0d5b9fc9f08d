package dev.fdrepair.repair.recency;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Orders the times in the basic form of ISO 8601, such as 20260917, 20260917083000 and
 * 20260917T083000Z, among the other times of their column. Such a date is also a number, so it is
 * read as a date only if the column has no other counters.
 */
final class BasicTimes {
  private static final Pattern BASIC_TIME =
      Pattern.compile(
          "((?:19|20)\\d\\d)(\\d\\d)(\\d\\d)(?:T?(\\d\\d)(\\d\\d)(?:(\\d\\d)(\\.\\d+)?)?(Z|[+-]\\d\\d(?:\\d\\d)?)?)?");
  private static final int DATE_LENGTH = 8;

  /** The digits of a date and time without a T, with minutes and with seconds. */
  private static final int MINUTE_LENGTH = 12;

  private static final int SECOND_LENGTH = 14;
  private static final int EPOCH_SECOND_LENGTH = 10;

  /** Seconds, milliseconds, microseconds and nanoseconds each have three more digits. */
  private static final int UNIT_COUNT = 4;

  private static final int DIGITS_PER_UNIT = 3;

  // The bits below UNIT_COUNT stand for the units.
  private static final long COUNTER_BIT = 1 << UNIT_COUNT;
  private static final long BASIC_DATE_BIT = COUNTER_BIT << 1;
  private static final long BASIC_TIMESTAMP_BIT = COUNTER_BIT << 2;
  private static final long COMPACT_MINUTE_BIT = COUNTER_BIT << 3;
  private static final long COMPACT_SECOND_BIT = COUNTER_BIT << 4;

  private BasicTimes() {}

  /**
   * Makes {@code table} read the basic times of {@code column} in that column's unit. Collective.
   */
  static void registerParser(WorkingTable table, Exchange exchange, int column) {
    long forms = exchange.reduceLongs(new long[] {collectForms(table, column)}, (a, b) -> a | b)[0];
    long units = forms & (COUNTER_BIT - 1);
    // Times that are numbers of one length have their order without a conversion.
    boolean needsConversion =
        (forms & BASIC_TIMESTAMP_BIT) != 0 || (forms >= BASIC_DATE_BIT && Long.bitCount(forms) > 1);
    if (needsConversion && (forms & COUNTER_BIT) == 0 && Long.bitCount(units) <= 1) {
      int exponent = units == 0 ? 0 : DIGITS_PER_UNIT * Long.numberOfTrailingZeros(units);
      table.setTimeParser(column, cell -> parseTime(cell).map(time -> scaleTime(time, exponent)));
    }
  }

  private static SequenceValue scaleTime(SequenceValue time, int exponent) {
    return exponent == 0
        ? time
        : new SequenceValue(SequenceValue.Kind.NUMBER, time.number().movePointRight(exponent));
  }

  private static long collectForms(WorkingTable table, int column) {
    Snapshot snapshot = table.getSnapshot();
    long forms = 0;
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowBatch batch = snapshot.getBatch(batchIndex);
      ColumnVector cells = batch.getColumn(column);
      int[] rowCounts = TimestampCheck.countLiveRowsByCode(batch, cells);
      for (int code = 0; code < rowCounts.length; code++) {
        if (rowCounts[code] > 0 && code != ColumnVector.NULL_CODE) {
          Value cell = requireNonNull(cells.decodeValue(code));
          forms |= table.isIgnored(column, cell) ? 0 : classifyCell(cell);
        }
      }
    }
    return forms;
  }

  private static long classifyCell(Value cell) {
    byte[] bytes = cell.getBytes();
    int digitCount = 0;
    while (digitCount < bytes.length && bytes[digitCount] >= '0' && bytes[digitCount] <= '9') {
      digitCount++;
    }
    long timeBit =
        switch (digitCount) {
          case DATE_LENGTH -> bytes.length == DATE_LENGTH ? BASIC_DATE_BIT : BASIC_TIMESTAMP_BIT;
          case MINUTE_LENGTH -> COMPACT_MINUTE_BIT;
          case SECOND_LENGTH -> COMPACT_SECOND_BIT;
          default -> 0;
        };
    if (timeBit != 0 && BASIC_TIME.matcher(cell.toString()).matches()) {
      // An impossible date, such as 20260231, is no sign that the other dates are counters.
      return parseTime(cell).isPresent() ? timeBit : 0;
    }
    if (digitCount == 0 || bytes[0] == '0') {
      return 0;
    }
    if (digitCount < bytes.length && bytes[digitCount] != '.') {
      // An extended timestamp counts in seconds.
      return bytes[digitCount] == '-' ? 1 : 0;
    }
    int extraCount = digitCount - EPOCH_SECOND_LENGTH;
    return extraCount >= 0
            && extraCount % DIGITS_PER_UNIT == 0
            && extraCount / DIGITS_PER_UNIT < UNIT_COUNT
        ? 1L << (extraCount / DIGITS_PER_UNIT)
        : COUNTER_BIT;
  }

  private static Optional<SequenceValue> parseTime(Value cell) {
    Matcher fields = BASIC_TIME.matcher(cell.toString());
    if (!fields.matches()) {
      return Optional.empty();
    }
    String extended =
        fields.replaceFirst(
            fields.group(4) == null
                ? "$1-$2-$3"
                : fields.group(6) == null ? "$1-$2-$3T$4:$5$8" : "$1-$2-$3T$4:$5:$6$7$8");
    return SequenceValue.tryParse(Value.of(extended));
  }
}
