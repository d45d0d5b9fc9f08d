package dev.fdrepair.formats.io;

import dev.fdrepair.core.env.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** How to write rows: a file type with its delimiter and encoding, or with its column types. */
public interface FileFormat {
  /** Returns the file name extension, including the dot. */
  String getExtension();

  /** Creates {@code file} and writes its header. */
  RowWriter createWriter(Path file, List<String> columnNames);

  /** Returns this format with writers that may use further tasks. Only a task may call those. */
  default FileFormat withScheduler(Scheduler scheduler) {
    return this;
  }

  /** Returns this format with writers that buffer at most about {@code heapBytes}. */
  default FileFormat limitBuffers(long heapBytes) {
    return this;
  }

  /** Creates {@code target} with the rows of {@code parts}, and deletes the parts. */
  void mergeFiles(List<Path> parts, Path target, List<String> columnNames) throws IOException;
}
