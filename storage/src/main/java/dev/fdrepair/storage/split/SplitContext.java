package dev.fdrepair.storage.split;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * What the parts of one {@link TableSplitter} share. Thread-safe.
 *
 * @param childFunction returns the index of the child that gets a primary key, or {@link #NO_CHILD}
 * @param newFileListener receives the name of each file before it is written
 */
record SplitContext(
    TableFiles files,
    int childCount,
    ToIntFunction<List<Value>> childFunction,
    Consumer<String> newFileListener) {
  static final int NO_CHILD = -1;

  /** Returns the results of {@code function} in order of child. */
  <T> List<T> mapChildren(IntFunction<T> function) {
    return IntStream.range(0, childCount).mapToObj(function).toList();
  }

  int getChild(List<ByteString> key) {
    return childFunction.applyAsInt(Lists.transform(key, Messages::decodeValue));
  }

  FramedFile.Writer createFile(FileKind kind) {
    return createFile(kind, FormatVersion.STORAGE_FILE.getCurrent());
  }

  /** The version of a memtable, a load or a patch selects the rules by which it is merged. */
  FramedFile.Writer createFile(FileKind kind, int formatVersion) {
    String name = files.createName(kind);
    newFileListener.accept(name);
    return files.createFile(name, kind).setFormatVersion(formatVersion);
  }

  /** Returns the child of each row of {@code segments}, which are numbered consecutively. */
  RowOwners findOwners(List<Segment> segments) {
    var children = new ByteArrayList();
    for (Segment segment : segments) {
      for (int row = 0; row < segment.getRowCount(); row++) {
        children.add((byte) childFunction.applyAsInt(segment.getKey(row).values()));
      }
    }
    return new RowOwners(children.toByteArray());
  }

  /** Appends a segment with the ascending {@code rows} of {@code source}, of which there is one. */
  SegmentFileMetadata copyRows(Segment source, int[] rows, FramedFile.Writer file) {
    var builder = new SegmentBuilder(source.getLayout(), files.getLimits().otherSegments());
    builder.copyRows(source, rows);
    return builder.writeSegment(file, builder.selectCompression());
  }
}
