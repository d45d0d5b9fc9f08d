package dev.fdrepair.storage.split;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.log.LogArchive;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.merge.CommittedPatch;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.patch.PatchFormat;
import dev.fdrepair.storage.patch.PatchRedaction;
import dev.fdrepair.storage.patch.RowPurge;
import dev.fdrepair.storage.proto.ArchivedLog;
import dev.fdrepair.storage.state.ManifestReader;
import dev.fdrepair.storage.state.OperationState;
import dev.fdrepair.storage.state.TableState;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Redacts the patches of a purge's only child. One task uses it at a time. */
final class PatchPurger implements PatchMapper {
  private final SplitContext context;
  private final RowPurge purge;
  private final Map<PatchUse, String> replacementsByUse = new HashMap<>();
  private ByteString manifest = ByteString.EMPTY;

  private record PatchUse(String name, boolean isDryRun) {}

  PatchPurger(SplitContext context, RowPurge purge) {
    this.context = context;
    this.purge = purge;
  }

  @Override
  public void setManifest(ByteString newManifest) {
    manifest = newManifest;
  }

  @Override
  public List<String> splitPatch(String name) {
    return List.of(replacementsByUse.computeIfAbsent(new PatchUse(name, false), this::redactPatch));
  }

  @Override
  public List<String> splitLog(long operationId, String name) {
    var use = new PatchUse(name, purge.isDryRun().test(operationId));
    return List.of(replacementsByUse.computeIfAbsent(use, this::redactPatch));
  }

  @Override
  public boolean hasEntries(String patchName, int child) {
    return true;
  }

  @Override
  public ByteString selectFlags(String patchName, ByteString flags, int child) {
    return flags;
  }

  @Override
  public List<String> splitFlagFile(String patchName, String name) {
    return List.of(name);
  }

  @Override
  public Optional<ArchiveRecord> selectArchivedLog(
      LogArchive archive, ArchiveRecord record, int child) {
    RewriteLog log = archive.decodeLog(record);
    var redaction =
        createRedaction(
            log.getPatch(), purge.isDryRun().test(log.getOperationId()), log::getSupersededEntries);
    if (!redaction.isNeeded()) {
      return Optional.of(record);
    }
    try (FramedFile.Writer file =
        context
            .files()
            .createFile(FileKind.PATCH)
            .setFormatVersion(log.getPatch().formatVersion())) {
      ArchivedLog redacted =
          ArchivedLog.newBuilder()
              .setMarkerPosition(log.getMarkerPosition())
              .setPatchFile(ByteString.copyFrom(file.finishAsBytes(redaction.writePatch(file))))
              .setSupersededRewrites(Messages.encodeBitmap(log.getSupersededEntries()))
              .build();
      return Optional.of(record.toBuilder().setContent(redacted.toByteString()).build());
    }
  }

  private String redactPatch(PatchUse use) {
    Patch patch = Patch.open(context.files(), use.name());
    var redaction =
        createRedaction(
            patch, use.isDryRun(), Suppliers.memoize(() -> findSupersededEntries(use.name())));
    if (!redaction.isNeeded()) {
      return use.name();
    }
    try (FramedFile.Writer file = context.createFile(FileKind.PATCH, patch.formatVersion())) {
      return file.finishDurably(redaction.writePatch(file));
    }
  }

  /**
   * A superseded entry of an undo has the row's own former value, which the later write is compared
   * with.
   */
  private PatchRedaction createRedaction(
      Patch patch, boolean isDryRun, Supplier<BitSet> supersededEntries) {
    return new PatchRedaction(
        context.files(),
        patch,
        purge,
        index -> {
          Patch.Entry entry = patch.getEntry(index);
          RewriteReason reason = PatchFormat.readEffect(entry.segment(), entry.row()).reason();
          return isDryRun
              || ((reason.isRepair() || reason == RewriteReason.RESOLVE)
                  && supersededEntries.get().get(index));
        });
  }

  /** A patch can still be an overlay after its operation's log has been archived or deleted. */
  private BitSet findSupersededEntries(String patchName) {
    TableState state = ManifestReader.readState(context.files(), manifest);
    for (OperationState operation : state.operations.values()) {
      if (patchName.equals(operation.patchFileName) && operation.isPatchCommitted()) {
        return operation
            .createFlagReader(context.files(), operation.openPatch(context.files()))
            .get();
      }
    }
    for (LayerStack layers : state.getLayerStacks()) {
      for (int index = 0; index < layers.merges().size(); index++) {
        if (layers.overlays().get(index) instanceof CommittedPatch overlay
            && overlay.fileName().equals(patchName)) {
          return overlay.findSupersededEntries(
              new LayerStack(layers.base(), layers.merges().subList(0, index), layers.repairs()));
        }
      }
    }
    return new BitSet();
  }
}
