package dev.fdrepair.storage.split;

import com.google.protobuf.ByteString;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.log.LogArchive;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.proto.ArchivedLog;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import dev.fdrepair.storage.proto.SupersededMetadata;
import dev.fdrepair.storage.segment.Segment;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Splits patches, which are also the rewrite logs, and their superseded flags. The first child gets
 * all decisions, because those have no key. One task uses it at a time.
 */
final class PatchSplitter implements PatchMapper {
  private final SplitContext context;
  private final TableFiles files;
  private final Map<String, List<String>> partsByName = new HashMap<>();
  private final Map<String, RowOwners> ownersByPatch = new HashMap<>();

  PatchSplitter(SplitContext context) {
    this.context = context;
    this.files = context.files();
  }

  @Override
  public List<String> splitPatch(String name) {
    return partsByName.computeIfAbsent(
        name,
        _ -> {
          Patch patch = Patch.open(files, name);
          return context.mapChildren(child -> {
            try (FramedFile.Writer file =
                context.createFile(FileKind.PATCH, patch.formatVersion())) {
              return file.finishDurably(copyEntries(patch, getOwners(name), child, file));
            }
          });
        });
  }

  @Override
  public boolean hasEntries(String patchName, int child) {
    return getOwners(patchName).listRows(child).length > 0;
  }

  @Override
  public ByteString selectFlags(String patchName, ByteString flags, int child) {
    return RowOwners.selectBits(flags, getOwners(patchName).listRows(child));
  }

  @Override
  public List<String> splitFlagFile(String patchName, String name) {
    return partsByName.computeIfAbsent(
        name,
        _ -> {
          ByteString flags =
              files
                  .openFile(name, FileKind.SUPERSEDED)
                  .parseMetadata(SupersededMetadata.parser())
                  .getSupersededRewrites();
          return context.mapChildren(child -> {
            try (FramedFile.Writer file = context.createFile(FileKind.SUPERSEDED)) {
              return file.finishDurably(
                  SupersededMetadata.newBuilder()
                      .setSupersededRewrites(selectFlags(patchName, flags, child))
                      .build());
            }
          });
        });
  }

  @Override
  public Optional<ArchiveRecord> selectArchivedLog(
      LogArchive archive, ArchiveRecord record, int child) {
    RewriteLog log = archive.decodeLog(record);
    Patch patch = log.getPatch();
    RowOwners owners = context.findOwners(patch.segments());
    int[] entries = owners.listRows(child);
    if (entries.length == 0 && countDecisionBlocks(patch, child) == 0) {
      return Optional.empty();
    }
    try (FramedFile.Writer file =
        files.createFile(FileKind.PATCH).setFormatVersion(patch.formatVersion())) {
      ArchivedLog part =
          ArchivedLog.newBuilder()
              .setMarkerPosition(log.getMarkerPosition())
              .setPatchFile(
                  ByteString.copyFrom(file.finishAsBytes(copyEntries(patch, owners, child, file))))
              .setSupersededRewrites(
                  RowOwners.selectBits(Messages.encodeBitmap(log.getSupersededEntries()), entries))
              .build();
      return Optional.of(record.toBuilder().setContent(part.toByteString()).build());
    }
  }

  private SegmentFileMetadata copyEntries(
      Patch patch, RowOwners owners, int child, FramedFile.Writer file) {
    SegmentFileMetadata.Builder metadata = SegmentFileMetadata.newBuilder();
    int firstEntry = 0;
    for (Segment segment : patch.segments()) {
      int[] rows = owners.listRows(child, firstEntry, segment.getRowCount());
      if (rows.length > 0) {
        metadata.mergeFrom(context.copyRows(segment, rows, file));
      }
      firstEntry += segment.getRowCount();
    }
    int blockCount = countDecisionBlocks(patch, child);
    for (int block = 0; block < blockCount; block++) {
      file.appendSection(MemorySegment.ofArray(patch.decisionBlocks().readBlock(block)));
    }
    return metadata.setTrailingSectionCount(blockCount).build();
  }

  private static int countDecisionBlocks(Patch patch, int child) {
    return child == 0 ? patch.decisionBlocks().getBlockCount() : 0;
  }

  private RowOwners getOwners(String patchName) {
    return ownersByPatch.computeIfAbsent(
        patchName, _ -> context.findOwners(Patch.open(files, patchName).segments()));
  }
}
