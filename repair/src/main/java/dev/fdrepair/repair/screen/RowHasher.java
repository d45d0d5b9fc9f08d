package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.ColumnPredicate.Operator;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.Snapshot;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's cursor in a {@link RowScan}. It adds up the cell hashes of a block of rows to the
 * key hashes and fingerprints of each projection, a chunk at a time.
 */
final class RowHasher {
  private static final long NULL_HASH = 0;

  private final RowScan scan;
  private final Snapshot snapshot;
  private final RowBlock block;
  private final @Nullable ColumnHasher[] columnHashers;
  private final long[] keyHashes;
  private final long[] fingerprints;
  private final long[] cellHashes;
  private final long[] exclusionMasks;

  RowHasher(RowScan scan, RowBlock block) {
    this.scan = scan;
    this.block = block;
    snapshot = scan.worker().table().getSnapshot();
    columnHashers = new ColumnHasher[scan.worker().table().getSchema().getColumnCount()];
    keyHashes = new long[HashedChunk.getMaxSize(scan.rows())];
    fingerprints = new long[keyHashes.length];
    cellHashes = new long[keyHashes.length];
    exclusionMasks = new long[keyHashes.length];
  }

  /** Returns false if no row is left. */
  boolean selectNextBlock() {
    return block.selectNextBlock();
  }

  /** Hashes the current block under one projection. A chunk is valid only during its visit. */
  void hashBlock(int projectionIndex, Consumer<HashedChunk> visitor) {
    Projection projection = scan.projections().get(projectionIndex);
    RowBatch batch = snapshot.getBatch(block.getRange().batchIndex());
    FingerprintTerms terms =
        scan.computesFingerprints()
            ? FingerprintTerms.chooseTerms(projection, batch, scan.seed())
            : null;
    for (int start = 0; start < block.getSize(); start += keyHashes.length) {
      int size = Math.min(keyHashes.length, block.getSize() - start);
      var chunk = new HashedChunk(block.getFirstSource() + start, size, keyHashes, fingerprints);
      if (terms != null) {
        computeFingerprints(terms, chunk);
      }
      if (projection.findsDuplicates()) {
        computeTupleKeyHashes(projection, chunk);
      } else {
        computeGroupKeyHashes(projection, chunk);
      }
      block.excludeDeletedRows(batch, chunk);
      visitor.accept(chunk);
    }
  }

  /** Hashes all remaining blocks under the scan's only projection. */
  void hashAllBlocks(Consumer<HashedChunk> visitor) {
    while (selectNextBlock()) {
      hashBlock(0, visitor);
    }
  }

  private void computeFingerprints(FingerprintTerms terms, HashedChunk chunk) {
    if (terms.rowHashes() == null) {
      Arrays.fill(fingerprints, 0);
    } else {
      block.readRowHashes(terms.rowHashes(), chunk);
      Arrays.fill(cellHashes, 0);
      addValueHashes(terms.subtractedColumns(), chunk, cellHashes);
      HashArrays.subtractHashes(fingerprints, cellHashes);
    }
    addValueHashes(terms.addedColumns(), chunk, fingerprints);
  }

  private void addValueHashes(int[] columns, HashedChunk chunk, long[] sums) {
    for (int column : columns) {
      getColumnHasher(column).addHashes(chunk, CellHasher.VALUE_HASH, sums);
    }
  }

  /** The key cells' hashes separate tuples with different keys whose fingerprints collide. */
  private void computeTupleKeyHashes(Projection projection, HashedChunk chunk) {
    HashArrays.mixHashes(keyHashes, fingerprints, scan.worker().keySpace().getSeed());
    for (int column : projection.keyColumns()) {
      getColumnHasher(column).addHashes(chunk, CellHasher.KEY_HASH, keyHashes);
    }
    Arrays.fill(exclusionMasks, 0);
    HashArrays.finishKeyHashes(keyHashes, exclusionMasks);
  }

  private void computeGroupKeyHashes(Projection projection, HashedChunk chunk) {
    Arrays.fill(keyHashes, 0);
    Arrays.fill(exclusionMasks, 0);
    for (int column : projection.keyColumns()) {
      readKeyCells(column, chunk);
      HashArrays.addHashes(keyHashes, cellHashes);
      HashArrays.excludeMatches(exclusionMasks, cellHashes, NULL_HASH, true);
      for (Condition ignored : scan.worker().table().getRuleSet().ignoredValues()) {
        if (ignored.column() == column) {
          HashArrays.excludeMatches(
              exclusionMasks, cellHashes, hashCell(column, ignored.value()), true);
        }
      }
    }
    for (ColumnPredicate condition : projection.conditions()) {
      readKeyCells(condition.column(), chunk);
      excludeMismatches(condition);
    }
    HashArrays.finishKeyHashes(keyHashes, exclusionMasks);
  }

  private void readKeyCells(int column, HashedChunk chunk) {
    Arrays.fill(cellHashes, 0);
    getColumnHasher(column).addHashes(chunk, CellHasher.KEY_HASH, cellHashes);
  }

  private void excludeMismatches(ColumnPredicate condition) {
    long[] listedHashes =
        condition.values().stream()
            .mapToLong(value -> hashCell(condition.column(), value))
            .sorted()
            .toArray();
    HashArrays.excludeMatches(exclusionMasks, cellHashes, NULL_HASH, !condition.matchesCell(null));
    boolean acceptsListed = condition.operator() == Operator.IN;
    for (int i = 0; i < cellHashes.length; i++) {
      boolean isListed = Arrays.binarySearch(listedHashes, cellHashes[i]) >= 0;
      exclusionMasks[i] |= isListed == acceptsListed ? 0 : -1;
    }
  }

  private long hashCell(int column, Value value) {
    byte[] bytes = value.getBytes();
    return new CellHasher(scan.seed(), column).hashKey(bytes, 0, bytes.length);
  }

  private ColumnHasher getColumnHasher(int column) {
    ColumnHasher hasher = columnHashers[column];
    if (hasher == null) {
      hasher = new ColumnHasher(snapshot, column, block, scan.seed());
      columnHashers[column] = hasher;
    }
    return hasher;
  }
}
