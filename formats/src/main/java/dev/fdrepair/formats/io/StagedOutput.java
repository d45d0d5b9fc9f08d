package dev.fdrepair.formats.io;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An output file or directory that appears complete or not at all, also after a power loss. It is
 * written in a hidden directory beside its target, which {@link #close} deletes. A file replaces an
 * existing file, but a directory must be new or empty.
 */
public final class StagedOutput implements AutoCloseable {
  private static final Disk DISK = new FileSystemDisk();

  private final Path target;
  private final TemporaryDirectory stagingDirectory;

  private StagedOutput(Path target) {
    try {
      this.target = Files.exists(target) ? target.toRealPath() : target.toAbsolutePath();
      if (Files.exists(target) && MountTable.readTable().isMountPoint(this.target)) {
        throw FileErrors.createError(
            target,
            "a mount point cannot be replaced atomically; pass a path inside a mounted directory");
      }
      DISK.createDirectories(getParentDirectory());
      stagingDirectory = new TemporaryDirectory(getParentDirectory());
    } catch (UncheckedIOException failure) {
      throw FileErrors.createAccessError(target, requireNonNull(failure.getCause()));
    } catch (IOException failure) {
      throw FileErrors.createAccessError(target, failure);
    }
  }

  public static StagedOutput createFile(Path target) {
    if (Files.exists(target) && !Files.isRegularFile(target)) {
      throw FileErrors.createError(target, "expected the path of a regular file");
    }
    if (target
            .toAbsolutePath()
            .normalize()
            .toString()
            .matches("/dev/std(in|out|err)|/(dev|proc/.+)/fd/\\d+")
        && InputPath.readAttributes(target).size() > 0) {
      throw FileErrors.createError(
          target,
          "the output would replace the file behind this descriptor; pass the path of a file");
    }
    return new StagedOutput(target);
  }

  public static StagedOutput createDirectory(Path target) {
    checkEmptyDirectory(target);
    var output = new StagedOutput(target);
    DISK.createDirectories(output.getPath());
    return output;
  }

  /** Throws INVALID_INPUT unless {@code target} is absent or an empty directory. */
  public static void checkEmptyDirectory(Path target) {
    if (!isAbsentOrEmpty(target)) {
      throw FileErrors.createError(target, "expected a new or empty directory");
    }
  }

  /**
   * Throws INVALID_INPUT if {@code target} is one of {@code otherPaths}, also through a link, or if
   * it is above or below one that is yet to be written.
   */
  public static void checkDistinct(Path target, List<Path> otherPaths) {
    try {
      for (Path other : otherPaths) {
        Path realTarget = resolveLinks(target);
        Path realOther = resolveLinks(other);
        boolean bothExist = Files.exists(target) && Files.exists(other);
        if (bothExist ? Files.isSameFile(target, other) : realOther.startsWith(realTarget)) {
          throw FileErrors.createError(
              target, "this output would overwrite " + other + "; choose another path");
        }
        if (realTarget.startsWith(realOther) && isAbsentOrEmpty(other)) {
          throw FileErrors.createError(target, "expected a path outside the output " + other);
        }
      }
    } catch (IOException failure) {
      throw FileErrors.createAccessError(target, failure);
    }
  }

  /** Like {@link Path#toRealPath}, but the last names of {@code path} need not exist. */
  static Path resolveLinks(Path path) throws IOException {
    Path parent = path.toAbsolutePath().getParent();
    if (parent == null || Files.exists(path)) {
      return path.toRealPath();
    }
    // Without a segment such as "absent/..", the path can exist and be a link.
    Path normalized = resolveLinks(parent).resolve(path.getFileName()).normalize();
    return Files.exists(normalized) ? normalized.toRealPath() : normalized;
  }

  private static boolean isAbsentOrEmpty(Path directory) {
    return !Files.exists(directory)
        || (Files.isDirectory(directory) && DISK.listDirectory(directory).isEmpty());
  }

  /** Returns the file to create, or the directory to fill, before {@link #commit}. */
  public Path getPath() {
    return stagingDirectory.getPath().resolve("output");
  }

  /** Returns paths for files that different threads write and {@link #commitParts} merges. */
  public List<Path> getPartFiles(int partCount) {
    return IntStream.range(0, partCount)
        .mapToObj(part -> stagingDirectory.getPath().resolve("part-" + part))
        .toList();
  }

  /** Merges {@code parts} into the output file, and commits it. */
  public void commitParts(List<Path> parts, FileFormat format, List<String> columnNames) {
    mergeParts(parts, format, columnNames);
    commit();
  }

  public void mergeParts(List<Path> parts, FileFormat format, List<String> columnNames) {
    try {
      format.mergeFiles(parts, getPath(), columnNames);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Durably renames the output to its target, whose permissions it takes if that exists. */
  public void commit() {
    try (Stream<Path> paths = Files.walk(getPath())) {
      if (Files.exists(target)) {
        copyPermissions();
      }
      for (Path path : paths.toList()) {
        syncPath(path);
      }
      Files.move(getPath(), target, StandardCopyOption.ATOMIC_MOVE);
      syncPath(getParentDirectory());
    } catch (IOException failure) {
      throw FileErrors.createAccessError(target, failure);
    }
  }

  @Override
  public void close() {
    stagingDirectory.close();
  }

  private Path getParentDirectory() {
    return requireNonNull(target.getParent());
  }

  /** The group's permissions are copied only together with the group. */
  private void copyPermissions() throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(target, PosixFileAttributes.class);
    Set<PosixFilePermission> permissions = attributes.permissions();
    try {
      Files.setAttribute(getPath(), "posix:group", attributes.group());
    } catch (FileSystemException _) {
      permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
    }
    Files.setPosixFilePermissions(getPath(), permissions);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
