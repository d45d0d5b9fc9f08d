package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.patch.PatchFormat;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a few rows by the value of one column, without merging a large load or patch. A cell's
 * value comes from one of the layers, so the keys that have the value in any layer are a superset,
 * whose rows point reads then fetch. An instance performs one lookup, on one thread.
 */
public final class UnmergedLookup {
  private static final int MAX_KEY_COUNT = 2_048;
  private static final int MAX_RESULT_BYTES = 1 << 20;

  private final int column;
  private final Set<Value> values;
  private final int[] valueHashes;
  private final Set<PrimaryKey> keys = new LinkedHashSet<>();

  private UnmergedLookup(int column, Set<Value> values) {
    this.column = column;
    this.values = values;
    this.valueHashes = values.stream().mapToInt(ColumnIndex::hashValue).distinct().toArray();
  }

  /** See {@link TableSnapshot#findUnmergedRows}. */
  public static Optional<List<RowBatch>> findRows(
      TableFiles files, LayerStack layers, int column, Set<Value> values, BitSet readColumns) {
    LayerStack remainder = layers.skipMergedLayers();
    long unmergedKeyCount =
        remainder.overlays().stream()
            .filter(overlay -> !(overlay instanceof Memtable))
            .mapToLong(Overlay::estimateKeyCount)
            .sum();
    if (unmergedKeyCount < files.getLimits().compactionRowCount()) {
      return Optional.empty();
    }
    var lookup = new UnmergedLookup(column, values);
    lookup.collectKeys(remainder);
    return lookup.hasTooManyKeys()
        ? Optional.empty()
        : lookup.readRows(files, remainder, readColumns);
  }

  private void collectKeys(LayerStack layers) {
    for (TableSegment rows : layers.base().segments()) {
      addKeys(
          rows.segment(),
          rows.getColumn(column),
          rows.findIndex(column),
          row -> !rows.deletedRows().get(row));
    }
    for (LazyMerge merge : layers.merges()) {
      switch (merge.getOverlay()) {
        case Memtable memtable -> memtable.forEachKeyWithValue(column, values, keys::add);
        case Load load -> {
          for (TableSegment rows : load.rows().segments()) {
            // A deleted row can be an earlier event of its key.
            addOverlayKeys(merge, rows.segment(), column, _ -> true);
          }
        }
        case CommittedPatch patch -> {
          for (Segment entries : patch.patch().segments()) {
            addOverlayKeys(
                merge,
                entries,
                PatchFormat.NEW_VALUE_COLUMN,
                row -> PatchFormat.readCause(entries, row).getColumn() == column);
          }
        }
      }
    }
  }

  private void addOverlayKeys(
      LazyMerge merge, Segment segment, int segmentColumn, IntPredicate isEligible) {
    if (!hasTooManyKeys()) {
      addKeys(
          segment,
          segment.getColumn(segmentColumn),
          merge.getIndex(segment, segmentColumn),
          isEligible);
    }
  }

  private void addKeys(
      Segment segment, ColumnVector cells, @Nullable ColumnIndex index, IntPredicate isEligible) {
    if (hasTooManyKeys()) {
      return;
    }
    BitSet rows = index == null ? scanRows(cells, segment.getRowCount()) : probeRows(index);
    for (int row = rows.nextSetBit(0);
        row >= 0 && !hasTooManyKeys();
        row = rows.nextSetBit(row + 1)) {
      if (isMatch(cells.getValue(row)) && isEligible.test(row)) {
        keys.add(segment.getKey(row));
      }
    }
  }

  private BitSet probeRows(ColumnIndex index) {
    var rows = new BitSet();
    index.visitCandidateRows(valueHashes, valueHashes.length, (_, row) -> rows.set(row));
    return rows;
  }

  private BitSet scanRows(ColumnVector cells, int rowCount) {
    return cells.findRows(cells.findCodes(this::isMatch), rowCount);
  }

  private boolean isMatch(@Nullable Value value) {
    return value != null && values.contains(value);
  }

  private boolean hasTooManyKeys() {
    return keys.size() > MAX_KEY_COUNT;
  }

  private Optional<List<RowBatch>> readRows(
      TableFiles files, LayerStack layers, BitSet readColumns) {
    // A decoded row takes hundreds of bytes per written cell, so only one is held at a time.
    Iterator<MergedRow> rows =
        keys.stream().flatMap(key -> Stream.ofNullable(layers.findRow(key))).iterator();
    if (!rows.hasNext()) {
      return Optional.of(List.of());
    }
    SegmentLayout layout = files.getRowLayout();
    var builder = new SegmentBuilder(layout, files.getLimits().otherSegments());
    long byteCount = 0;
    while (rows.hasNext()) {
      MergedRow row = rows.next();
      for (int index = 0; index < layout.columnCount(); index++) {
        Value value =
            readColumns.get(index) || layout.keyColumns().contains(index)
                ? row.getValue(index)
                : null;
        byteCount += value == null ? 1 : value.getLength();
        if (byteCount > MAX_RESULT_BYTES) {
          return Optional.empty();
        }
        builder.getColumn(index).addValue(value);
      }
    }
    return Optional.of(
        List.of(new BaseSegment(files, "", builder.buildInMemory(Compression.NONE))));
  }
}
