package dev.fdrepair.formats.io;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Creates the failures that report a bad file or path. */
public final class FileErrors {
  private FileErrors() {}

  /** Returns the INVALID_INPUT failure {@code location: cause}. */
  public static FdRepairException createError(Object location, String cause) {
    return new FdRepairException(ErrorCode.INVALID_INPUT, location + ": " + cause);
  }

  /** An operation on an open file. */
  @FunctionalInterface
  public interface IoAction {
    void run() throws IOException;
  }

  /** Runs {@code action}, and converts its failure with {@link FdRepairException#from}. */
  public static void runUnchecked(IoAction action) {
    try {
      action.run();
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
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
