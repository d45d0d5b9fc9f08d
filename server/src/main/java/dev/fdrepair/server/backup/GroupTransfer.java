package dev.fdrepair.server.backup;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.server.backup.proto.BackupFile;
import dev.fdrepair.server.backup.proto.GroupBackup;
import dev.fdrepair.server.backup.proto.TransferStatus;
import dev.fdrepair.server.backup.proto.UploadBase;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.FramedFile;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Copies files between a local replica and its group's objects. Methods block.
 *
 * @param byteCountListener receives the size of each chunk, and throws to cancel the transfer
 */
record GroupTransfer(
    Disk disk,
    TransferQueue queue,
    RaftGroup<?> group,
    BackupRepository.GroupObjects objects,
    LongConsumer byteCountListener) {
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /**
   * Stores the files of {@code names} that {@code base} lacks, and then {@code content} with all of
   * them. The caller keeps the files from deletion.
   */
  TransferStatus uploadBackup(List<String> names, GroupBackup.Builder content, UploadBase base) {
    TransferStatus.Builder status = TransferStatus.newBuilder();
    Map<String, String> keyPrefixesByName = readKeyPrefixes(base);
    for (String name : new TreeSet<>(names)) {
      long byteCount = readLocalFile(name, disk::getFileSize);
      content
          .addFilesBuilder()
          .setName(name)
          .setByteCount(byteCount)
          .setKeyPrefix(keyPrefixesByName.getOrDefault(name, base.getKeyPrefix()));
      status.setByteCount(status.getByteCount() + byteCount);
    }
    queue.transferAll(content.getFilesList(), this::uploadFile);
    String objectName = group.getFiles().createName("group");
    objects.writeBackup(objectName, content.build());
    return status.setObjectName(objectName).build();
  }

  /**
   * Durably creates the files of {@code backup} that the replica lacks. It reads the other objects
   * too, because an operator takes a restore that succeeds as proof that the backup is intact.
   */
  void downloadFiles(GroupBackup backup, Consumer<String> completionListener) {
    group.getFiles().extendLeases(listNames(backup));
    queue.transferAll(
        backup.getFilesList(),
        file -> {
          if (group.getFiles().hasFiles(List.of(file.getName()))) {
            verifyFile(file);
          } else {
            downloadFile(file);
          }
          completionListener.accept(file.getName());
        });
  }

  /** Reads the stored files of {@code backup}, and throws if one is damaged or missing. */
  void verifyFiles(GroupBackup backup) {
    queue.transferAll(backup.getFilesList(), this::verifyFile);
  }

  private void verifyFile(BackupFile file) {
    objects.readFile(file, chunk -> byteCountListener.accept(chunk.remaining()));
  }

  static List<String> listNames(GroupBackup backup) {
    return backup.getFilesList().stream().map(BackupFile::getName).toList();
  }

  /** If the base is damaged or archived, all files are stored again. */
  private Map<String, String> readKeyPrefixes(UploadBase base) {
    if (base.getObjectName().isEmpty()) {
      return Map.of();
    }
    try {
      return objects.readBackup(base.getObjectName()).getFilesList().stream()
          .collect(Collectors.toMap(BackupFile::getName, BackupFile::getKeyPrefix));
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.INVALID_INPUT) {
        throw failure;
      }
      return Map.of();
    }
  }

  /** The file's own checksums are verified last, so that they cover the bytes that were read. */
  private void uploadFile(BackupFile file) {
    byteCountListener.accept(0);
    if (objects.hasFile(file)) {
      return;
    }
    var _ =
        readLocalFile(
            file.getName(),
            path -> {
              try (Arena arena = Arena.ofConfined()) {
                objects.writeFile(
                    file,
                    new MappedStream(
                        disk.mapFile(path, arena),
                        byteCountListener.andThen(queue::awaitUploadTime)),
                    () -> FramedFile.verifyChecksums(disk, path));
              }
              return true;
            });
  }

  private <T> T readLocalFile(String name, Function<Path, T> reader) {
    Path path = group.getFiles().getDirectory().resolve(name);
    try {
      return reader.apply(path);
    } catch (CorruptFileException failure) {
      group.reportCorruptFile(name);
      throw failure;
    }
  }

  private void downloadFile(BackupFile file) {
    ReplicatedFiles files = group.getFiles();
    DiskReserve.checkFreeSpace(disk, files.getDirectory(), group.getId(), file.getByteCount());
    String temporaryName = files.createName("restore");
    Path temporaryFile = files.getDirectory().resolve(temporaryName);
    try {
      try (Disk.OutputFile output = disk.createFile(temporaryFile)) {
        objects.readFile(
            file,
            chunk -> {
              byteCountListener.accept(chunk.remaining());
              output.append(chunk);
            });
        output.sync();
      }
      files.renameFile(temporaryName, file.getName());
    } finally {
      disk.deleteRecursively(temporaryFile);
    }
  }

  private static final class MappedStream extends InputStream {
    private final MemorySegment content;
    private final LongConsumer byteCountListener;
    private long position;

    MappedStream(MemorySegment content, LongConsumer byteCountListener) {
      this.content = content;
      this.byteCountListener = byteCountListener;
    }

    @Override
    public int read() {
      byte[] bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
      if (position == content.byteSize()) {
        return -1;
      }
      int count = (int) Math.min(Math.min(length, MAX_CHUNK_BYTES), content.byteSize() - position);
      MemorySegment.copy(content, ValueLayout.JAVA_BYTE, position, buffer, offset, count);
      UnreadablePageException.checkPastReads();
      position += count;
      byteCountListener.accept(count);
      return count;
    }
  }
}
