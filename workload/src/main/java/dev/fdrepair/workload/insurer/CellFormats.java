package dev.fdrepair.workload.insurer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.workload.RowBuffer;
import java.time.LocalDate;
import java.util.Arrays;

/** Text formats of the insurer's cells. Each {@code write} method ends the current cell. */
final class CellFormats {
  private CellFormats() {}

  /** Ten digits, distinct for distinct entities below 10^10: the multiplier is coprime to 10. */
  static void writeIdentifier(RowBuffer row, int salt, long entity) {
    long number = (entity * 618_033_989L + salt * 1_234_567_891L) % 10_000_000_000L;
    row.appendDecimal(number, 10).endCell();
  }

  static void writeNumber(RowBuffer row, long number) {
    row.appendDecimal(number, 1).endCell();
  }

  static void writeCents(RowBuffer row, int cents) {
    row.appendDecimal(cents / 100, 1).append('.').appendDecimal(cents % 100, 2).endCell();
  }

  static void writeDate(RowBuffer row, LocalDate date) {
    row.appendDecimal(date.getYear(), 4).append('-').appendDecimal(date.getMonthValue(), 2);
    row.append('-').appendDecimal(date.getDayOfMonth(), 2).endCell();
  }

  static byte[][] encodeAll(String... texts) {
    return Arrays.stream(texts).map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
  }
}
