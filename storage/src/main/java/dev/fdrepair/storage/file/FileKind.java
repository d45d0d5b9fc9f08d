package dev.fdrepair.storage.file;

import java.util.stream.Stream;

/** The content of a file. */
public enum FileKind {
  /** One segment of table rows. */
  SEGMENT(1, "segment"),
  /** Names of segment files with their deleted rows: a load, or the output of a compaction. */
  SEGMENT_LIST(2, "list"),
  /** The row writes of one sealed memtable. */
  MEMTABLE(3, "memtable"),
  /** The rewrites of one pass or undo. */
  PATCH(4, "patch"),
  /** The superseded flags of one committed patch. */
  SUPERSEDED(5, "superseded"),
  /** The source tags of one segment's rows, which exist only while a load is written. */
  SOURCE_TAGS(6, "tags"),
  /** Sorted hashes, which exist only while a load is undone. */
  KEY_HASHES(7, "hashes"),
  /** Compressed, indexed records: old rewrite logs, or old passes. */
  ARCHIVE(10, "archive"),
  /** An archive of row changes. */
  CHANGES(11, "changes"),
  /** Cells that replace those of segments. */
  DELTA(20, "delta"),
  /** The indexes of some columns of one segment. */
  INDEX(21, "index"),
  /** One segment of tombstones. */
  TOMBSTONES(22, "tombstones"),
  /** A node's row-major copy of one segment. */
  ROW_COPY(23, "rows");

  private final int code;
  private final String suffix;

  FileKind(int code, String extension) {
    this.code = code;
    this.suffix = "." + extension;
  }

  /** Returns the number that file headers store. */
  int getCode() {
    return code;
  }

  /** Returns the end of the names of such files, including the dot. */
  public String getSuffix() {
    return suffix;
  }

  public boolean matchesName(String fileName) {
    return fileName.endsWith(suffix);
  }

  /**
   * Whether the file must leave the disk's reserve free. The others are small, and a replica needs
   * them to truncate its log or to delete old passes.
   */
  public static boolean keepsDiskReserve(String fileName) {
    return Stream.of(SEGMENT_LIST, MEMTABLE, SUPERSEDED, ARCHIVE)
        .noneMatch(kind -> kind.matchesName(fileName));
  }
}
