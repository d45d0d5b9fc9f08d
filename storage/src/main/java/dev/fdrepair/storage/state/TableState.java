package dev.fdrepair.storage.state;

import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.change.ChangeLogState;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.LazyMerge;
import dev.fdrepair.storage.merge.Overlay;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Everything that a manifest describes. Its monitor is the store's lock, which guards all of it.
 */
public final class TableState {
  public final LiveTable live;

  /** The last state of each replaced table version that a reader may still have pinned. */
  public final NavigableMap<Long, LayerStack> retainedVersions = new TreeMap<>();

  /** The logical times of the commits that ended retained versions. No manifest has them. */
  public final Map<Long, Long> endTimesByVersion = new HashMap<>();

  public final NavigableMap<Long, OperationState> operations = new TreeMap<>();
  public final FinalLogs finalLogs = new FinalLogs(this);
  public final ChangeLogState changes = new ChangeLogState();
  public long version;

  public TableState(LiveTable live, long version) {
    this.live = live;
    this.version = version;
  }

  public List<LayerStack> getLayerStacks() {
    List<LayerStack> stacks = new ArrayList<>(retainedVersions.values());
    stacks.add(live.getSealedLayers());
    operations.values().stream().flatMap(OperationState::streamLayerStacks).forEach(stacks::add);
    return stacks;
  }

  /** Replaces the overlay {@code fileName} by an equivalent one in every layer stack. */
  public void replaceOverlay(String fileName, Overlay replacement) {
    UnaryOperator<LayerStack> update = layers -> layers.withReplacedOverlay(fileName, replacement);
    live.setLayers(update.apply(live.getSealedLayers()));
    retainedVersions.replaceAll((_, layers) -> updateRetainedLayers(layers, update));
    for (OperationState operation : operations.values()) {
      if (operation.snapshot != null) {
        operation.snapshot = updateRetainedLayers(operation.snapshot, update);
      }
      if (operation.layersAtCommit != null) {
        operation.layersAtCommit = updateRetainedLayers(operation.layersAtCommit, update);
      }
    }
  }

  /** No compaction releases the merges of a stack that the live table does not share. */
  private static LayerStack updateRetainedLayers(
      LayerStack layers, UnaryOperator<LayerStack> update) {
    LayerStack updated = update.apply(layers);
    updated.merges().forEach(LazyMerge::releaseResult);
    return updated;
  }

  /** Returns the sorted names of all referenced files, including memtables not flushed yet. */
  public List<String> getFileNames() {
    Set<String> names = new TreeSet<>();
    getLayerStacks().forEach(layers -> layers.collectFileNames(names));
    operations.values().forEach(operation -> operation.collectFileNames(names));
    names.addAll(Archive.listFileNames(finalLogs.getArchive()));
    names.addAll(changes.listFileNames());
    return List.copyOf(names);
  }

  /** Returns the files that must stay mapped. Rewrite logs are mapped only while they are read. */
  public synchronized Set<String> collectMappedFileNames() {
    Set<String> names = new HashSet<>();
    getLayerStacks().forEach(layers -> layers.collectFileNames(names));
    live.collectMergedFileNames(names);
    for (OperationState operation : operations.values()) {
      if (operation.stagedLoad != null) {
        operation.stagedLoad.collectFileNames(names);
      }
    }
    return names;
  }
}
