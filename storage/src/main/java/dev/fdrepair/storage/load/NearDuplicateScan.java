package dev.fdrepair.storage.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.segment.KeyFormats;
import dev.fdrepair.storage.segment.PrimaryKey;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches one shard for the stored rows that a sample of a load's inserted rows may repeat under
 * another key. An instance scans once, on one thread.
 */
public final class NearDuplicateScan {
  /** The hash of a cell that identifies no row. */
  public static final long NO_HASH = 0;

  /** The column of a {@link Match} of the folded keys. */
  public static final int KEY_COLUMN = -1;

  /**
   * The column of a {@link Match} of keys such as 7 and POL-7. Only all such matches together can
   * show near duplicates.
   */
  public static final int AFFIX_COLUMN = -2;

  /** A stride never reduces a shard's scan below this, which takes a few milliseconds. */
  private static final int MIN_SCANNED_ROW_COUNT = 1 << 15;

  /** Each column can double the number of combinations. */
  private static final int MAX_FORMATTED_COLUMN_COUNT = 6;

  private static final int UNIX_TIME_SAMPLE_SIZE = 32;
  private static final int CHUNK_ROW_COUNT = 4096;
  private static final int MAX_KEY_BYTES = 4096;

  /** A value with more candidates identifies no row, even if some are outdated copies. */
  private static final int MAX_SCREENED_CANDIDATE_COUNT = 8;

  private final List<SampledKeyColumn> keyColumns;
  private final Map<Integer, Long2IntMap> samplesByHashByColumn = new TreeMap<>();
  private final Map<Integer, List<Long>> hashesByRepeatingColumn;
  private final Table<Integer, Integer, Match> matchesBySampleAndColumn = TreeBasedTable.create();
  private final BitSet samplesWithKeyMatch = new BitSet();
  private final boolean comparesAffixes;
  private boolean isScreening;

  /**
   * The stored rows that have a sampled row's folded key, or its value in {@code column}.
   *
   * @param storedKey the key of the first of them if that row is a near duplicate, or else empty
   * @param isPadding whether the keys differ only in surrounding spaces and leading zeros
   * @param equalColumns for {@link #AFFIX_COLUMN}, the repeating columns in which the rows agree
   */
  public record Match(
      int sample,
      int column,
      long storedRowCount,
      List<Value> storedKey,
      boolean isPadding,
      List<Integer> equalColumns) {
    Match(int sample, int column, long storedRowCount, List<Value> storedKey, boolean isPadding) {
      this(sample, column, storedRowCount, storedKey, isPadding, List.of());
    }
  }

  /**
   * Prepares the search for the sampled rows with {@code keys}, of which there is at least one.
   *
   * @param hashesByColumn for each column to compare, the {@link #hashCell} of each sampled row
   * @param hashesByRepeatingColumn the same for the columns that keys with an affix compare
   */
  public NearDuplicateScan(
      List<List<String>> keys,
      Map<Integer, List<Long>> hashesByColumn,
      Map<Integer, List<Long>> hashesByRepeatingColumn,
      boolean comparesAffixes) {
    this.comparesAffixes = comparesAffixes;
    this.hashesByRepeatingColumn = hashesByRepeatingColumn;
    keyColumns =
        IntStream.range(0, keys.getFirst().size())
            .mapToObj(index ->
                new SampledKeyColumn(Lists.transform(keys, key -> key.get(index)), comparesAffixes))
            .toList();
    hashesByColumn.forEach((column, hashes) -> {
      var samplesByHash = new Long2IntOpenHashMap(hashes.size(), Hash.VERY_FAST_LOAD_FACTOR);
      samplesByHash.defaultReturnValue(-1);
      for (int sample = 0; sample < hashes.size(); sample++) {
        samplesByHash.put(hashes.get(sample).longValue(), sample);
      }
      samplesByHash.remove(NO_HASH);
      samplesByHashByColumn.put(column, samplesByHash);
    });
  }

  /**
   * Returns the {@link KeyFormats} that all keys of {@code layers} and {@code loaded} have. If one
   * is common to all shards, no key is a near duplicate, and the scan is unnecessary.
   */
  static List<String> listKeyFormats(int keyColumnCount, LayerStack layers, SegmentList loaded) {
    if (keyColumnCount > MAX_FORMATTED_COLUMN_COUNT) {
      return List.of();
    }
    List<KeyFormats> columns = Stream.generate(KeyFormats::new).limit(keyColumnCount).toList();
    List<TableSegment> segments = new ArrayList<>(loaded.segments());
    segments.addAll(layers.base().segments());
    for (Overlay overlay : layers.overlays()) {
      if (overlay instanceof Load load) {
        segments.addAll(load.rows().segments());
      } else {
        overlay.forEachKey(key -> {
          for (int index = 0; index < keyColumnCount; index++) {
            columns.get(index).addCell(key.values().get(index));
          }
        });
      }
    }
    excludeUnixTimes(columns, loaded);
    for (TableSegment segment : segments) {
      if (columns.stream().anyMatch(KeyFormats::isMixed)) {
        break;
      }
      for (int index = 0; index < keyColumnCount; index++) {
        columns.get(index).addCells(segment.base().getKeyFormats().get(index));
      }
    }
    return KeyFormats.listCombinations(columns);
  }

