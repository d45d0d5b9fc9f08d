package dev.fdrepair.storage.load;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Release;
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
import dev.fdrepair.storage.file.SectionSlice;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.load.EventChainBuilder.EventChain;
import dev.fdrepair.storage.merge.EventReplay;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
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

  /** The source tags of a first segment of this size stay on the heap. */
  private static final int MAX_SMALL_ROW_COUNT = 1 << 15;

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
  private final BitSet earlierEventRows = new BitSet();

  /** The output of the {@link RowCombiner}. Null while rows can be added. */
  private @Nullable List<TaggedSegment> combinedSegments;

  /** The segment whose embedded list is that of the load, unless another segment follows. */
  private @Nullable BaseSegment listingSegment;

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
    endRow(sourceTag, options.fileFinder().applyAsInt(sourceTag));
    if (builder.isFull()) {
      writeSegment();
    }
  }

  /** Like {@link #addRow}, for a row that deletes its key. */
  public void addDeletion(byte[] buffer, int[] offsets, int[] lengths, long sourceTag) {
    actions.setDeleting(sourceTags.size());
    addRow(buffer, offsets, lengths, sourceTag);
  }

  /** A chain lies in one segment, so that a split keeps its rows adjacent. */
  private void addEventChain(EventChain chain) {
    for (RowEvent candidate : chain.candidates()) {
      earlierEventRows.set(sourceTags.size());
      actions.setEarlierEvent(sourceTags.size());
      actions.setCandidate(sourceTags.size());
      addEvent(candidate, chain.lastSourceTag());
    }
    for (int index = 0; index < chain.events().size(); index++) {
      if (index < chain.events().size() - 1) {
        earlierEventRows.set(sourceTags.size());
        actions.setEarlierEvent(sourceTags.size());
      } else if (chain.hasMergedFiles()) {
        actions.setMergedFiles(sourceTags.size());
      }
      addEvent(chain.events().get(index), chain.lastSourceTag());
    }
  }

  /**
   * Adds one row with the result of {@code chain}, for a cluster whose nodes may not know {@link
   * ClusterVersion#appliesEventsAtCommit}. It is exact unless the key is written before the commit.
   *
   * @param layers null if the result does not depend on the stored row's cells
   */
  private void addCombinedRow(PrimaryKey key, EventChain chain, @Nullable LayerStack layers) {
    IntFunction<@Nullable Value> storedCells = _ -> null;
    Tombstone tombstone = null;
    if (layers != null) {
      var slot = new TombstoneSlot(layers.base().tombstones(), key);
      MergedRow storedRow = layers.findRow(key, slot);
      storedCells = storedRow == null ? null : storedRow::getValue;
      tombstone = slot.findTombstone();
    }
    var replay =
        new EventReplay(
            files.getSchema().getColumnCount(),
            createCondition(),
            options.isUpdateOnly(),
            /* time= */ 0,
            storedCells,
            tombstone);
    chain.events().forEach(replay::applyEvent);
    RowEvent event = chain.events().getLast();
    int row = sourceTags.size();
    boolean combinesCells = replay.hasRow() && !replay.getAppliedEvents().isEmpty();
    if (combinesCells) {
      event =
          new RowEvent(
              event.file(),
              /* isDeletion= */ false,
              options.columns().stream()
                  .filter(replay.getWrittenColumns()::get)
                  .map(column -> new Cell(column, replay.getValue(column)))
                  .toList());
      if (replay.hasDeletion()) {
        actions.setReplacing(row);
      }
    } else if (replay.hasDeletion()) {
      event = Iterables.find(chain.events().reversed(), RowEvent::isDeletion);
    }
    for (int column : options.columns()) {
      boolean isWritten = combinesCells && replay.getWrittenColumns().get(column);
      actions.setFile(row, column, isWritten ? replay.getFile(column) : event.file());
    }
    addEvent(event, chain.lastSourceTag());
  }

  private void addEvent(RowEvent event, long sourceTag) {
    int row = sourceTags.size();
    var writtenColumns = new BitSet();
    for (Cell cell : event.cells()) {
      builder.getColumn(cell.column()).addValue(cell.value());
      writtenColumns.set(cell.column());
    }
    for (int column : options.columns()) {
      if (!writtenColumns.get(column)) {
        builder.getColumn(column).addNull();
        actions.setKept(row, column);
      }
    }
    if (event.isDeletion()) {
      actions.setDeleting(row);
    }
    endRow(sourceTag, event.file());
  }

  private void endRow(long sourceTag, int file) {
    for (ColumnBuilder column : absentColumns) {
      column.addNull();
    }
    actions.setFile(sourceTags.size(), file);
    sourceTags.add(sourceTag);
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

    return base.store()
        .readRows(() -> {
          LayerStack layers = base.copyLayers();
          List<TaggedSegment> segments = combineRows(layers);

          var columns = new BitSet();
          options.columns().forEach(columns::set);
          var load =
              new Load(
                  SegmentList.EMPTY.withSegments(Lists.transform(segments, TaggedSegment::rows)),
                  Lists.transform(segments, TaggedSegment::actions),
                  columns,
                  createCondition(),
                  options.isUpdateOnly(),
                  FormatVersion.STORAGE_FILE.getCurrent());
          var sampler =
              new InsertSampler(segments, files.getSchema(), options.columns(), sampleSize);
          return new EffectCounter(
                  load,
                  options,
                  new KeyChangeSampler(segments, files.getSchema(), options),
                  comparesCells)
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
    List<TaggedSegment> tagged = ReadScope.readVerified(() -> combineRows(/* layers= */ null));
    List<TableSegment> segments = Lists.transform(tagged, TaggedSegment::rows);
    String fileName =
        listingSegment != null
                && tagged.size() == 1
                && listingSegment.equals(segments.getFirst().base())
            ? listingSegment.getFileName()
            : SegmentList.writeLoad(
                files, segments, Lists.transform(tagged, TaggedSegment::actions), options);
    return new StagedLoad(
        fileName,
        Stream.concat(
                segments.stream().map(segment -> segment.base().getFileName()), Stream.of(fileName))
            .distinct()
            .toList(),
        segments.stream().mapToLong(TableSegment::getLiveRowCount).sum());
  }

  /** Returns all segments. Only the first call combines rows. */
  private List<TaggedSegment> combineRows(@Nullable LayerStack layers) {
    List<TaggedSegment> combined = combinedSegments;
    if (combined == null) {
      combined = new ArrayList<>();
      combinedSegments = combined;
      boolean keepsEvents = Release.getActiveVersion().appliesEventsAtCommit();
      new RowCombiner(files, duplicates.getSegments(), options, keepsEvents)
          .combineRows((key, chain) -> {
            if (sourceTags.size() + chain.candidates().size() + chain.events().size()
                > Segment.MAX_ROW_COUNT) {
              writeSegment();
            }
            if (keepsEvents) {
              addEventChain(chain);
            } else {
              addCombinedRow(key, chain, options.ifNewerColumn().isPresent() ? layers : null);
            }
            // The load's reservation has ended with its input, so these segments are smaller.
            if (builder.isFull()
                || builder.estimateHeapBytes()
                    >= files.getLimits().otherSegments().maxHeapBytes()) {
              writeSegment();
            }
          });
      flushSegment();
    }
    return Stream.concat(duplicates.getSegments().stream(), combined.stream()).toList();
  }

  private Optional<IfNewerCondition> createCondition() {
    return options.ifNewerColumn().stream()
        .mapToObj(column -> new IfNewerCondition(column, /* isExact= */ true))
        .findAny();
  }

  /** Lets the files be unmapped. It deletes none. */
  @Override
  public void close() {
    files.getCache().setReferences(Set::of);
  }

  private void writeSegment() {
    long[] keyHashes = builder.hashKeys();
    BitSet duplicateRows =
        combinedSegments == null
            ? duplicates.resolveWithinSegment(builder, keyHashes, sourceTags)
            : (BitSet) earlierEventRows.clone();
    builder.excludeFromIndex(duplicateRows);
    RowActions rowActions = actions.finishSegment();
    // For a small load, each further file costs about as much as its rows.
    boolean isSmallStart =
        sourceTags.size() <= MAX_SMALL_ROW_COUNT && duplicates.getSegments().isEmpty();
    boolean embedsList =
        isSmallStart && duplicateRows.isEmpty() && Release.getActiveVersion().embedsLoadLists();
    BaseSegment base =
        BaseSegment.writeDurably(
            files,
            builder,
            embedsList ? SegmentList.encodeEmbeddedList(rowActions, options) : null);
    if (embedsList) {
      listingSegment = base;
    }
    var segment = new TableSegment(base, WriteStamp.NONE);
    onSegmentWritten.accept(segment.base().getFileName());
    var tagged =
        new TaggedSegment(
            segment.withDeletedRows(duplicateRows),
            rowActions,
            isSmallStart ? new LongArrayList(sourceTags)::getLong : spillSourceTags());
    if (combinedSegments == null) {
      ReadScope.runVerified(() -> duplicates.addSegment(tagged, keyHashes));
    } else {
      combinedSegments.add(tagged);
    }
    sourceTags.clear();
    earlierEventRows.clear();
  }

  private IntToLongFunction spillSourceTags() {
    SectionSlice tags = files.spillLongs(FileKind.SOURCE_TAGS, sourceTags);
    return row -> tags.readLong((long) row * Long.BYTES, tags.getReads());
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
