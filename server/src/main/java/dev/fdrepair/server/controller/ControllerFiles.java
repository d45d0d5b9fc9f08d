package dev.fdrepair.server.controller;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import java.lang.foreign.Arena;
import java.util.function.ToLongFunction;

/**
 * The controller's archive files, whose records have one key. They stay mapped until {@code arena}
 * is closed.
 */
record ControllerFiles(
    Disk disk, ReplicatedFiles files, Arena arena, ToLongFunction<ArchiveRecord> keyReader)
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
    return new long[] {Hashes.mixBits(keyReader.applyAsLong(record))};
  }
}
