package dev.fdrepair.storage;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.env.Disk;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One directory in memory, which records the files that were never fsynced. */
public final class FakeDisk implements Disk {
  public final Map<String, byte[]> contents = new TreeMap<>();
  final Set<String> unsyncedNames = new TreeSet<>();

  private final List<Map.Entry<String, Arena>> mappings = new ArrayList<>();

  public long usableBytes = Long.MAX_VALUE;

  /** Runs before each file is created, to interleave other work or to throw. */
  Runnable beforeCreate = () -> {};

  @Override
  public OutputFile openForAppend(Path file, long size) {
    beforeCreate.run();
    String name = getName(file);
    var bytes = new ByteArrayOutputStream();
    contents.put(name, new byte[0]);
    unsyncedNames.add(name);
    return new OutputFile() {
      @Override
      public void append(ByteBuffer buffer) {
        bytes.writeBytes(ByteString.copyFrom(buffer).toByteArray());
        contents.put(name, bytes.toByteArray());
      }

      @Override
      public void sync() {
        unsyncedNames.remove(name);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public MemorySegment mapFile(Path file, Arena arena) {
    mappings.add(Map.entry(getName(file), arena));
    return MemorySegment.ofArray(readFile(file)).asReadOnly();
  }

  @Override
  public byte[] readFile(Path file) {
    return contents.get(getName(file));
  }

  @Override
  public long getFileSize(Path file) {
    return readFile(file).length;
  }

  @Override
  public boolean exists(Path path) {
    return contents.containsKey(getName(path));
  }

  @Override
  public List<String> listDirectory(Path directory) {
    return List.copyOf(contents.keySet());
  }

  @Override
  public void renameFile(Path source, Path target) {
    contents.put(getName(target), contents.remove(getName(source)));
  }

  @Override
  public void deleteRecursively(Path path) {
    contents.remove(getName(path));
  }

  @Override
  public void createDirectories(Path directory) {}

  @Override
  public TemporaryFile createTemporaryFile() {
    throw new UnsupportedOperationException("storage uses only named files");
  }

  @Override
  public Directory openDirectory(Path directory) {
    return new Directory() {
      @Override
      public void sync() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public long getUsableBytes(Path directory) {
    return usableBytes;
  }

  List<String> listMappedNames() {
    return mappings.stream()
        .filter(mapping -> mapping.getValue().scope().isAlive())
        .map(Map.Entry::getKey)
        .toList();
  }

  long getUsedBytes() {
    return contents.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  private static String getName(Path path) {
    return path.getFileName().toString();
  }
}
