package dev.fdrepair.storage.load;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's part of a bulk load as segment files, on one thread at a time.
 *
 * <p>The heap holds one segment's rows, whatever the size of the load, and adding a row allocates
 * nothing. A writer that has thrown is unusable, and its caller releases the files written so far.
 */
public final class LoadWriter implements AutoCloseable {
  /** The length of a NULL cell in {@link #addRow}. */
  public static final int NULL_LENGTH = -1;

  /** The length of a cell that keeps the stored value, and is NULL in an inserted row. */
  public static final int KEPT_LENGTH = -2;

  private final TableFiles files;
  private final LoadOptions options;
  private final Consumer<String> onSegmentWritten;
  private final SegmentBuilder builder;
  private final DuplicateResolver duplicates;
  private final LongArrayList sourceTags = new LongArrayList();
  private final ColumnBuilder[] loadedColumns;
  private final ColumnBuilder[] absentColumns;
  private final int[] keyCellIndexes;
  private final RowActions.Builder actions = new RowActions.Builder();

  /** The output of the {@link RowCombiner}. Null while rows can be added. */
  private @Nullable List<TaggedSegment> combinedSegments;

  /** Creates a writer that passes the name of each fsynced segment to {@code onSegmentWritten}. */
  public LoadWriter(TableFiles files, LoadOptions options, Consumer<String> onSegmentWritten) {
    this(files.withEmptyCache(), options, onSegmentWritten, new DuplicateResolver(options));
  }

  private LoadWriter(
      TableFiles files,
      LoadOptions options,
      Consumer<String> onSegmentWritten,
      DuplicateResolver duplicates) {
    checkColumns(files.getSchema(), options);
    List<Integer> columns = options.columns();
    SegmentLayout layout = files.getRowLayout();
    this.files = files;
    this.options = options;
    this.onSegmentWritten = onSegmentWritten;
    builder = new SegmentBuilder(layout, files.getLimits().loadSegments());
    this.duplicates = duplicates;
    loadedColumns = columns.stream().map(builder::getColumn).toArray(ColumnBuilder[]::new);
    absentColumns =
        IntStream.range(0, layout.columnCount())
            .filter(column -> !columns.contains(column))
            .mapToObj(builder::getColumn)
            .toArray(ColumnBuilder[]::new);
    keyCellIndexes = layout.keyColumns().stream().mapToInt(columns::indexOf).toArray();
  }

  /**
   * Returns a writer with which another thread adds rows to this load. It only adds and flushes
   * rows, and must have flushed them before this writer computes the effect or finishes.
   */
  public LoadWriter createSibling() {
    return new LoadWriter(files, options, onSegmentWritten, duplicates);
  }

