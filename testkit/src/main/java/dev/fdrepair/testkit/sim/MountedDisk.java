package dev.fdrepair.testkit.sim;

import dev.fdrepair.core.env.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** One process's access to a {@link SimulatedDisk}. {@code writeHook} runs before every change. */
record MountedDisk(SimulatedDisk disk, Runnable writeHook) implements Disk {
  @Override
  public void createDirectories(Path directory) {
    writeHook.run();
    disk.addDirectories(directory);
  }

  @Override
  public OutputFile openForAppend(Path path, long size) {
    writeHook.run();
    if (!disk.exists(path)) {
      disk.linkFile(path, path, new SimulatedFile(new byte[0]));
    }
    SimulatedFile file = disk.getFile(path);
    file.truncate(Math.toIntExact(size));
    return new OutputFile() {
      @Override
      public void append(ByteBuffer buffer) {
        writeHook.run();
        disk.checkAppend();
        file.append(buffer, (int) Math.min(buffer.remaining(), disk.getUsableBytes()));
        if (buffer.hasRemaining()) {
          throw new UncheckedIOException(new IOException("No space left on device"));
        }
      }

      @Override
      public void sync() {
        writeHook.run();
        disk.syncFile(file);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public MemorySegment mapFile(Path file, Arena arena) {
    return disk.mapFile(file, arena);
  }

  @Override
  public ByteBuffer mapScratchFile(Path file, int length, Arena arena) {
    return disk.mapScratchFile(length);
  }

  @Override
  public byte[] readFile(Path file) {
    return disk.readFile(file);
  }

  @Override
  public long getFileSize(Path file) {
    return disk.getFile(file).getLength();
  }

  @Override
  public boolean exists(Path path) {
    return disk.exists(path);
  }

  @Override
  public List<String> listDirectory(Path directory) {
    return disk.streamPaths()
        .filter(path -> directory.equals(path.getParent()))
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public void renameFile(Path source, Path target) {
    writeHook.run();
    disk.linkFile(source, target, disk.getFile(source));
  }

  @Override
  public void deleteRecursively(Path path) {
    writeHook.run();
    disk.removeTree(path);
  }

  @Override
  public TemporaryFile createTemporaryFile() {
    return new HeapFile(new ByteArrayOutputStream());
  }

  @Override
  public Directory openDirectory(Path directory) {
    int failedSyncCount = disk.getFailedSyncCount(directory);
    return new Directory() {
      @Override
      public void sync() {
        writeHook.run();
        disk.syncDirectory(directory, failedSyncCount);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public long getUsableBytes(Path directory) {
    return disk.getUsableBytes();
  }

  private record HeapFile(ByteArrayOutputStream content) implements TemporaryFile {
    @Override
    public void append(byte[] bytes) {
      content.writeBytes(bytes);
    }

    @Override
    public InputStream readContent() {
      return new ByteArrayInputStream(content.toByteArray());
    }

    @Override
    public void close() {}
  }
}
