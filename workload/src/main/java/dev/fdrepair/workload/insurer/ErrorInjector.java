package dev.fdrepair.workload.insurer;

import static dev.fdrepair.workload.insurer.InsurerWorkload.COLUMN_NAMES;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.workload.KeyedRandom;
import dev.fdrepair.workload.RowBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Corrupts the insurer's rows. Five of the 30 feeds produce two thirds of the errors. Immutable.
 */
final class ErrorInjector {
  private static final String PLACEHOLDER_PHONE = "000-000-0000";
  private static final int PHONE_COLUMN = COLUMN_NAMES.indexOf("phone");
  private static final int FIRST_CORRUPTIBLE_COLUMN = COLUMN_NAMES.indexOf("source_system");
  private static final int FIRST_ADDRESS_COLUMN = COLUMN_NAMES.indexOf("street");
  private static final int ADDRESS_COLUMN_COUNT = 6;
  private static final int NOISY_FEED_COUNT = 5;

  // Cumulative percentages of the error types. The remainder is a stale address.
  private static final int TYPO_PERCENTILE = 45;
  private static final int SUBSTITUTION_PERCENTILE = 80;
  private static final int NULL_PERCENTILE = 90;

  private static final ThreadLocal<RowBuffer> CLEAN_ROW = ThreadLocal.withInitial(RowBuffer::new);

  private final KeyedRandom random;
  private final long rowCount;
  private final InsurerParameters parameters;
  private final CleanRowWriter cleanRows;

  ErrorInjector(
      KeyedRandom random, long rowCount, InsurerParameters parameters, CleanRowWriter cleanRows) {
    this.random = random;
    this.rowCount = rowCount;
    this.parameters = parameters;
    this.cleanRows = cleanRows;
  }

  /** Turns {@code row}, which holds clean row {@code id}, into the dirty row. */
  void corruptRow(long id, RowBuffer row) {
    SplittableRandom errorRandom = createErrorRandom(id);
    boolean hasPlaceholder = row.getLength(PHONE_COLUMN) == 0;
    if (errorRandom == null && !hasPlaceholder) {
      return;
    }
    RowBuffer cleanRow = CLEAN_ROW.get();
    cleanRow.clear();
    cleanRow.appendCells(row, 0, row.getCellCount());
    NavigableMap<Integer, String> wrongCells = new TreeMap<>();
    if (hasPlaceholder) {
      wrongCells.put(PHONE_COLUMN, PLACEHOLDER_PHONE);
    }
    if (errorRandom != null) {
      do {
        injectError(cleanRow, wrongCells, row, errorRandom);
      } while (errorRandom.nextInt(10) == 0);
    }
    row.clear();
    wrongCells.forEach((column, cell) -> {
      row.appendCells(cleanRow, row.getCellCount(), column - row.getCellCount());
      row.append(cell.getBytes(UTF_8)).endCell();
    });
    row.appendCells(cleanRow, row.getCellCount(), cleanRow.getCellCount() - row.getCellCount());
  }

  /** Returns null if row {@code id} has no error. */
  private @Nullable SplittableRandom createErrorRandom(long id) {
    if (parameters.repeatedErrorRate() > 0) {
      long policy = RowEntities.findEntities(random, id, rowCount).policy();
      if (random.drawDouble(43, policy) < parameters.repeatedErrorRate()) {
        return new SplittableRandom(random.drawLong(44, policy));
      }
    }
    double feedFactor = cleanRows.getFeed(id) < NOISY_FEED_COUNT ? 4 : 0.4;
    return random.drawDouble(40, id) < parameters.errorRate() * feedFactor
        ? new SplittableRandom(random.drawLong(41, id))
        : null;
  }

  /** Overwrites {@code donor} with the row from which a wrong value comes. */
  private void injectError(
      RowBuffer cleanRow,
      Map<Integer, String> wrongCells,
      RowBuffer donor,
      SplittableRandom errorRandom) {
    long donorId = errorRandom.nextLong(rowCount);
    int column = errorRandom.nextInt(FIRST_CORRUPTIBLE_COLUMN, cleanRow.getCellCount());
    int percentile = errorRandom.nextInt(100);
    if (percentile < TYPO_PERCENTILE) {
      wrongCells.put(
          column,
          insertTypo(wrongCells.getOrDefault(column, cleanRow.getText(column)), errorRandom));
    } else if (percentile < SUBSTITUTION_PERCENTILE) {
      cleanRows.writeRow(donorId, donor);
      wrongCells.put(column, donor.getText(column));
    } else if (percentile < NULL_PERCENTILE) {
      wrongCells.put(column, "");
    } else {
      cleanRows.writeRow(donorId, donor);
      for (int i = FIRST_ADDRESS_COLUMN; i < FIRST_ADDRESS_COLUMN + ADDRESS_COLUMN_COUNT; i++) {
        wrongCells.put(i, donor.getText(i));
      }
    }
  }

  private static String insertTypo(String value, SplittableRandom errorRandom) {
    if (value.isEmpty()) {
      return value;
    }
    char[] characters = value.toCharArray();
    int index = errorRandom.nextInt(characters.length);
    characters[index] =
        Character.isDigit(characters[index])
            ? (char) ('0' + (characters[index] - '0' + errorRandom.nextInt(1, 10)) % 10)
            : (char) ('a' + errorRandom.nextInt(26));
    return new String(characters);
  }
}
