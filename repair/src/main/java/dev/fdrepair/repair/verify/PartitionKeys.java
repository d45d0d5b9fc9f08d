package dev.fdrepair.repair.verify;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;

/**
 * Selects the tuples of one partition that need a second look: all those of a group, in any scope,
 * that has a violation or whose key may occur in another partition. One thread at a time uses it.
 */
final class PartitionKeys {
  /** The key hash of each tuple, and the first tuple of each group. */
  private record ScopeKeys(long[] keyHashes, BitSet firstTuples) {}

  private final GroupTable table;
  private final Queue<ScopeKeys> remainingScopes = new ArrayDeque<>();
  private final BitSet selectedTuples = new BitSet();

  PartitionKeys(GroupTable table, TupleLayout layout, List<Scope> scopes) {
    this.table = table;
    var allTuples = new BitSet();
    allTuples.set(0, table.getGroupCount());
    var tuples = new PartitionTuples(table, layout.codecs(), allTuples);
    for (Scope scope : scopes) {
      var groups = new PartitionGroups(tuples, layout, scope);
      groups.selectViolatingTuples(selectedTuples);
      remainingScopes.add(new ScopeKeys(groups.getKeyHashes(), groups.findFirstTuples()));
    }
  }

  /** Returns the key hash of each group of the next scope. */
  LongList listKeyHashes() {
    ScopeKeys keys = remainingScopes.element();
    var hashes = new LongArrayList(keys.firstTuples.cardinality());
    keys.firstTuples.stream().forEach(tuple -> hashes.add(keys.keyHashes[tuple]));
    return hashes;
  }

  /** Ends the next scope. */
  void selectSharedTuples(LongPredicate isShared) {
    long[] keyHashes = remainingScopes.remove().keyHashes;
    for (int tuple = 0; tuple < keyHashes.length; tuple++) {
      if (isShared.test(keyHashes[tuple])) {
        selectedTuples.set(tuple);
      }
    }
  }

  boolean hasSelectedTuples() {
    return !selectedTuples.isEmpty();
  }

  /**
   * A group of which only some tuples are among these is unanimous and has no shared key, so it
   * gets no record.
   */
  PartitionTuples readSelectedTuples(TupleLayout layout) {
    return new PartitionTuples(table, layout.codecs(), selectedTuples);
  }
}
