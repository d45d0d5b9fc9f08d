package dev.fdrepair.storage.merge;

import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A set of changes, addressed by key, to the rows of the layers below it. */
public sealed interface Overlay permits Memtable, Load, CommittedPatch {
  String fileName();

  /** Returns the position and the time that the file itself does not contain, or NONE. */
  WriteStamp stamp();

  /**
   * Returns the {@code STORAGE_FILE} version of the release that made these changes. They end the
   * exceptions that they ended under that release, whichever release merges them.
   */
  int formatVersion();

  /** Returns an upper bound on the number of keys. */
  long estimateKeyCount();

  /** Calls {@code action} once for each key, in a deterministic order. */
  void forEachKey(Consumer<PrimaryKey> action);

  /**
   * Returns, for a point read, the row after this overlay's changes, or null if it does not exist
   * then.
   *
   * @param row the row before the changes, which this method may modify
   * @param tombstone that of the layers below, which a delete replaces
   */
  @Nullable MergedRow applyChanges(
      PrimaryKey key, @Nullable MergedRow row, TombstoneSlot tombstone);

  default void collectFileNames(Set<String> names) {
    names.add(fileName());
  }
}
