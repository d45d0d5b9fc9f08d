package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.Value;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The distinct non-NULL values of one sampled column with their cell counts, in flat arrays. Their
 * order depends on the placement. Any thread may read it while none adds a cell.
 */
final class SampledValues {
  static final int ABSENT = -1;

  private final Value[] values;
  private final int[] cellCounts;
  private final int[] majorityCounts;

  /**
   * Open addressing. A slot has the high bits of a hash above an index plus 1, or 0 if it is empty,
   * so that the search for an absent value reads no object.
   */
  private final int[] slots;

  private int size;
  private int cellCount;
  private int majorityCellCount;
  private int majorityValueCount;

  SampledValues(int maxCellCount) {
    values = new Value[maxCellCount];
    cellCounts = new int[maxCellCount];
    majorityCounts = new int[maxCellCount];
    slots = new int[2 * Integer.highestOneBit(maxCellCount + maxCellCount / 2 + 1)];
  }

  void addCell(Value value, boolean isMinority) {
    int mask = slots.length - 1;
    int slot = findSlot(value);
    if (slots[slot] == 0) {
      values[size++] = value;
      slots[slot] = (value.hashCode() & ~mask) | size;
    }
    int index = (slots[slot] & mask) - 1;
    cellCounts[index]++;
    cellCount++;
    if (!isMinority) {
      majorityValueCount += majorityCounts[index]++ == 0 ? 1 : 0;
      majorityCellCount++;
    }
  }

  /** Returns the index of {@code value}, or {@link #ABSENT}. */
  int findIndex(Value value) {
    return (slots[findSlot(value)] & (slots.length - 1)) - 1;
  }

  /** Returns the number of distinct values. */
  int getSize() {
    return size;
  }

  Value getValue(int index) {
    return values[index];
  }

  List<Value> listValues() {
    return Collections.unmodifiableList(Arrays.asList(values).subList(0, size));
  }

  int countCells(Value value) {
    int index = findIndex(value);
    return index == ABSENT ? 0 : cellCounts[index];
  }

  /** Counts the cells with {@code value} that contradict no group. */
  int countMajorityCells(Value value) {
    int index = findIndex(value);
    return index == ABSENT ? 0 : majorityCounts[index];
  }

  int getMajorityCount(int index) {
    return majorityCounts[index];
  }

  int getCellCount() {
    return cellCount;
  }

  int getMajorityCellCount() {
    return majorityCellCount;
  }

  int getMajorityValueCount() {
    return majorityValueCount;
  }

  private int findSlot(Value value) {
    int mask = slots.length - 1;
    int hash = value.hashCode();
    int slot = hash & mask;
    while (slots[slot] != 0
        && (((slots[slot] ^ hash) & ~mask) != 0
            || !values[(slots[slot] & mask) - 1].equals(value))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
