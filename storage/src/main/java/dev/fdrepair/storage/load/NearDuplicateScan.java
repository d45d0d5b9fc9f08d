package dev.fdrepair.storage.load;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches one shard for the stored rows that a sample of a load's inserted rows may repeat under
 * another key. An instance scans once, on one thread.
 */
public final class NearDuplicateScan {
  /** The hash of a cell that identifies no row. */
  public static final long NO_HASH = 0;

  /** The column of a {@link Match} of the folded keys. */
  public static final int KEY_COLUMN = -1;

  /** A stride never reduces a shard's scan below this, which takes a few milliseconds. */
  private static final int MIN_SCANNED_ROW_COUNT = 1 << 15;

  private static final int CHUNK_ROW_COUNT = 4096;
  private static final int MAX_KEY_BYTES = 4096;

  private final List<SampledKeyColumn> keyColumns;
  private final Map<Integer, Long2IntMap> samplesByHashByColumn = new TreeMap<>();
  private final Table<Integer, Integer, Match> matchesBySampleAndColumn = TreeBasedTable.create();
  private final Table<Integer, Integer, Long> keyHashesBySampleAndColumn = HashBasedTable.create();
  private final BitSet samplesWithKeyMatch = new BitSet();

  /**
   * The stored rows that have a sampled row's folded key, or its value in {@code column}.
   *
   * @param storedRowCount 2 stands for any greater number too
   * @param storedKey the key of the first of them if that row is a near duplicate, or else empty
   * @param isPadding whether the keys differ only in surrounding spaces and leading zeros
   */
  public record Match(
      int sample, int column, long storedRowCount, List<Value> storedKey, boolean isPadding) {}

  /**
   * Prepares the search for the sampled rows with {@code keys}, of which there is at least one.
   *
   * @param hashesByColumn for each column to compare, the {@link #hashCell} of each sampled row
   */
  public NearDuplicateScan(List<List<String>> keys, Map<Integer, List<Long>> hashesByColumn) {
    keyColumns =
        IntStream.range(0, keys.getFirst().size())
            .mapToObj(index -> new SampledKeyColumn(Lists.transform(keys, key -> key.get(index))))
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

  static long hashCell(byte[] bytes, int offset, int length) {
    return length == 0 ? NO_HASH : Hashes.hashStable(bytes, offset, length);
  }

  /**
   * Scans at least one of every {@code maxStride} live rows of {@code store}. A row whose key the
   * staged load of {@code operationId} has is no near duplicate.
   */
  public List<Match> findMatches(TableStore store, long operationId, int maxStride) {
    return store.readRows(() -> {
      SegmentList loadedRows = store.getStagedLoad(operationId).rows();
      TableSnapshot snapshot = store.openLive();
      List<TableSegment> segments = snapshot.listCandidateSegments();
      long rowCount = segments.stream().mapToLong(TableSegment::getLiveRowCount).sum();
      int stride = Math.clamp(rowCount / MIN_SCANNED_ROW_COUNT, 1, maxStride);
      for (TableSegment segment : segments) {
        var rows = new IntArrayList();
        for (int row = 0; row < segment.getRowCount(); row += stride) {
          if (!segment.deletedRows().get(row)) {
            rows.add(row);
          }
          if (rows.size() == CHUNK_ROW_COUNT || row + stride >= segment.getRowCount()) {
            compareKeys(snapshot, segment, rows.toIntArray(), loadedRows);
            compareCells(snapshot, segment, rows.toIntArray(), loadedRows);
            rows.clear();
          }
        }
      }
      return List.copyOf(matchesBySampleAndColumn.values());
    });
  }

  private void compareKeys(TableSnapshot snapshot, TableSegment segment, int[] rows, SegmentList loadedRows) {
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
          });
      remainingRows = candidateRows.toIntArray();
    }
    for (int row : remainingRows) {
      compareKey(snapshot, segment.segment().getKey(row), loadedRows);
    }
  }

  private void compareKey(TableSnapshot snapshot, PrimaryKey key, SegmentList loadedRows) {
    List<FoldedCell> cells = foldKey(key);
    BitSet samples = keyColumns.getFirst().findCandidates(cells.getFirst());
    for (int index = 1; index < cells.size(); index++) {
      samples.and(keyColumns.get(index).findCandidates(cells.get(index)));
    }
    samples.andNot(samplesWithKeyMatch);
    for (int sample = samples.nextSetBit(0); sample >= 0; sample = samples.nextSetBit(sample + 1)) {
      if (canEqual(sample, cells) && loadedRows.findRow(key) == null && snapshot.getRow(key.values(), List.of()) != null) {
        boolean isPadding = allCellsMatch(sample, cells, FoldedCell::differsOnlyInPadding);
        samplesWithKeyMatch.set(sample);
        matchesBySampleAndColumn.put(
            sample, KEY_COLUMN, new Match(sample, KEY_COLUMN, 1, key.values(), isPadding));
      }
    }
  }

  private void compareCells(TableSnapshot snapshot, TableSegment segment, int[] rows, SegmentList loadedRows) {
    samplesByHashByColumn.forEach((column, samplesByHash) ->
        visitCells(
            segment.getColumn(column),
            rows,
            (row, bytes, offset, length) -> {
              int sample = samplesByHash.get(hashCell(bytes, offset, length));
              if (sample >= 0) {
                addCellMatch(snapshot, new RowLocation(segment, row), sample, column, loadedRows);
              }
            }));
  }

  /** Counts up to two rows. A candidate can be outdated, or repeat another segment's. */
  private void addCellMatch(
      TableSnapshot snapshot, RowLocation candidate, int sample, int column, SegmentList loadedRows) {
    Match earlier = matchesBySampleAndColumn.get(sample, column);
    if (earlier != null && earlier.storedRowCount() > 1) {
      return;
    }
    PrimaryKey key = candidate.segment().segment().getKey(candidate.row());
    List<@Nullable Value> cells = snapshot.getRow(key.values(), List.of(column));
    if (cells == null || !Objects.equals(cells.getFirst(), candidate.getValue(column))) {
      return;
    }
    if (earlier == null) {
      matchesBySampleAndColumn.put(sample, column, createCellMatch(sample, column, key, loadedRows));
      keyHashesBySampleAndColumn.put(sample, column, key.hash());
    } else if (!Objects.equals(keyHashesBySampleAndColumn.get(sample, column), key.hash())) {
      matchesBySampleAndColumn.put(sample, column, new Match(sample, column, 2, List.of(), false));
    }
  }

  private Match createCellMatch(int sample, int column, PrimaryKey key, SegmentList loadedRows) {
    boolean isNearDuplicate =
        key.values().stream().allMatch(cell -> cell.getLength() <= MAX_KEY_BYTES)
            && allCellsMatch(
                sample,
                foldKey(key),
                (inserted, stored) ->
                    inserted.canEqual(stored) || inserted.canBeOtherNotation(stored))
            && loadedRows.findRow(key) == null;
    return new Match(sample, column, 1, isNearDuplicate ? key.values() : List.of(), false);
  }

  private boolean canEqual(int sample, List<FoldedCell> storedCells) {
    return IntStream.range(0, storedCells.size())
        .allMatch(index -> keyColumns.get(index).canEqual(sample, storedCells.get(index)));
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
