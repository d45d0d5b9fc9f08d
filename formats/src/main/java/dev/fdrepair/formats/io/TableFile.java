package dev.fdrepair.formats.io;

import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.formats.proto.EscapeEvidence;
import java.nio.file.Path;
import java.util.List;

/** An input file whose header has been read. A large file has several splits. */
public interface TableFile extends RowSource {
  Path getPath();

  /** Returns the format of this file type, with the dialect of a CSV file. */
  FileFormat getFormat();

  /** Returns what was inferred about the file that the user should know. */
  default List<String> getNotices() {
    return List.of();
  }

  /** Like {@link #getNotices}, for the splits that have been read. */
  default List<String> getRowNotices() {
    return List.of();
  }

  /** Returns the evidence of the splits that have been read. */
  default EscapeEvidence getEscapeEvidence() {
    return EscapeEvidence.getDefaultInstance();
  }
}
