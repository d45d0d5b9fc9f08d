package dev.fdrepair.storage.load;

import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;

/**
 * The rows with which a load is compared before its commit: the live ones, with the staged loads of
 * {@code precedingOperationIds}, which commit directly before it. The methods belong in {@link
 * TableStore#readRows}.
 */
public record StagingBase(TableStore store, List<Long> precedingOperationIds) {
  /** Beyond the position of any command. */
  private static final long FIRST_STAGED_POSITION = 1L << 55;

  public StagingBase(TableStore store) {
    this(store, List.of());
  }

  TableSnapshot openSnapshot() {
    return precedingOperationIds.isEmpty()
        ? store.openLive()
        : new TableSnapshot(store.getFiles(), copyLayers());
  }

  LayerStack copyLayers() {
    LayerStack layers = store.copyLiveLayers();
    long position = FIRST_STAGED_POSITION;
    for (long operationId : precedingOperationIds) {
      layers =
          layers.withOverlay(
              store.getStagedLoad(operationId).withCommit(new WriteStamp(position++, 0)));
    }
    return layers;
  }
}
