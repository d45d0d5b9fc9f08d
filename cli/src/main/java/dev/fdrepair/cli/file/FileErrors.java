package dev.fdrepair.cli.file;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Creates the failures that report a bad file or path, all with the code INVALID_INPUT. */
public final class FileErrors {
  private FileErrors() {}

  /** Returns the failure {@code location: cause}. */
  public static FdRepairException createError(Object location, String cause) {
    return new FdRepairException(ErrorCode.INVALID_INPUT, location + ": " + cause);
  }

  public static FdRepairException createAccessError(Path path, IOException failure) {
    return createError(
        path,
        switch (failure) {
          case NoSuchFileException _ -> "no such file or directory";
          case EOFException _ -> "the file is truncated";
          case AccessDeniedException _ -> "permission denied";
          case FileAlreadyExistsException existing -> existing.getFile() + " is not a directory";
          default -> String.valueOf(failure.getMessage());
        });
  }
}
