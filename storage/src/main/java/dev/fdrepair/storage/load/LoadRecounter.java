package dev.fdrepair.storage.load;

import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.SegmentListReader;
import java.util.Set;

/**
 * Counts the effect of a load again after its commit. It maps the load's files itself, because a
 * compaction may delete them directly after the commit. Confined to one thread at a time.
 */
public final class LoadRecounter implements AutoCloseable {
  private final TableStore store;
  private final TableFiles files;
  private final Load load;

  public LoadRecounter(TableStore store, StagedLoad stagedLoad) {
    this.store = store;
    files = store.getFiles().withEmptyCache();
    try {
      load = new SegmentListReader(files).readList(stagedLoad.fileName(), WriteStamp.NONE);
    } catch (RuntimeException failure) {
      files.getCache().setReferences(Set::of);
      throw failure;
    }
  }

  /** Returns the effect of the commit that ended {@code version}. */
  public LoadEffect countAtCommit(long version) {
    return store.readRows(() ->
        new EffectCounter(
                load,
                /* checkedOptions= */ null,
                /* keyChanges= */ null,
                /* comparesCells= */ false)
            .countEffect(
                store.openVersion(version).selectKeys(load),
                store.getEndTime(version),
                (_, _) -> {}));
  }

  /** Lets the files be unmapped. */
  @Override
  public void close() {
    files.getCache().setReferences(Set::of);
  }
}
