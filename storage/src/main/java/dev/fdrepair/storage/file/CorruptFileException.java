package dev.fdrepair.storage.file;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.file.Path;

/** A file failed a checksum or a format check. The message never contains a cell value. */
public final class CorruptFileException extends FdRepairException {
  private final Path file;

  public CorruptFileException(Path file, String problem) {
    super(ErrorCode.CORRUPT_DATA, "file " + file + " is corrupt: " + problem);
    this.file = file;
  }

  /** Returns the file's name without its directory. */
  public String getFileName() {
    return file.getFileName().toString();
  }

  /** Whether the file is in {@code directory}, or was before its deletion. */
  public boolean isInDirectory(Path directory) {
    return directory.equals(file.getParent());
  }
}
