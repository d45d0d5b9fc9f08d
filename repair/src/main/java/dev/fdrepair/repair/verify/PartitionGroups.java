package dev.fdrepair.repair.verify;

import dev.fdrepair.core.rules.ColumnPredicate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The groups of one scope among the tuples of one partition. A group is identified by its first
 * tuple. Immutable after construction.
 */
final class PartitionGroups {
  /** A {@link ColumnPredicate} on the encoded cell {@code cell} of the tuples. */
  private record CellFilter(int cell, List<ByteOutput> listedCells, boolean acceptsListed) {
    static CellFilter create(ColumnPredicate filter, TupleLayout layout) {
      int cell = layout.columns().indexOf(filter.column());
      CellCodec codec = layout.codecs().get(cell);
      boolean acceptsListed =
          filter.operator() == ColumnPredicate.Operator.IN || filter.matchesCell(null);
      List<ByteOutput> listedCells = new ArrayList<>();
      filter.values().forEach(value -> listedCells.add(codec.encodeCell(value)));
      if (filter.matchesCell(null) == acceptsListed) {
        listedCells.add(codec.encodeCell(null));
      }
      return new CellFilter(cell, listedCells, acceptsListed);
    }

    void rejectTuples(PartitionTuples tuples, BitSet rejectedTuples) {
      var listedTuples = new BitSet();
      for (ByteOutput listed : listedCells) {
        for (int tuple = 0; tuple < tuples.getTupleCount(); tuple++) {
          if (tuples.hasCell(tuple, cell, listed.getBytes(), 0, listed.getBitCount())) {
            listedTuples.set(tuple);
          }
        }
      }
      if (acceptsListed) {
        listedTuples.flip(0, tuples.getTupleCount());
      }
      rejectedTuples.or(listedTuples);
    }
  }

  private static final int NO_GROUP = -1;

  private final PartitionTuples tuples;
  private final int scopeIndex;
  private final int[] keyCells;
  private final int[] dependentCells;
  private final long[] keyHashes;
  private final int[] groupsByTuple;

  PartitionGroups(PartitionTuples tuples, TupleLayout layout, Scope scope) {
    this.tuples = tuples;
    scopeIndex = scope.index();
    keyCells = scope.getKeyColumns().stream().mapToInt(layout.columns()::indexOf).toArray();
    dependentCells = scope.getDependents().stream().mapToInt(layout.columns()::indexOf).toArray();
    keyHashes = new long[tuples.getTupleCount()];
    for (int tuple = 0; tuple < keyHashes.length; tuple++) {
      keyHashes[tuple] = tuples.hashCells(tuple, keyCells);
    }
    var rejectedTuples = new BitSet();
    for (ColumnPredicate filter : scope.filters()) {
      CellFilter.create(filter, layout).rejectTuples(tuples, rejectedTuples);
    }
    groupsByTuple = groupTuples(rejectedTuples);
  }

  /** Returns the key hash of each tuple. Equal keys have equal hashes on all workers. */
  long[] getKeyHashes() {
    return keyHashes;
  }

  BitSet findFirstTuples() {
    var firstTuples = new BitSet(keyHashes.length);
    for (int tuple = 0; tuple < keyHashes.length; tuple++) {
      if (groupsByTuple[tuple] == tuple) {
        firstTuples.set(tuple);
      }
    }
    return firstTuples;
  }

  /** Adds all tuples of each group that has a violation to {@code selectedTuples}. */
  void selectViolatingTuples(BitSet selectedTuples) {
    var violatingGroups = new BitSet();
    for (int tuple = 0; tuple < keyHashes.length; tuple++) {
      int group = groupsByTuple[tuple];
      if (group != NO_GROUP && group != tuple && findDifferingDependents(tuple, group) != 0) {
        violatingGroups.set(group);
      }
    }
    for (int tuple = 0; !violatingGroups.isEmpty() && tuple < keyHashes.length; tuple++) {
      if (groupsByTuple[tuple] != NO_GROUP && violatingGroups.get(groupsByTuple[tuple])) {
        selectedTuples.set(tuple);
      }
    }
  }

  /** Writes the record of each group that has a violation or a key hash that {@code isShared}. */
  void writeRecords(LongPredicate isShared, RecordSource.Sink output) {
    long[] rowCounts = new long[keyHashes.length];
    int[] differingDependents = new int[keyHashes.length];
    for (int tuple = 0; tuple < keyHashes.length; tuple++) {
      int group = groupsByTuple[tuple];
      if (group != NO_GROUP) {
        rowCounts[group] += tuples.getRowCount(tuple);
        differingDependents[group] |= group == tuple ? 0 : findDifferingDependents(tuple, group);
      }
    }
    var record = new GroupRecord();
    var projected = new ByteOutput();
    for (int group = 0; group < keyHashes.length; group++) {
      if (groupsByTuple[group] == group
          && (differingDependents[group] != 0 || isShared.test(keyHashes[group]))) {
        projected.clear();
        projected.writeVarint(scopeIndex);
        tuples.writeCells(group, keyCells, projected);
        projected.padToByte();
        int keyLength = projected.getSize();
        tuples.writeCells(group, dependentCells, projected);
        record.setTuple(projected, keyLength);
        record.rowCount = rowCounts[group];
        record.differingDependents = differingDependents[group];
        output.addRecord(record);
      }
    }
  }

  private int[] groupTuples(BitSet rejectedTuples) {
    int[] groups = new int[keyHashes.length];
    int[] slots = new int[4 * Integer.highestOneBit(groups.length)];
    Arrays.fill(slots, NO_GROUP);
    for (int tuple = 0; tuple < groups.length; tuple++) {
      groups[tuple] = rejectedTuples.get(tuple) ? NO_GROUP : findOrAddGroup(tuple, slots);
    }
    return groups;
  }

  private int findOrAddGroup(int tuple, int[] slots) {
    int index = (int) keyHashes[tuple] & (slots.length - 1);
    for (; slots[index] != NO_GROUP; index = (index + 1) & (slots.length - 1)) {
      if (keyHashes[slots[index]] == keyHashes[tuple] && hasEqualKey(tuple, slots[index])) {
        return slots[index];
      }
    }
    slots[index] = tuple;
    return tuple;
  }

  private boolean hasEqualKey(int tuple, int group) {
    for (int cell : keyCells) {
      if (!tuples.hasEqualCell(tuple, cell, group)) {
        return false;
      }
    }
    return true;
  }

  private int findDifferingDependents(int tuple, int group) {
    int mask = 0;
    for (int i = 0; i < dependentCells.length; i++) {
      mask |= tuples.hasEqualCell(tuple, dependentCells[i], group) ? 0 : 1 << i;
    }
    return mask;
  }
}
