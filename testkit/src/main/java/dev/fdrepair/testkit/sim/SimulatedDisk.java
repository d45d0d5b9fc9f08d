package dev.fdrepair.testkit.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of one simulated machine, and the faults that a test can inject into them. */
public final class SimulatedDisk {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  private final SplittableRandom random;
  private final Map<Path, SimulatedFile> files = new TreeMap<>();
  private final Map<Path, SimulatedFile> durableFiles = new TreeMap<>();
  private final Set<Path> directories = new TreeSet<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private final Set<SimulatedFile> unreadableFiles = new HashSet<>();
  private final Multiset<Path> failedDirectorySyncs = HashMultiset.create();
  private final List<MemorySegment.Scope> mappingScopes = new ArrayList<>();
  private boolean damagesNextScratchFile;
  private boolean refusesScratchFiles;
  private @Nullable Error nextAppendError;
  private long syncsUntilFailure = Long.MAX_VALUE;
  private long changesUntilSyncFailure = Long.MAX_VALUE;

  /**
   * Atomically removes the entries at and below {@code removedPath}, and adds {@code additions}.
   */
  private record DirectoryChange(
      @Nullable Path directory, Path removedPath, Map<Path, SimulatedFile> additions) {
    boolean isSyncedBy(Path syncedDirectory) {
      return syncedDirectory.equals(directory) || syncedDirectory.startsWith(removedPath);
    }

    void applyTo(Map<Path, SimulatedFile> entries) {
      if (entries.remove(removedPath) == null && additions.isEmpty()) {
        entries.keySet().removeIf(path -> path.startsWith(removedPath));
      }
      entries.putAll(additions);
    }
  }

  SimulatedDisk(SplittableRandom random) {
    this.random = random;
  }

  /**
   * Returns a {@link Disk} that belongs to no process, with which a test inspects or edits files.
   */
  public Disk mount() {
    return new MountedDisk(this, () -> {});
  }

  /** Returns an independent disk with this disk's current files, all of them durable. */
  public SimulatedDisk copy() {
    var copy = new SimulatedDisk(random.split());
    files.forEach((path, file) -> copy.files.put(path, new SimulatedFile(file.copyContent())));
    copy.durableFiles.putAll(copy.files);
    copy.directories.addAll(directories);
    return copy;
  }

  /** Returns the paths of all files, sorted. */
  public List<Path> listFiles() {
    return List.copyOf(files.keySet());
  }