  /**
   * Integers of different lengths can be one time in two units. Some rows of each segment show
   * that.
   */
  private static void excludeUnixTimes(List<KeyFormats> columns, SegmentList loaded) {
    for (TableSegment segment : loaded.segments()) {
      int stride = Math.max(1, segment.getRowCount() / UNIX_TIME_SAMPLE_SIZE);
      for (int row = 0; row < segment.getRowCount(); row += stride) {
        List<Value> key = segment.segment().getKey(row).values();
        for (int index = 0; index < key.size(); index++) {
          if (FoldedCell.canBeUnixTime(key.get(index).toString())) {
            columns.get(index).requireEqualLengths();
          }
        }
      }
    }
  }

  static long hashCell(byte[] bytes, int offset, int length) {
    return length == 0 ? NO_HASH : Hashes.hashStable(bytes, offset, length);
  }

  /**
   * Scans the rows of {@code base}. A row whose key the staged load of {@code operationId} has is
   * no near duplicate.
   */
  public List<Match> findMatches(StagingBase base, long operationId) {
    TableStore store = base.store();
    return store.readRows(() ->
        scanSegments(
            base.openSnapshot().getSegments(), store.getStagedLoad(operationId).rows(), 1));
  }

  /**
   * Like {@link #findMatches}, for at least one of every {@code maxStride} rows. It merges no
   * earlier load, so its matches only tell whether there may be a near duplicate.
   */
  public List<Match> screenRows(StagingBase base, long operationId, int maxStride) {
    TableStore store = base.store();
    isScreening = true;
    return store.readRows(() -> {
      List<TableSegment> segments = base.openSnapshot().listCandidateSegments();
      long rowCount = segments.stream().mapToLong(TableSegment::getLiveRowCount).sum();
      int stride = Math.clamp(rowCount / MIN_SCANNED_ROW_COUNT, 1, maxStride);
      return scanSegments(segments, store.getStagedLoad(operationId).rows(), stride).stream()
          .filter(match -> !match.storedKey().isEmpty())
          .toList();
    });
  }

  private List<Match> scanSegments(
      List<TableSegment> segments, SegmentList loadedRows, int stride) {
    for (TableSegment segment : segments) {
      var scannedRows = new BitSet(segment.getRowCount());
      for (int row = 0; row < segment.getRowCount(); row += stride) {
        scannedRows.set(row);
      }
      scannedRows.andNot(segment.deletedRows());
      var otherNotationRows = new BitSet();
      forEachChunk(scannedRows, rows -> compareKeys(segment, rows, loadedRows, otherNotationRows));
      // Only an exact scan counts the rows that share a cell without being near duplicates.
      if (isScreening && keyColumns.size() == 1) {
        scannedRows = otherNotationRows;
      }
      for (int column : samplesByHashByColumn.keySet()) {
        forEachChunk(
            findCandidateRows(segment, column, scannedRows),
            rows -> compareCells(segment, column, rows, loadedRows));
      }
    }
    return List.copyOf(matchesBySampleAndColumn.values());
  }

  private static void forEachChunk(BitSet rows, Consumer<int[]> action) {
    var chunk = new IntArrayList();
    for (int row = rows.nextSetBit(0); row >= 0; ) {
      chunk.add(row);
      row = rows.nextSetBit(row + 1);
      if (row < 0 || chunk.size() == CHUNK_ROW_COUNT) {
        action.accept(chunk.toIntArray());
        chunk.clear();
      }
    }
  }

  /** Returns those of {@code rows} that the column's index, if it has one, does not exclude. */
  private BitSet findCandidateRows(TableSegment segment, int column, BitSet rows) {
    ColumnIndex index = rows.isEmpty() ? null : segment.findIndex(column);
    if (index == null) {
      return rows;
    }
    int[] valueHashes =
        requireNonNull(samplesByHashByColumn.get(column))
            .keySet()
            .longStream()
            .mapToInt(ColumnIndex::shortenHash)
            .toArray();
    var candidates = new BitSet();
    index.visitCandidateRows(valueHashes, valueHashes.length, (_, row) -> candidates.set(row));
    candidates.and(rows);
    return candidates;
  }

  private void compareKeys(
      TableSegment segment, int[] rows, SegmentList loadedRows, BitSet otherNotationRows) {
    int[] remainingRows = rows;
    for (int index = 0; index < keyColumns.size(); index++) {
      SampledKeyColumn keyColumn = keyColumns.get(index);
      var candidateRows = new IntArrayList();
      visitCells(
          segment.segment().getKeyColumns().get(index),
          remainingRows,
          (row, bytes, offset, length) -> {
            if (length <= MAX_KEY_BYTES && keyColumn.mayHaveCandidates(bytes, offset, length)) {
              candidateRows.add(row);
            }
            if (keyColumn.mayHaveOtherNotation(bytes, offset, length)) {
              otherNotationRows.set(row);
            }
          });
      remainingRows = candidateRows.toIntArray();
    }
    for (int row : remainingRows) {
      compareKey(segment, row, loadedRows);
    }
  }

