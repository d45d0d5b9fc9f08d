package dev.fdrepair.sql.session;

import com.google.common.primitives.Booleans;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.Arrays;
import java.util.List;

/** Which parameters or result columns are binary: no flag for none, one for all, or one each. */
public record FormatCodes(List<Boolean> binaryFlags) {
  public static final FormatCodes TEXT = new FormatCodes(List.of());

  /** Returns one flag for each of {@code count} values. */
  public boolean[] expandFlags(int count) {
    if (binaryFlags.size() == count) {
      return Booleans.toArray(binaryFlags);
    }
    if (binaryFlags.size() > 1) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "the Bind message has %d format codes for %d values",
          binaryFlags.size(),
          count);
    }
    boolean[] flags = new boolean[count];
    Arrays.fill(flags, binaryFlags.contains(true));
    return flags;
  }
}
