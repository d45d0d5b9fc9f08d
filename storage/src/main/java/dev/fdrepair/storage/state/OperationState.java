package dev.fdrepair.storage.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.merge.CommittedPatch;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.proto.SupersededMetadata;
import java.lang.ref.SoftReference;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a store holds for one pass, undo or load. Guarded by the store's lock; the objects that the
 * fields refer to are immutable.
 */
public final class OperationState {
  /** 0 for an operation without a marker. */
  public long markerPosition;

  /** The table at the marker, until it is released. */
  public @Nullable LayerStack snapshot;

  public @Nullable Load stagedLoad;

  /**
   * The staged or committed patch. It is mapped only while it is used, as logs are kept for ever.
   */
  public @Nullable String patchFileName;

  /** The table just before the patch's commit, until the superseded flags are derived from it. */
  public @Nullable LayerStack layersAtCommit;

  /** The flags are in a file, or else in a short bitmap. */
  public @Nullable String supersededFileName;

  public @Nullable ByteString supersededBitmap;

  private final Object flagLock = new Object();

  @GuardedBy("flagLock")
  private Supplier<@Nullable BitSet> derivedFlags = () -> null;

  public boolean isPatchCommitted() {
    return layersAtCommit != null || supersededFileName != null || supersededBitmap != null;
  }

  boolean hasPatchFile() {
    return patchFileName != null && !patchFileName.equals(PatchWriter.NO_FILE);
  }

  long getPatchBytes(TableFiles files) {
    return files.openFile(requireNonNull(patchFileName), FileKind.PATCH).getByteCount();
  }

  public CommittedPatch openPatch(TableFiles files) {
    return new CommittedPatch(
        Patch.open(files, requireNonNull(patchFileName)), new WriteStamp(markerPosition, 0));
  }

  public RewriteLog openRewriteLog(TableFiles files, long operationId) {
    CommittedPatch patch = openPatch(files);
    return new RewriteLog(
        operationId, patch.patch(), markerPosition, createFlagReader(files, patch));
  }

  /** Returns a reader of the superseded flags that may run without the store's lock. */
  public Supplier<BitSet> createFlagReader(TableFiles files, CommittedPatch patch) {
    LayerStack layers = layersAtCommit;
    String fileName = supersededFileName;
    if (layers != null) {
      LayerStack markerLayers = snapshot;
      return () ->
          deriveFlagsOnce(() ->
              markerLayers == null
                  ? patch.findSupersededEntries(layers)
                  : patch.findSupersededEntries(layers, markerLayers));
    }
    if (fileName == null) {
      ByteString bitmap = requireNonNullElse(supersededBitmap, ByteString.EMPTY);
      return () -> Messages.decodeBitmap(bitmap);
    }
    FramedFile file = files.openFile(fileName, FileKind.SUPERSEDED);
    return () ->
        Messages.decodeBitmap(
            file.parseMetadata(SupersededMetadata.parser()).getSupersededRewrites());
  }

  /** The response to the commit and the log's maintenance need the flags at the same time. */
  private BitSet deriveFlagsOnce(Callable<BitSet> derivation) {
    synchronized (flagLock) {
      BitSet flags = derivedFlags.get();
      if (flags == null) {
        flags = ReadScope.readVerified(derivation);
        derivedFlags = new SoftReference<>(flags)::get;
      }
      return flags;
    }
  }

  Stream<LayerStack> streamLayerStacks() {
    return Stream.concat(Stream.ofNullable(snapshot), Stream.ofNullable(layersAtCommit));
  }

  /** Adds the files that the operation needs apart from those of its layer stacks. */
  public void collectFileNames(Set<String> names) {
    if (stagedLoad != null) {
      stagedLoad.collectFileNames(names);
    }
    if (patchFileName != null) {
      names.addAll(PatchWriter.listFiles(patchFileName));
    }
    if (supersededFileName != null) {
      names.add(supersededFileName);
    }
  }
}
