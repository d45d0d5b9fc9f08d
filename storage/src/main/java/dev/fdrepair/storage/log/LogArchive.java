package dev.fdrepair.storage.log;

import com.google.common.collect.Iterators;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.proto.ArchivedLog;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The small rewrite logs that can no longer change, in an {@link Archive}. A record is one patch
 * file with its superseded flags. Its id is the operation's, and its keys are those of its rows.
 * Immutable; methods block on files.
 */
public record LogArchive(TableFiles files, StoredArchive stored) implements Archive.Owner {
  /** A larger patch stays a file of its own, because a read decompresses a whole record. */
  public static final long MAX_PATCH_BYTES = 1 << 20;

  public Optional<RewriteLog> findLog(long operationId) {
    return new Archive(this, stored).findRecord(operationId).map(this::decodeLog);
  }

  /**
   * Returns, in order, at least the logs from {@code firstOperationId} on that have one of {@code
   * keys}.
   */
  public Iterator<RewriteLog> findCandidates(List<PrimaryKey> keys, long firstOperationId) {
    return Iterators.transform(
        new Archive(this, stored)
            .findCandidates(keys.stream().mapToLong(PrimaryKey::hash).toArray(), firstOperationId),
        this::decodeLog);
  }

  /** Writes an archive that has the nonempty {@code newLogs} too, and no deleted log. */
  public StoredArchive writeChanges(long firstKeptOperationId, List<RewriteLog> newLogs) {
    List<ArchiveRecord> records =
        newLogs.stream().filter(log -> !log.getPatch().isEmpty()).map(this::encodeLog).toList();
    return new Archive(this, stored).writeChanges(firstKeptOperationId, records).stored();
  }

  @Override
  public FramedFile openFile(String name) {
    return files.openFile(name, FileKind.ARCHIVE);
  }

  @Override
  public FramedFile.Writer createFile() {
    return files.createFile(FileKind.ARCHIVE);
  }

  @Override
  public long[] computeKeyHashes(ArchiveRecord record) {
    return decodeLog(record).getPatch().segments().stream()
        .flatMap(segment -> IntStream.range(0, segment.getRowCount()).mapToObj(segment::getKey))
        .mapToLong(PrimaryKey::hash)
        .distinct()
        .toArray();
  }

  private ArchiveRecord encodeLog(RewriteLog log) {
    byte[] patchFile = files.openFile(log.getPatch().fileName(), FileKind.PATCH).copyContent();
    ArchivedLog content =
        ArchivedLog.newBuilder()
            .setMarkerPosition(log.getMarkerPosition())
            .setPatchFile(UnsafeByteOperations.unsafeWrap(patchFile))
            .setSupersededRewrites(Messages.encodeBitmap(log.getSupersededEntries()))
            .build();
    return ArchiveRecord.newBuilder()
        .setId(log.getOperationId())
        .setContent(content.toByteString())
        .build();
  }

  public RewriteLog decodeLog(ArchiveRecord record) {
    String name = "the archived log of operation " + record.getId();
    ArchivedLog log;
    try {
      log = ArchivedLog.parseFrom(record.getContent());
    } catch (InvalidProtocolBufferException failure) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, name + " is malformed", failure);
    }
    FramedFile patchFile = FramedFile.wrap(Path.of(name), log.getPatchFile().toByteArray());
    return new RewriteLog(
        record.getId(),
        Patch.read(patchFile, files.getSchema()),
        log.getMarkerPosition(),
        () -> Messages.decodeBitmap(log.getSupersededRewrites()));
  }
}
