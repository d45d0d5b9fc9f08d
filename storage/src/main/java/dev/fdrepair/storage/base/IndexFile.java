package dev.fdrepair.storage.base;

import com.google.protobuf.Empty;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.index.HashIndex;
import dev.fdrepair.storage.proto.IndexReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of some columns of one segment. Immutable.
 *
 * @param columns the column of each section
 */
public record IndexFile(FramedFile file, List<Integer> columns) {
  /** A column whose values have more rows than this on average is scanned instead. */
  private static final int MAX_ROWS_PER_VALUE = 32;

  public static IndexFile open(TableFiles files, IndexReference reference) {
    return new IndexFile(
        files.openFile(reference.getFileName(), FileKind.INDEX),
        List.copyOf(reference.getColumnsList()));
  }

  /** Writes and fsyncs the indexes of {@code columns}. */
  public static IndexFile writeIndexes(TableFiles files, BaseSegment rows, List<Integer> columns) {
    var buffer = new SectionBuffer();
    try (FramedFile.Writer writer = files.createFile(FileKind.INDEX)) {
      for (int column : columns) {
        ColumnVector cells = rows.getColumn(column);
        boolean isSelective = cells.getDictionarySize() > rows.getRowCount() / MAX_ROWS_PER_VALUE;
        buffer.clear();
        buffer.appendInt(isSelective ? 1 : 0);
        if (isSelective) {
          HashIndex.writeIndex(cells, rows.getRowCount(), buffer);
        }
        writer.appendSection(buffer.getContent());
      }
      String name = writer.finishDurably(Empty.getDefaultInstance());
      return new IndexFile(files.openFile(name, FileKind.INDEX), columns);
    }
  }

  @Nullable ColumnIndex findIndex(int column) {
    int section = columns.indexOf(column);
    if (section < 0) {
      return null;
    }
    SectionReader input = file.openSection(section);
    return input.readCount(1) == 0 ? null : new HashIndex(input);
  }

  public IndexReference getReference() {
    return IndexReference.newBuilder().setFileName(file.getName()).addAllColumns(columns).build();
  }
}
