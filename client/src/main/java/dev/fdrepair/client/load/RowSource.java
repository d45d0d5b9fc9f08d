package dev.fdrepair.client.load;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.load.proto.SourceFile;
import java.util.List;

/**
 * The rows of a load, divided into splits that different threads read. After a node failure a split
 * is read again, and must then yield the same rows.
 */
public interface RowSource {
  /** Returns the column names, in the order of every row's cells. */
  List<String> getColumnNames();

  int getSplitCount();

  /** Passes every row of {@code split} to {@code sink}, which blocks to apply backpressure. */
  void readSplit(int split, RowSink sink);

  /** Like {@link #readSplit(int, RowSink)}, but continues after a row that is malformed. */
  default void readSplit(int split, RowSink sink, BadRowListener badRows) {
    readSplit(split, sink);
  }

  /** Returns the files that the splits belong to, in order. A source need not have any. */
  default List<SourceFile> listFiles() {
    return List.of();
  }

  /**
   * Called after each attempt has read the splits, and before the commit. Throws if the rows must
   * not be committed. On a node, the result goes to {@link NodeSource#reportListener}.
   */
  default ByteString finishReading() {
    return ByteString.EMPTY;
  }

  /** Returns the heap that {@link #readSplit} needs, if that is more than a few rows. */
  default long estimateHeapBytes(int split) {
    return 0;
  }

  /** Names a row in an error message, for example {@code feed.csv:17}. */
  default String describePosition(int split, long position) {
    return "split " + split + ", row " + position;
  }

  /** Names the origin of the column names in an error message. */
  default String describeHeader() {
    return "the header";
  }
}
