package dev.fdrepair.storage.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.CommittedPatch;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.Memtable;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.merge.SegmentListReader;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.proto.StoredLayer;
import dev.fdrepair.storage.proto.StoredLayerStack;
import dev.fdrepair.storage.proto.StoredManifest;
import dev.fdrepair.storage.proto.StoredOperation;
import dev.fdrepair.storage.proto.StoredVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Rebuilds a {@link TableState} from a manifest. Layers that stacks share are opened once. */
public final class ManifestReader {
  private final TableFiles files;
  private final Map<String, Overlay> layersByName = new HashMap<>();
  private final SegmentListReader lists;

  private boolean hasReadLiveLayers;

  private ManifestReader(TableFiles files) {
    this.files = files;
    this.lists = new SegmentListReader(files);
  }

  public static TableState readState(TableFiles files, ByteString bytes) {
    return readState(files, bytes, new ManifestReader(files));
  }

  /**
   * Opens {@code state}, whose memtables are sealed but need not be flushed, with {@code files}.
   */
  public static TableState copyState(TableFiles files, TableState state) {
    return copyState(files, state, ManifestWriter.encodeState(state));
  }

  /**
   * Like {@link #copyState}, but {@code manifest} supplies everything except the rows of the
   * current and the earlier versions, which are retained. Its rows become {@code newVersion}.
   */
  public static TableState replaceState(
      TableFiles files, TableState state, ByteString manifest, long newVersion) {
    StoredManifest replaced = parseManifest(ManifestWriter.encodeState(state));
    StoredManifest.Builder combined =
        parseManifest(manifest).toBuilder().setTableVersion(newVersion);
    combined
        .addAllRetainedVersions(replaced.getRetainedVersionsList())
        .addRetainedVersions(
            StoredVersion.newBuilder()
                .setTableVersion(state.version)
                .setLayers(replaced.getLive()));
    TableState result = copyState(files, state, combined.build().toByteString());
    result.endTimesByVersion.putAll(state.endTimesByVersion);
    return result;
  }

  private static TableState copyState(TableFiles files, TableState state, ByteString manifest) {
    var reader = new ManifestReader(files);
    state.getLayerStacks().stream()
        .flatMap(LayerStack::streamMemtables)
        .filter(memtable -> !memtable.isFlushed())
        .forEach(memtable ->
            reader.layersByName.computeIfAbsent(memtable.fileName(), _ -> memtable.copyTo(files)));
    return readState(files, manifest, reader);
  }

  private static TableState readState(TableFiles files, ByteString bytes, ManifestReader reader) {
    StoredManifest manifest = parseManifest(bytes);
    var live =
        new LiveTable(files, reader.readLayers(manifest.getLive()), manifest.getCompaction());
    reader.hasReadLiveLayers = true;
    live.setIndexedColumns(manifest.getIndexedColumnsList());
    // Each replica's files of version 1 lack the old values of different edits.
    if (manifest.getFormatVersion() == 1) {
      live.requestCompaction();
    }
    var state = new TableState(live, manifest.getTableVersion());
    for (StoredVersion version : manifest.getRetainedVersionsList()) {
      state.retainedVersions.put(version.getTableVersion(), reader.readLayers(version.getLayers()));
    }
    for (StoredOperation operation : manifest.getOperationsList()) {
      state.operations.put(operation.getOperationId(), reader.readOperation(operation));
    }
    state.finalLogs.restore(manifest.getFinalLogs());
    state.changes.restore(manifest.getChanges());
    return state;
  }

  public static StoredManifest parseManifest(ByteString bytes) {
    StoredManifest manifest;
    try {
      manifest = StoredManifest.parseFrom(bytes);
    } catch (InvalidProtocolBufferException failure) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "the table manifest is malformed", failure);
    }
    FormatVersion.TABLE_MANIFEST.checkReadable(manifest.getFormatVersion(), "the table manifest");
    return manifest;
  }

  private OperationState readOperation(StoredOperation stored) {
    var operation = new OperationState();
    operation.markerPosition = stored.getMarkerPosition();
    if (stored.hasSnapshot()) {
      operation.snapshot = readLayers(stored.getSnapshot());
    }
    if (stored.hasLoadFileName()) {
      operation.stagedLoad = lists.readList(stored.getLoadFileName(), WriteStamp.NONE);
    }
    if (stored.hasPatchFileName()) {
      operation.patchFileName = stored.getPatchFileName();
    }
    if (stored.hasLayersAtCommit()) {
      operation.layersAtCommit = readLayers(stored.getLayersAtCommit());
    }
    if (stored.hasSupersededFileName()) {
      operation.supersededFileName = stored.getSupersededFileName();
    }
    if (stored.hasSupersededRewrites()) {
      operation.supersededBitmap = stored.getSupersededRewrites();
    }
    return operation;
  }

  private LayerStack readLayers(StoredLayerStack stored) {
    List<Overlay> overlays = new ArrayList<>();
    for (StoredLayer layer : stored.getOverlaysList()) {
      overlays.add(layersByName.computeIfAbsent(layer.getFileName(), _ -> readOverlay(layer)));
    }
    return LayerStack.of(
        stored.hasBase() ? readList(stored.getBase()).rows() : SegmentList.EMPTY,
        overlays,
        stored.getRepairsList());
  }

  private Overlay readOverlay(StoredLayer layer) {
    String fileName = layer.getFileName();
    if (FileKind.MEMTABLE.matchesName(fileName)) {
      Memtable memtable = Memtable.readFile(files, fileName);
      if (layer.hasFormatVersion()) {
        memtable.setFormatVersion(layer.getFormatVersion());
      }
      if (hasReadLiveLayers) {
        memtable.unloadWrites();
      }
      return memtable;
    }
    if (FileKind.PATCH.matchesName(fileName)) {
      Patch patch = Patch.open(files, fileName);
      return new CommittedPatch(
          patch,
          decodeStamp(layer),
          layer.hasFormatVersion() ? layer.getFormatVersion() : patch.formatVersion());
    }
    Load load = readList(layer);
    return layer.hasFormatVersion() ? load.withFormatVersion(layer.getFormatVersion()) : load;
  }

  private Load readList(StoredLayer layer) {
    return lists.readList(layer.getFileName(), decodeStamp(layer));
  }

  private static WriteStamp decodeStamp(StoredLayer layer) {
    return new WriteStamp(layer.getPosition(), layer.getTime());
  }
}
