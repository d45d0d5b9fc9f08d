package dev.fdrepair.workload;

import com.google.common.primitives.Doubles;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The arguments of a workload's constructor, validated as the constructor reads them. */
public final class WorkloadParameters {
  private final long rowCount;
  private final long seed;
  private final Map<String, String> values;
  private final Set<String> readNames = new TreeSet<>();

  public WorkloadParameters(long rowCount, long seed, Map<String, String> values) {
    this.rowCount = rowCount;
    this.seed = seed;
    this.values = new TreeMap<>(values);
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the row count, which must be in [1, {@code maxRowCount}]. */
  public long getRowCount(long maxRowCount) {
    if (rowCount < 1 || rowCount > maxRowCount) {
      throw createError("the row count is " + rowCount + "; expected 1 to " + maxRowCount);
    }
    return rowCount;
  }

  /** Returns parameter {@code name}, which must be in [0, 1], or else {@code defaultValue}. */
  public double getFraction(String name, double defaultValue) {
    readNames.add(name);
    String text = values.get(name);
    if (text == null) {
      return defaultValue;
    }
    Double value = Doubles.tryParse(text);
    if (value == null || !(value >= 0 && value <= 1)) {
      throw createError("parameter " + name + " is \"" + text + "\"; expected a number in [0, 1]");
    }
    return value;
  }

  public void rejectUnreadParameters() {
    for (String name : values.keySet()) {
      if (!readNames.contains(name)) {
        throw createError("unknown parameter \"" + name + "\"; this workload has " + readNames);
      }
    }
  }

  private static FdRepairException createError(String message) {
    return new FdRepairException(ErrorCode.INVALID_INPUT, message);
  }
}
