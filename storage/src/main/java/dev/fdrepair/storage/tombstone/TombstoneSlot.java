package dev.fdrepair.storage.tombstone;

import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest tombstone of one key, on the key's way up through a layer stack. Few reads need it, so
 * it is computed on demand. Confined to one thread.
 */
public final class TombstoneSlot {
  private final TombstoneList storedTombstones;
  private final PrimaryKey key;
  private @Nullable Supplier<Tombstone> replacement;

  public TombstoneSlot(TombstoneList storedTombstones, PrimaryKey key) {
    this.storedTombstones = storedTombstones;
    this.key = key;
  }

  /** Records that an overlay has deleted the key's row. */
  public void setTombstone(Supplier<Tombstone> tombstone) {
    replacement = tombstone;
  }

  /** Like {@link #setTombstone}, for a delete that has no sequence value of its own. */
  public void setUnconditionalTombstone(Supplier<Tombstone> tombstone) {
    Supplier<Tombstone> previous = replacement;
    replacement = () -> tombstone.get().withEarlier(resolveTombstone(previous));
  }

  public @Nullable Tombstone findTombstone() {
    return resolveTombstone(replacement);
  }

  private @Nullable Tombstone resolveTombstone(@Nullable Supplier<Tombstone> supplier) {
    if (supplier == null) {
      return storedTombstones.findTombstone(key);
    }
    Tombstone tombstone = supplier.get();
    return tombstone.isRemoved() ? null : tombstone;
  }

  /** Returns the result of the last {@link #setTombstone}, if there was one. */
  public @Nullable Tombstone findReplacement() {
    return replacement == null ? null : replacement.get();
  }
}