  /** Drops the rows of the current segment. The writer cannot finish afterwards. */
  public void discardRows() {
    builder.releaseBuffers();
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
      if (lengths[index] < 0) {
        throw new FdRepairException(ErrorCode.INVALID_INPUT, "a primary key cell is NULL");
      }
    }
    for (int i = 0; i < loadedColumns.length; i++) {
      if (lengths[i] >= 0) {
        loadedColumns[i].addBytes(buffer, offsets[i], lengths[i]);
        continue;
      }
      loadedColumns[i].addNull();
      if (lengths[i] == KEPT_LENGTH) {
        actions.setKept(sourceTags.size(), options.columns().get(i));
      }
    }
    endRow(sourceTag);
  }

  /** Like {@link #addRow}, for a row that deletes its key. */
  public void addDeletion(byte[] buffer, int[] offsets, int[] lengths, long sourceTag) {
    actions.setDeleting(sourceTags.size());
    addRow(buffer, offsets, lengths, sourceTag);
  }

  private void addCombinedRow(RowCombiner.CombinedRow combined) {
    int row = sourceTags.size();
    for (int i = 0; i < loadedColumns.length; i++) {
      int column = options.columns().get(i);
      RowCombiner.InputRow source = combined.sources().get(i);
      loadedColumns[i].addValue(source == null ? null : source.getValue(column));
      actions.setFile(row, column, requireNonNullElse(source, combined.winner()).getFile());
      if (source == null && !combined.isReplacing()) {
        actions.setKept(row, column);
      }
    }
    if (combined.isReplacing()) {
      actions.setReplacing(row);
    }
    endRow(combined.winner().getSourceTag());
  }

  private void endRow(long sourceTag) {
    for (ColumnBuilder column : absentColumns) {
      column.addNull();
    }
    actions.setFile(sourceTags.size(), options.fileFinder().applyAsInt(sourceTag));
    sourceTags.add(sourceTag);
    if (builder.isFull()) {
      writeSegment();
    }
  }

  /** Sizes the buffers for {@code factor} times the rows that they have. */
  public void expectGrowth(double factor) {
    for (ColumnBuilder column : loadedColumns) {
      column.expectGrowth(factor);
    }
  }

  /** Returns the size of the buffers at which a segment is complete. */
  public long getMaxHeapBytes() {
    return files.getLimits().loadSegments().maxHeapBytes();
  }

  /** Completes the current segment, and frees the heap that further rows would have reused. */
  public void releaseBuffers() {
    flushSegment();
    builder.releaseBuffers();
  }

  /** Completes the current segment early, so that later rows reuse its buffers. */
  public void flushSegment() {
    if (builder.getRowCount() > 0) {
      writeSegment();
    }
  }

  /**
   * Returns what the load would do to the rows of {@code base}, or throws INVALID_INPUT if an
   * if-newer cell cannot be ordered. No row can be added afterwards.
   *
   * @param sampleSize the number of inserted rows to sample
   * @param comparesCells whether to count the changed cells, which reads all updated rows
   */
  public LoadEffect computeEffect(StagingBase base, int sampleSize, boolean comparesCells) {
    flushSegment();
    List<Integer> ifNewerColumns = options.ifNewerColumn().stream().boxed().toList();
    return base.store()
        .readRows(() -> {
          LayerStack layers = base.copyLayers();
          List<TaggedSegment> segments =
              combineRows(key -> {
                MergedRow row = layers.findRow(PrimaryKey.of(key));
                return row == null ? null : row.getValues(ifNewerColumns);
              });
          var columns = new BitSet();
          options.columns().forEach(columns::set);
          var load =
              new Load(
                  SegmentList.EMPTY.withSegments(Lists.transform(segments, TaggedSegment::rows)),
                  Lists.transform(segments, TaggedSegment::actions),
                  columns,
                  ifNewerColumns.stream()
                      .findFirst()
                      .map(column -> new IfNewerCondition(column, true)),
                  options.isUpdateOnly(),
                  FormatVersion.STORAGE_FILE.getCurrent());
          var sampler =
              new InsertSampler(segments, files.getSchema(), options.columns(), sampleSize);
          return new EffectCounter(load, /* checksOrder= */ true, comparesCells)
              .countEffect(
                  base.openSnapshot().selectKeys(load), /* commitTime= */ 0, sampler::addRows)
              .withSample(
                  sampler.readRows(),
                  sampleSize == 0
                      ? List.of()
                      : NearDuplicateScan.listKeyFormats(
                          keyCellIndexes.length, layers, load.rows()));
        });
  }

  /**
   * Writes the remaining rows and the list of segments.
   *
   * @throws DuplicateKeyException if two rows have the same key and the policy forbids that
   */
  public StagedLoad finish() {
    flushSegment();
    List<TaggedSegment> tagged = ReadScope.readVerified(() -> combineRows(_ -> null));
    List<TableSegment> segments = Lists.transform(tagged, TaggedSegment::rows);
    String fileName =
        SegmentList.writeLoad(
            files, segments, Lists.transform(tagged, TaggedSegment::actions), options);
    return new StagedLoad(
        fileName,
        Stream.concat(
                segments.stream().map(segment -> segment.base().getFileName()), Stream.of(fileName))
            .toList(),
        segments.stream().mapToLong(TableSegment::getLiveRowCount).sum());
  }

  /** Returns all segments. Only the first call combines rows. */
  private List<TaggedSegment> combineRows(
      Function<List<Value>, @Nullable List<@Nullable Value>> storedRowReader) {
    List<TaggedSegment> combined = combinedSegments;
    if (combined == null) {
      combined = new ArrayList<>();
      combinedSegments = combined;
      new RowCombiner(duplicates.getSegments(), options, files.getSchema())
          .combineRows(storedRowReader, this::addCombinedRow);
      flushSegment();
    }
    return Stream.concat(duplicates.getSegments().stream(), combined.stream()).toList();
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
    var tagged =
        new TaggedSegment(
            segment.withDeletedRows(duplicateRows),
            actions.finishSegment(),
            files.spillLongs(FileKind.SOURCE_TAGS, sourceTags));
    if (combinedSegments == null) {
      ReadScope.runVerified(() -> duplicates.addSegment(tagged, keyHashes));
    } else {
      combinedSegments.add(tagged);
    }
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
