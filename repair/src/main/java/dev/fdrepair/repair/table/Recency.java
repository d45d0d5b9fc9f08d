package dev.fdrepair.repair.table;

import dev.fdrepair.core.Timestamps;

/**
 * The order of the {@code prefer} directives: signed longs, of which the greater wins. It extends
 * the order of {@link Timestamps} by client edits, which are greater than every timestamp.
 */
public final class Recency {
  /** The recency of a cell that no directive prefers. */
  public static final long NONE = Timestamps.NONE;

  private static final long EDIT_BASE = Double.doubleToLongBits(Double.POSITIVE_INFINITY);

  private Recency() {}

  /** Returns the recency of a client edit at the positive time {@code editTimeMillis}. */
  public static long fromEditTime(long editTimeMillis) {
    return EDIT_BASE + editTimeMillis;
  }

  /**
   * Returns the time of the client edit that {@code recency} stands for, or 0 if it is no edit's.
   */
  public static long toEditTime(long recency) {
    return recency > EDIT_BASE ? recency - EDIT_BASE : 0;
  }
}
