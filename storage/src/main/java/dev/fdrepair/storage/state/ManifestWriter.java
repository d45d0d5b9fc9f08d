package dev.fdrepair.storage.state;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.proto.StoredLayer;
import dev.fdrepair.storage.proto.StoredLayerStack;
import dev.fdrepair.storage.proto.StoredManifest;
import dev.fdrepair.storage.proto.StoredOperation;
import dev.fdrepair.storage.proto.StoredVersion;

/** Describes a {@link TableState} in terms of file names, without I/O. */
public final class ManifestWriter {
  private ManifestWriter() {}

  /** Encodes {@code state}, whose memtable the caller has sealed. */
  public static ByteString encodeState(TableState state) {
    StoredManifest.Builder manifest =
        StoredManifest.newBuilder()
            .setFormatVersion(FormatVersion.TABLE_MANIFEST.getCurrent())
            .setTableVersion(state.version)
            .setCompaction(state.live.getCompaction())
            .setFinalLogs(state.finalLogs.toMessage())
            .setChanges(state.changes.toMessage())
            .addAllIndexedColumns(state.live.getIndexedColumns())
            .setLive(encodeLayers(state.live.getSealedLayers()));
    state.retainedVersions.forEach((version, layers) ->
        manifest.addRetainedVersions(
            StoredVersion.newBuilder().setTableVersion(version).setLayers(encodeLayers(layers))));
    state.operations.forEach((operationId, operation) ->
        manifest.addOperations(encodeOperation(operationId, operation)));
    return manifest.build().toByteString();
  }

  private static StoredOperation encodeOperation(long operationId, OperationState operation) {
    StoredOperation.Builder stored =
        StoredOperation.newBuilder()
            .setOperationId(operationId)
            .setMarkerPosition(operation.markerPosition);
    if (operation.snapshot != null) {
      stored.setSnapshot(encodeLayers(operation.snapshot));
    }
    if (operation.stagedLoad != null) {
      stored.setLoadFileName(operation.stagedLoad.fileName());
    }
    if (operation.patchFileName != null) {
      stored.setPatchFileName(operation.patchFileName);
    }
    if (operation.layersAtCommit != null) {
      stored.setLayersAtCommit(encodeLayers(operation.layersAtCommit));
    }
    if (operation.supersededBitmap != null) {
      stored.setSupersededRewrites(operation.supersededBitmap);
    }
    if (operation.supersededFileName != null) {
      stored.setSupersededFileName(operation.supersededFileName);
    }
    return stored.build();
  }

  private static StoredLayerStack encodeLayers(LayerStack layers) {
    StoredLayerStack.Builder stored = StoredLayerStack.newBuilder().addAllRepairs(layers.repairs());
    if (!layers.base().isEmpty()) {
      stored.setBase(encodeLayer(layers.base().fileName(), layers.base().stamp()));
    }
    layers
        .overlays()
        .forEach(overlay ->
            stored.addOverlays(
                encodeLayer(overlay.fileName(), overlay.stamp())
                    .setFormatVersion(overlay.formatVersion())));
    return stored.build();
  }

  private static StoredLayer.Builder encodeLayer(String fileName, WriteStamp stamp) {
    return StoredLayer.newBuilder()
        .setFileName(fileName)
        .setPosition(stamp.position())
        .setTime(stamp.time());
  }
}
