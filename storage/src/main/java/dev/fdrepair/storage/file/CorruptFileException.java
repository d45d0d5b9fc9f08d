package dev.fdrepair.storage.file;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A file failed a checksum or a format check. The message never contains a cell value. */
public final class CorruptFileException extends FdRepairException {
  private final Path file;

  public CorruptFileException(Path file, String problem) {
    super(ErrorCode.CORRUPT_DATA, "file " + file + " is corrupt: " + problem);
    this.file = file;
  }

  /** Returns the name under which to report {@code failure}, if a damaged file is its cause. */
  public static Optional<String> findFileName(@Nullable Throwable failure) {
    return switch (failure) {
      case CorruptFileException corruption -> Optional.of(corruption.getFileName());
      case UnreadablePageException _ -> Optional.of(UnreadablePageException.UNKNOWN_FILE_NAME);
      case null, default -> Optional.empty();
    };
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