  private void compareKey(TableSegment segment, int row, SegmentList loadedRows) {
    PrimaryKey key = segment.segment().getKey(row);
    List<FoldedCell> cells = foldKey(key);
    BitSet samples = keyColumns.getFirst().findCandidates(cells.getFirst());
    for (int index = 1; index < cells.size(); index++) {
      samples.and(keyColumns.get(index).findCandidates(cells.get(index)));
    }
    samples.andNot(samplesWithKeyMatch);
    for (int sample = samples.nextSetBit(0); sample >= 0; sample = samples.nextSetBit(sample + 1)) {
      if (canEqual(sample, cells) && loadedRows.findRow(key) == null) {
        boolean isPadding = differsOnlyInPadding(sample, cells);
        samplesWithKeyMatch.set(sample);
        matchesBySampleAndColumn.put(
            sample, KEY_COLUMN, new Match(sample, KEY_COLUMN, 1, key.values(), isPadding));
      } else if (comparesAffixes
          && allCellsMatch(
              sample,
              cells,
              (inserted, stored) -> inserted.canEqual(stored) || inserted.differsInAffix(stored))
          && loadedRows.findRow(key) == null) {
        List<Integer> equalColumns = listEqualColumns(sample, segment, row);
        Match earlier = matchesBySampleAndColumn.get(sample, AFFIX_COLUMN);
        if (earlier == null || equalColumns.size() > earlier.equalColumns().size()) {
          matchesBySampleAndColumn.put(
              sample,
              AFFIX_COLUMN,
              new Match(sample, AFFIX_COLUMN, 1, key.values(), false, equalColumns));
        }
      }
    }
  }

  private List<Integer> listEqualColumns(int sample, TableSegment segment, int row) {
    return hashesByRepeatingColumn.entrySet().stream()
        .filter(column -> {
          Value cell = segment.getValue(row, column.getKey());
          long hash = cell == null ? NO_HASH : hashCell(cell.getBytes(), 0, cell.getLength());
          return hash == column.getValue().get(sample);
        })
        .map(Map.Entry::getKey)
        .toList();
  }

  private void compareCells(TableSegment segment, int column, int[] rows, SegmentList loadedRows) {
    Long2IntMap samplesByHash = requireNonNull(samplesByHashByColumn.get(column));
    visitCells(
        segment.getColumn(column),
        rows,
        (row, bytes, offset, length) -> {
          int sample = samplesByHash.get(hashCell(bytes, offset, length));
          if (sample < 0) {
            return;
          }
          Match earlier = matchesBySampleAndColumn.get(sample, column);
          if (isScreening && earlier != null && !earlier.storedKey().isEmpty()) {
            return;
          }
          long rowCount = earlier == null ? 1 : earlier.storedRowCount() + 1;
          matchesBySampleAndColumn.put(
              sample,
              column,
              rowCount <= (isScreening ? MAX_SCREENED_CANDIDATE_COUNT : 1)
                  ? createCellMatch(
                      sample, column, rowCount, segment.segment().getKey(row), loadedRows)
                  : new Match(sample, column, rowCount, List.of(), false));
        });
  }

  private Match createCellMatch(
      int sample, int column, long rowCount, PrimaryKey key, SegmentList loadedRows) {
    boolean isNearDuplicate =
        key.values().stream().allMatch(cell -> cell.getLength() <= MAX_KEY_BYTES)
            && allCellsMatch(
                sample,
                foldKey(key),
                (inserted, stored) ->
                    inserted.canEqual(stored) || inserted.canBeOtherNotation(stored))
            && loadedRows.findRow(key) == null;
    return new Match(sample, column, rowCount, isNearDuplicate ? key.values() : List.of(), false);
  }

  private boolean canEqual(int sample, List<FoldedCell> storedCells) {
    return IntStream.range(0, storedCells.size())
        .allMatch(index -> keyColumns.get(index).canEqual(sample, storedCells.get(index)));
  }

  private boolean differsOnlyInPadding(int sample, List<FoldedCell> storedCells) {
    return IntStream.range(0, storedCells.size())
        .allMatch(
            index -> keyColumns.get(index).differsOnlyInPadding(sample, storedCells.get(index)));
  }

  private boolean allCellsMatch(
      int sample, List<FoldedCell> storedCells, BiPredicate<FoldedCell, FoldedCell> condition) {
    return IntStream.range(0, storedCells.size())
        .allMatch(
            index -> condition.test(keyColumns.get(index).getCell(sample), storedCells.get(index)));
  }

  private static List<FoldedCell> foldKey(PrimaryKey key) {
    return key.values().stream().map(cell -> new FoldedCell(cell.toString())).toList();
  }

  /** Passes each cell with its row as the index. NULL is empty. */
  private static void visitCells(
      ColumnVector column, int[] rows, ColumnVector.ValueVisitor visitor) {
    int[] codes = new int[rows.length];
    column.gatherCodes(rows, rows.length, codes);
    column.visitValues(
        codes,
        rows.length,
        (index, bytes, offset, length) -> visitor.visitValue(rows[index], bytes, offset, length));
  }
}
