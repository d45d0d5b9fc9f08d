package dev.fdrepair.workload.claims;

import com.google.common.math.LongMath;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.SyllableNames;

/** Writes one attribute of an entity. Key formats are injective in the entity's index. */
@FunctionalInterface
interface CellFormat {
  /** Coprime to 10, so that multiplication permutes the numbers of a given width. */
  long KEY_MULTIPLIER = 387_420_489;

  /** {@code hash} is a non-negative random function of the column and {@code entity}. */
  void appendCell(RowBuffer row, long entity, long hash);

  /** Consecutive keys, so a mistyped digit often yields another entity's key. */
  static CellFormat ofDenseKey(String prefix, int minWidth) {
    return (row, entity, _) -> row.appendAscii(prefix).appendDecimal(entity, minWidth);
  }

  /** Keys that are scattered over all numbers with {@code width} digits. */
  static CellFormat ofSparseKey(String prefix, int width) {
    long modulus = LongMath.pow(10, width);
    long offset = Math.floorMod(prefix.hashCode() * KEY_MULTIPLIER + 1, modulus);
    return (row, entity, _) ->
        row.appendAscii(prefix).appendDecimal((entity * KEY_MULTIPLIER + offset) % modulus, width);
  }

  static CellFormat ofNameKey(String suffix) {
    return (row, entity, _) -> SyllableNames.appendName(row, entity * 67).appendAscii(suffix);
  }

  static CellFormat ofName(int nameCount, String suffix) {
    return (row, _, hash) ->
        SyllableNames.appendName(row, scaleWithSkew(hash, nameCount) * 41).appendAscii(suffix);
  }

  static CellFormat ofChoice(String... values) {
    return (row, _, hash) -> row.appendAscii(values[(int) scaleWithSkew(hash, values.length)]);
  }

  static CellFormat ofDate(int firstYear, int yearCount) {
    return (row, _, hash) ->
        row.appendDecimal(firstYear + hash % yearCount, 4)
            .append('-')
            .appendDecimal(1 + (hash >> 16) % 12, 2)
            .append('-')
            .appendDecimal(1 + (hash >> 32) % 28, 2);
  }

  static CellFormat ofAmount(int bound) {
    return (row, _, hash) ->
        row.appendDecimal(hash % bound, 1).append('.').appendDecimal((hash >> 32) % 100, 2);
  }

  static CellFormat ofPhone() {
    return (row, _, hash) ->
        row.append('(')
            .appendDecimal(200 + hash % 800, 3)
            .appendAscii(") ")
            .appendDecimal((hash >> 16) % 10_000_000, 7);
  }

  /** Maps a non-negative {@code hash} to [0, count); the first quarter receives half of them. */
  static long scaleWithSkew(long hash, long count) {
    double uniform = (hash >>> 10) * 0x1.0p-53;
    return (long) (uniform * uniform * count);
  }
}
