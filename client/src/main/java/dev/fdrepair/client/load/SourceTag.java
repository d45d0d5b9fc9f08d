package dev.fdrepair.client.load;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/**
 * Where a row comes from. Packed into a long, tags order the rows of a load, which defines the
 * first and the last of several rows with one key.
 */
public record SourceTag(int part, int split, long position) {
  private static final int POSITION_BITS = 32;
  private static final int SPLIT_BITS = 18;
  private static final int MAX_SPLIT = (1 << SPLIT_BITS) - 1;
  private static final long MAX_POSITION = (1L << POSITION_BITS) - 1;

  public static long packTag(int part, int split, long position) {
    if (split > MAX_SPLIT || position > MAX_POSITION) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "a load reads at most %d files or file ranges per machine and %d lines per file"
              .formatted(MAX_SPLIT + 1, MAX_POSITION));
    }
    return ((((long) part << SPLIT_BITS) | split) << POSITION_BITS) | position;
  }

  public static SourceTag unpackTag(long tag) {
    return new SourceTag(
        (int) (tag >>> (POSITION_BITS + SPLIT_BITS)),
        (int) (tag >>> POSITION_BITS) & MAX_SPLIT,
        tag & MAX_POSITION);
  }
}
