package dev.fdrepair.server.controller;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import java.lang.foreign.Arena;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All passes of one table: those in the catalog, and the older ones in the controller's archive
 * files. A record's id is the pass number, and its key is the operation id. Methods block on files.
 */
public final class PassArchive {
  private final TableRecord table;
  private final Archive archive;

  /** The archive and its streams are valid until {@code arena} is closed. */
  PassArchive(Disk disk, ReplicatedFiles files, TableRecord table, Arena arena) {
    this.table = table;
    this.archive = new Archive(new ControllerFiles(disk, files, arena), table.getPassArchive());
  }

  public TableRecord getTable() {
    return table;
  }

  /** Returns pass number {@code number}, or throws NOT_FOUND. */
  public Pass getPass(int number) {
    return streamPasses(number)
        .findFirst()
        .filter(pass -> pass.getNumber() == number)
        .orElseThrow(() -> new PassHistory(table).createNotFoundError(number));
  }

  /** Lazily returns the passes from number {@code firstNumber} on, in order. */
  public Stream<Pass> streamPasses(int firstNumber) {
    return mergeWithCatalog(archive.readRecords(firstNumber))
        .filter(pass -> pass.getNumber() >= firstNumber);
  }

  /** Returns the passes that have one of {@code operationIds}, in order. */
  public List<Pass> findPasses(Set<Long> operationIds) {
    long[] keyHashes = operationIds.stream().mapToLong(Hashes::mixBits).toArray();
    return mergeWithCatalog(archive.findCandidates(keyHashes, 0))
        .filter(pass -> operationIds.contains(pass.getOperationId()))
        .toList();
  }

  /** Writes the files of an archive that has {@code passes} too, and no deleted pass. */
  StoredArchive writeArchive(List<Pass> passes) {
    return archive
        .writeChanges(
            table.getDeletedBeforePass(), Lists.transform(passes, PassArchive::encodePass))
        .stored();
  }

  private Stream<Pass> mergeWithCatalog(Iterator<ArchiveRecord> records) {
    List<Iterator<Pass>> sortedRuns =
        List.of(
            Iterators.transform(records, PassArchive::decodePass),
            table.getPassesList().iterator());
    return Streams.stream(
            Iterators.mergeSorted(sortedRuns, Comparator.comparingInt(Pass::getNumber)))
        .filter(pass -> pass.getNumber() >= table.getDeletedBeforePass());
  }

  private static ArchiveRecord encodePass(Pass pass) {
    return ArchiveRecord.newBuilder()
        .setId(pass.getNumber())
        .setContent(pass.toByteString())
        .build();
  }

  private static Pass decodePass(ArchiveRecord record) {
    return Messages.parseMessage(Pass.parser(), record.getContent());
  }

  private record ControllerFiles(Disk disk, ReplicatedFiles files, Arena arena)
      implements Archive.Owner {
    @Override
    public FramedFile openFile(String name) {
      return FramedFile.open(disk, files.getDirectory().resolve(name), FileKind.ARCHIVE, arena);
    }

    @Override
    public FramedFile.Writer createFile() {
      String name = files.createName(FileKind.ARCHIVE.getSuffix().substring(1));
      return new FramedFile.Writer(disk, files.getDirectory().resolve(name), FileKind.ARCHIVE);
    }

    @Override
    public long[] computeKeyHashes(ArchiveRecord record) {
      return new long[] {Hashes.mixBits(decodePass(record).getOperationId())};
    }
  }
}
