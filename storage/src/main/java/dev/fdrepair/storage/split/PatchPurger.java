package dev.fdrepair.storage.split;

import com.google.protobuf.ByteString;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.log.LogArchive;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.patch.PatchRedaction;
import dev.fdrepair.storage.patch.RowPurge;
import dev.fdrepair.storage.proto.ArchivedLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Redacts the patches of a purge's only child. One task uses it at a time. */
final class PatchPurger implements PatchMapper {
  private final SplitContext context;
  private final RowPurge purge;
  private final Map<PatchUse, String> replacementsByUse = new HashMap<>();

  private record PatchUse(String name, boolean isDryRun) {}

  PatchPurger(SplitContext context, RowPurge purge) {
    this.context = context;
    this.purge = purge;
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
        new PatchRedaction(
            context.files(), log.getPatch(), purge, purge.isDryRun().test(log.getOperationId()));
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
    var redaction = new PatchRedaction(context.files(), patch, purge, use.isDryRun());
    if (!redaction.isNeeded()) {
      return use.name();
    }
    try (FramedFile.Writer file = context.createFile(FileKind.PATCH, patch.formatVersion())) {
      return file.finishDurably(redaction.writePatch(file));
    }
  }
}
