package dev.fdrepair.storage.undo;

import com.google.common.collect.Streams;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.segment.PrimaryKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Counts the rows of one shard that have a value in a group, and owe that neither to a load nor to
 * a later pass. They show which votes cannot have been those of the load's unknown rows, and which
 * weights of {@code trust} add to a lead. It scans the rules' columns, and an instance counts once.
 */
public final class IndependentRowCounter {
  private final UndoneLoad load;
  private final HashCounts requestedHashes;
  private final HashCounts loadedRows;
  private final HashCounts counts;

  private IndependentRowCounter(
      UndoneLoad load, HashCounts requestedHashes, HashCounts loadedRows, HashCounts counts) {
    this.load = load;
    this.requestedHashes = requestedHashes;
    this.loadedRows = loadedRows;
    this.counts = counts;
  }

  /** Counts only the groups and values in {@code requestedHashes}. It belongs in a task. */
  public static HashCounts countRows(UndoneLoad load, HashCounts requestedHashes) {
    var counts = new HashCounts(load.getFiles());
    try (var loadedRows = new HashCounts(load.getFiles())) {
      load.forEachChange(
          change ->
              load.listAffectedDependencies(change)
                  .forEach(dependency -> loadedRows.add(hashRow(change.key(), dependency), 1)),
          () -> {});
      loadedRows.finish();
      var counter = new IndependentRowCounter(load, requestedHashes, loadedRows, counts);
      for (TableSegment segment : load.getSnapshot().getSegments()) {
        int[] rows = segment.getLiveRows().stream().toArray();
        for (int start = 0; start < rows.length; start += ColumnVector.CHUNK_SIZE) {
          counter.addRows(
              segment,
              Arrays.copyOfRange(
                  rows, start, Math.min(rows.length, start + ColumnVector.CHUNK_SIZE)));
        }
      }
    } catch (RuntimeException failure) {
      counts.close();
      throw failure;
    }
    counts.finish();
    return counts;
  }

  private void addRows(TableSegment segment, int[] rows) {
    Int2ObjectMap<long[]> hashesByColumn = new Int2ObjectOpenHashMap<>();
    for (Dependency dependency : load.getDependencies()) {
      Streams.concat(
              dependency.determinant().stream(),
              Stream.of(dependency.dependent()),
              dependency.trusts().stream().map(trust -> trust.condition().column()))
          .filter(column -> !hashesByColumn.containsKey(column.intValue()))
          .forEach(column ->
              hashesByColumn.put(column.intValue(), hashCells(segment.getColumn(column), rows)));
    }
    var rowHashes = new LongArraySet();
    for (int index = 0; index < rows.length; index++) {
      int rowIndex = index;
      rowHashes.clear();
      for (Dependency dependency : load.getDependencies()) {
        long hash =
            dependency.combineGroupValue(
                column -> hashesByColumn.get(column)[rowIndex],
                hashesByColumn.get(dependency.dependent())[index]);
        if (requestedHashes.getCount(hash) > 0
            && rowHashes.add(hash)
            && isIndependent(segment, rows[index], dependency)) {
          counts.add(hash, 1);
        }
        int weight = dependency.getHashedWeight(column -> hashesByColumn.get(column)[rowIndex]);
        long weightHash = SupportHashes.hashExtraWeight(hash);
        if (weight > 1
            && requestedHashes.getCount(weightHash) > 0
            && rowHashes.add(weightHash)
            && isIndependent(segment, rows[index], dependency)) {
          counts.add(weightHash, weight - 1);
        }
      }
    }
  }

  private boolean isIndependent(TableSegment segment, int row, Dependency dependency) {
    List<CellChange> changes = segment.getHistory(row).getCell(dependency.dependent()).changes();
    boolean isCopy =
        !changes.isEmpty()
            && changes.getFirst().origin().isMadeByPass()
            && load.isRewrittenLater(
                segment.segment().getKey(row).values(), dependency.dependent());
    return !isCopy
        && loadedRows.getCount(hashRow(segment.segment().getKey(row).values(), dependency)) == 0;
  }

  private static long[] hashCells(ColumnVector column, int[] rows) {
    long[] hashes = new long[rows.length];
    int[] codes = new int[rows.length];
    column.gatherCodes(rows, rows.length, codes);
    column.visitValues(
        codes,
        rows.length,
        (index, bytes, offset, length) ->
            hashes[index] =
                codes[index] == ColumnVector.NULL_CODE
                    ? 0
                    : Hashes.hashStable(bytes, offset, length));
    return hashes;
  }

  private static long hashRow(List<Value> key, Dependency dependency) {
    return Hashes.combineHashes(PrimaryKey.of(key).hash(), dependency.hashRule());
  }
}
