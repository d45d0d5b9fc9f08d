package dev.fdrepair.repair.table;

/**
 * The order of the {@code prefer} directives: signed longs, of which the greater wins. A pass maps
 * the values of its {@code prefer latest} columns to the range from 1 to {@link #MAX_LATEST}, so
 * their recencies are comparable only within one pass. Client edits are greater than all of them.
 */
public final class Recency {
  /** The recency of a cell that no directive prefers. */
  public static final long NONE = Long.MIN_VALUE;

  /** Leaves 2^52 milliseconds for the times of edits. */
  public static final long MAX_LATEST = Long.MAX_VALUE - (1L << 52);

  private static final long EDIT_BASE = MAX_LATEST + 1;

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
