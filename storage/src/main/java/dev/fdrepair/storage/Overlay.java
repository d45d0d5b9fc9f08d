package dev.fdrepair.storage;

import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A set of changes to the rows of the layers below it. */
sealed interface Overlay permits Memtable, SegmentList, CommittedPatch {
  String fileName();

  /** Returns the log position that the file itself does not contain, or 0. */
  long position();

  /** Returns an upper bound on the number of keys. */
  long estimateKeyCount();

  boolean containsKey(PrimaryKey key);

  /** Calls {@code action} once for each key, in a deterministic order. */
  void forEachKey(Consumer<PrimaryKey> action);

  /**
   * Returns the row after this overlay's changes, or null if it does not exist then.
   *
   * @param row the row before the changes, which this method may modify
   */
  @Nullable MergedRow applyChanges(PrimaryKey key, @Nullable MergedRow row);

  default void collectFileNames(Set<String> names) {
    names.add(fileName());
  }
}
