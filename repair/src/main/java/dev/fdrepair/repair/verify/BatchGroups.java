package dev.fdrepair.repair.verify;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The groups of one batch under one rule, found on dictionary codes. Groups are numbered in the
 * order of their first rows. One thread owns an instance.
 */
final class BatchGroups {
  private static final long HASH_SEED = 0x5EED;
  private static final int ABSENT = -1;
  private static final long MAX_DENSE_SLOTS_PER_ROW = 2;

  private final RowBatch batch;
  private final int[] codes;

  private final int[] rows;
  private final int[] groupsOfRows;
  private final IntArrayList firstRows = new IntArrayList();

  BatchGroups(RowBatch batch, RuleSet ruleSet, Rule rule) {
    this.batch = batch;
    codes = new int[batch.getRowCount()];

    var excludedRows = (BitSet) batch.getDeletedRows().clone();
    for (Condition condition : rule.conditions()) {
      ColumnVector vector = readCodes(condition.column());
      excludeRows(findCodes(vector, value -> !value.equals(condition.value())), excludedRows);
    }
    for (int column : rule.determinant()) {
      ColumnVector vector = readCodes(column);
      Set<Value> ignoredValues =
          ruleSet.ignoredValues().stream()
              .filter(ignored -> ignored.column() == column)
              .map(Condition::value)
              .collect(Collectors.toSet());
      excludeRows(
          ignoredValues.isEmpty() ? new BitSet() : findCodes(vector, ignoredValues::contains),
          excludedRows);
    }
    rows = listOtherRows(excludedRows);
    groupsOfRows = new int[rows.length];
    rule.determinant().forEach(this::splitGroups);
  }

  int[] getFirstRows() {
    return firstRows.toIntArray();
  }

  /** Returns the high half of each group's key hash. */
  int[] hashKeys(List<Integer> keyColumns) {
    int groupCount = firstRows.size();
    long[] keyHashes = new long[groupCount];
    long[] valueHashes = new long[groupCount];
    for (int column : keyColumns) {
      batch.getColumn(column).gatherCodes(firstRows.elements(), groupCount, codes);
      batch.getColumn(column).hashCodes(HASH_SEED, codes, groupCount, valueHashes);
      for (int group = 0; group < groupCount; group++) {
        keyHashes[group] = Hashes.combineHashes(keyHashes[group], valueHashes[group]);
      }
    }
    return Arrays.stream(keyHashes).mapToInt(hash -> (int) (hash >>> Integer.SIZE)).toArray();
  }

  /** Returns the number of rows of each group. */
  int[] countRows() {
    int[] rowCounts = new int[firstRows.size()];
    for (int group : groupsOfRows) {
      rowCounts[group]++;
    }
    return rowCounts;
  }

  /** Returns the groups whose rows differ in {@code column}. */
  BitSet findMixedGroups(int column) {
    readCodes(column);
    int[] firstCodes = new int[firstRows.size()];
    for (int group = 0; group < firstCodes.length; group++) {
      firstCodes[group] = codes[firstRows.getInt(group)];
    }
    var mixedGroups = new BitSet();
    for (int i = 0; i < rows.length; i++) {
      if (codes[rows[i]] != firstCodes[groupsOfRows[i]]) {
        mixedGroups.set(groupsOfRows[i]);
      }
    }
    return mixedGroups;
  }

  @CanIgnoreReturnValue
  private ColumnVector readCodes(int column) {
    ColumnVector vector = batch.getColumn(column);
    vector.readCodes(0, codes.length, codes);
    return vector;
  }

  private static BitSet findCodes(ColumnVector vector, Predicate<Value> predicate) {
    var matchingCodes = new BitSet();
    for (int code = 0; code < vector.getDictionarySize(); code++) {
      Value value = vector.decodeValue(code);
      matchingCodes.set(code, value != null && predicate.test(value));
    }
    return matchingCodes;
  }

  /** Excludes the rows whose current code is NULL or one of {@code excludedCodes}. */
  private void excludeRows(BitSet excludedCodes, BitSet excludedRows) {
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] == ColumnVector.NULL_CODE || excludedCodes.get(codes[row])) {
        excludedRows.set(row);
      }
    }
  }

  private int[] listOtherRows(BitSet excludedRows) {
    int[] otherRows = new int[codes.length - excludedRows.cardinality()];
    int row = -1;
    for (int i = 0; i < otherRows.length; i++) {
      row = excludedRows.nextClearBit(row + 1);
      otherRows[i] = row;
    }
    return otherRows;
  }

  /** Refines the groups by one more key column. */
  private void splitGroups(int column) {
    long dictionarySize = readCodes(column).getDictionarySize();
    long pairCount = Math.max(1, firstRows.size()) * dictionarySize;
    boolean isDense = pairCount <= MAX_DENSE_SLOTS_PER_ROW * codes.length;
    int[] groupsBySlot = new int[isDense ? (int) pairCount : rows.length];
    Arrays.fill(groupsBySlot, ABSENT);
    var slotsByPair = new Long2IntOpenHashMap(isDense ? 0 : rows.length);
    firstRows.clear();
    firstRows.ensureCapacity((int) Math.min(pairCount, rows.length));
    for (int i = 0; i < rows.length; i++) {
      long pair = groupsOfRows[i] * dictionarySize + codes[rows[i]];
      int slot = isDense ? (int) pair : slotsByPair.mergeInt(pair, i, Math::min);
      if (groupsBySlot[slot] == ABSENT) {
        groupsBySlot[slot] = firstRows.size();
        firstRows.add(rows[i]);
      }
      groupsOfRows[i] = groupsBySlot[slot];
    }
  }
}