  /** Makes appends fail once the files hold {@code byteCount} bytes. */
  public void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
  }

  /**
   * Makes one fsync fail after {@code syncCount} successful ones. The bytes or directory changes
   * that it covers stay visible, but never become durable.
   */
  public void failSyncAfter(long syncCount) {
    syncsUntilFailure = syncCount;
  }

  /**
   * After {@code changeCount} creations and renames, lets another writer's fsync of the directory
   * fail between the next one and its own fsync.
   */
  public void failConcurrentSyncAfter(long changeCount) {
    changesUntilSyncFailure = changeCount;
  }

  /** Makes the next append throw {@code error} before it writes anything. */
  public void failNextAppend(Error error) {
    nextAppendError = error;
  }

  /** Makes {@link Disk#readFile} fail for {@code path} until the file is replaced. */
  public void markUnreadable(Path path) {
    unreadableFiles.add(getFile(path));
  }

  /** Inverts one bit of {@code path}, also in the mappings of a running process. */
  public void flipBit(Path path, long bitIndex) {
    getFile(path).flipBit(bitIndex);
  }

  /** Inverts one bit of the next scratch file, once it is mapped. */
  public void damageNextScratchFile() {
    damagesNextScratchFile = true;
  }

  /** Returns the number of mappings whose arenas are open, also those of ended processes. */
  public long countMappings() {
    return mappingScopes.stream().filter(MemorySegment.Scope::isAlive).count();
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getLength).sum();
  }

  /** Keeps a random prefix of the unsynced directory changes, and of each file's unsynced bytes. */
  public void losePower() {
    unsyncedChanges
        .subList(0, random.nextInt(unsyncedChanges.size() + 1))
        .forEach(change -> change.applyTo(durableFiles));
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    files.forEach((path, file) -> {
      addDirectories(path.getParent());
      file.losePower(random);
    });
  }

  void checkAppend() {
    Error error = nextAppendError;
    if (error != null) {
      nextAppendError = null;
      throw error;
    }
  }

  long getUsableBytes() {
    // Every append asks, and summing the file sizes took 8% of a scenario's time.
    return capacityBytes == DEFAULT_CAPACITY_BYTES
        ? capacityBytes
        : Math.max(0, capacityBytes - getUsedBytes());
  }

  boolean exists(@Nullable Path path) {
    return path == null || files.containsKey(path) || directories.contains(path);
  }

  SimulatedFile getFile(Path path) {
    SimulatedFile file = files.get(path);
    if (file == null) {
      throw new UncheckedIOException(new NoSuchFileException(path.toString()));
    }
    return file;
  }

  MemorySegment mapFile(Path path, Arena arena) {
    MemorySegment content = getFile(path).getContent();
    mappingScopes.add(arena.scope());
    return content;
  }

  /** Makes each later scratch file fail, as if it were larger than the free space. */
  public void refuseScratchFiles() {
    refusesScratchFiles = true;
  }

  ByteBuffer mapScratchFile(int length) {
    if (refusesScratchFiles) {
      throw new FdRepairException(ErrorCode.IO_ERROR, "No space left on device");
    }
    ByteBuffer bytes = ByteBuffer.allocateDirect(length);
    if (damagesNextScratchFile) {
      damagesNextScratchFile = false;
      bytes.put(length / 2, (byte) 1);
    }
    return bytes;
  }

  byte[] readFile(Path path) {
    SimulatedFile file = getFile(path);
    if (unreadableFiles.contains(file)) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "cannot read " + path, createDeviceError());
    }
    return file.copyContent();
  }

  Stream<Path> streamPaths() {
    return Stream.concat(directories.stream(), files.keySet().stream());
  }

  void addDirectories(@Nullable Path directory) {
    if (directory != null && directories.add(directory)) {
      addDirectories(directory.getParent());
    }
  }

  /** Moves {@code file} from {@code source} to {@code target}. Equal paths create it. */
  void linkFile(Path source, Path target, SimulatedFile file) {
    if (!exists(target.getParent())) {
      throw new UncheckedIOException(new NoSuchFileException(target.toString()));
    }
    applyChange(new DirectoryChange(target.getParent(), source, Map.of(target, file)));
    if (changesUntilSyncFailure-- == 0) {
      failDirectorySync(Objects.requireNonNull(target.getParent()));
    }
  }

  void removeTree(Path root) {
    directories.removeIf(directory -> directory.startsWith(root));
    applyChange(new DirectoryChange(root.getParent(), root, Map.of()));
  }

  int getFailedSyncCount(Path directory) {
    return failedDirectorySyncs.count(directory);
  }

  /**
   * Also makes an earlier deletion of the directory, or of one of its parents, durable.
   *
   * @param knownFailureCount the {@link #getFailedSyncCount} when the caller opened the directory
   */
  void syncDirectory(Path directory, int knownFailureCount) {
    if (syncsUntilFailure-- == 0) {
      failDirectorySync(directory);
    }
    Predicate<DirectoryChange> isSynced = change -> change.isSyncedBy(directory);
    unsyncedChanges.stream()
        .filter(isSynced)
        .forEachOrdered(change -> change.applyTo(durableFiles));
    unsyncedChanges.removeIf(isSynced.or(change -> !exists(change.directory())));
    if (getFailedSyncCount(directory) > knownFailureCount) {
      throw createDeviceError();
    }
  }

  void syncFile(SimulatedFile file) {
    if (syncsUntilFailure-- == 0) {
      file.failSync();
      throw createDeviceError();
    }
    file.sync();
  }

  private void failDirectorySync(Path directory) {
    unsyncedChanges.removeIf(change -> change.isSyncedBy(directory));
    failedDirectorySyncs.add(directory);
  }

  private static UncheckedIOException createDeviceError() {
    return new UncheckedIOException(new IOException("Input/output error"));
  }

  private void applyChange(DirectoryChange change) {
    change.applyTo(files);
    unsyncedChanges.add(change);
  }
}
