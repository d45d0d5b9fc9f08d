package dev.fdrepair.storage.load;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.table.KeyNotation;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.merge.KeyNotations;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes one shard's part of a bulk load as segment files, on one thread at a time.
 *
 * <p>The heap holds one segment's rows, whatever the size of the load, and adding a row allocates
 * nothing. A writer that has thrown is unusable, and its caller releases the files written so far.
 */
public final class LoadWriter implements AutoCloseable {
  /** The length of a NULL cell in {@link #addRow}. */
  public static final int NULL_LENGTH = -1;

  private final TableFiles files;
  private final LoadOptions options;
  private final Consumer<String> onSegmentWritten;
  private final SegmentBuilder builder;
  private final DuplicateResolver duplicates;
  private final LongArrayList sourceTags = new LongArrayList();
  private final ColumnBuilder[] loadedColumns;
  private final ColumnBuilder[] absentColumns;
  private final int[] keyCellIndexes;

  /** Creates a writer that passes the name of each fsynced segment to {@code onSegmentWritten}. */
  public LoadWriter(TableFiles files, LoadOptions options, Consumer<String> onSegmentWritten) {
    checkColumns(files.getSchema(), options);
    List<Integer> columns = options.columns();
    SegmentLayout layout = files.getRowLayout();
    this.files = files.withEmptyCache();
    this.options = options;
    this.onSegmentWritten = onSegmentWritten;
    builder = new SegmentBuilder(layout, files.getLimits().loadSegments());
    duplicates = new DuplicateResolver(this.files, options);
    loadedColumns = columns.stream().map(builder::getColumn).toArray(ColumnBuilder[]::new);
    absentColumns =
        IntStream.range(0, layout.columnCount())
            .filter(column -> !columns.contains(column))
            .mapToObj(builder::getColumn)
            .toArray(ColumnBuilder[]::new);
    keyCellIndexes = layout.keyColumns().stream().mapToInt(columns::indexOf).toArray();
  }

  /**
   * Adds a row whose cell {@code i} is {@code lengths[i]} bytes of {@code buffer} from {@code
   * offsets[i]}.
   *
   * @param sourceTag identifies the row in the input, and orders rows that have the same key
   * @throws DuplicateKeyException for any two rows added so far, when a segment is completed
   */
  public void addRow(byte[] buffer, int[] offsets, int[] lengths, long sourceTag) {
    for (int index : keyCellIndexes) {
      if (lengths[index] == NULL_LENGTH) {
        throw new FdRepairException(ErrorCode.INVALID_INPUT, "a primary key cell is NULL");
      }
    }
    for (int i = 0; i < loadedColumns.length; i++) {
      if (lengths[i] == NULL_LENGTH) {
        loadedColumns[i].addNull();
      } else {
        loadedColumns[i].addBytes(buffer, offsets[i], lengths[i]);
      }
    }
    for (ColumnBuilder column : absentColumns) {
      column.addNull();
    }
    sourceTags.add(sourceTag);
    if (builder.isFull()) {
      writeSegment();
    }
  }

  /** Returns the size of the buffers at which a segment is complete. */
  public long getMaxHeapBytes() {
    return files.getLimits().loadSegments().maxHeapBytes();
  }

  /** Completes the current segment early, so that later rows reuse its buffers. */
  public void flushSegment() {
    if (builder.getRowCount() > 0) {
      writeSegment();
    }
  }

  /**
   * Returns the number of keys whose row is not newer than the one in {@code store}, or throws
   * INVALID_INPUT if the two cannot be ordered. All rows must have been added.
   */
  public long countSkippedRows(TableStore store) {
    if (options.ifNewerColumn().isEmpty()) {
      return 0;
    }
    flushSegment();
    int column = options.ifNewerColumn().getAsInt();
    return store.readRows(() ->
        SkippedRowCounter.countRows(
            duplicates.getSegments(),
            store.openLive(),
            /* commitTime= */ 0,
            column,
            (key, loaded, stored) ->
                IfNewerCondition.compareCells(key, loaded, stored, "the stored row") > 0));
  }

  /**
   * Returns the notation of the keys of {@code store} and of all rows, which must have been added.
   */
  public KeyNotation computeKeyNotation(TableStore store) {
    flushSegment();
    return store.readRows(() ->
        KeyNotations.computeNotation(
            store.copyLiveLayers(), duplicates.getSegments(), keyCellIndexes.length));
  }

  /**
   * Writes the remaining rows and the list of segments.
   *
   * @throws DuplicateKeyException if two rows have the same key and the policy forbids that
   */
  public StagedLoad finish() {
    flushSegment();
    List<TableSegment> segments = duplicates.getSegments();
    String fileName = SegmentList.writeLoad(files, segments, options);
    return new StagedLoad(
        fileName,
        Stream.concat(
                segments.stream().map(segment -> segment.base().getFileName()), Stream.of(fileName))
            .toList(),
        segments.stream().mapToLong(TableSegment::getLiveRowCount).sum());
  }

  /** Lets the files be unmapped. It deletes none. */
  @Override
  public void close() {
    files.getCache().setReferences(Set::of);
  }

  private void writeSegment() {
    long[] keyHashes = builder.hashKeys();
    BitSet duplicateRows = duplicates.resolveWithinSegment(builder, keyHashes, sourceTags);
    builder.excludeFromIndex(duplicateRows);
    var segment = new TableSegment(BaseSegment.writeDurably(files, builder), WriteStamp.NONE);
    onSegmentWritten.accept(segment.base().getFileName());
    ReadScope.runVerified(
        () -> duplicates.addSegment(segment.withDeletedRows(duplicateRows), keyHashes, sourceTags));
    sourceTags.clear();
  }

  private static void checkColumns(Schema schema, LoadOptions options) {
    List<Integer> columns = options.columns();
    long validColumnCount =
        columns.stream()
            .filter(column -> column >= 0 && column < schema.getColumnCount())
            .distinct()
            .count();
    if (validColumnCount != columns.size()
        || !columns.containsAll(schema.keyColumns())
        || !options.ifNewerColumn().stream().allMatch(columns::contains)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the load's columns "
              + columns
              + " must be distinct columns of the table, and include the primary key and the --if-newer column");
    }
  }
}
