package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.Snapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's cursor in a {@link RowScan}. It adds up the cell hashes of a block of rows to the
 * key hashes and fingerprints of each projection.
 */
final class RowHasher {
  private static final long NULL_HASH = 0;

  private final RowScan scan;
  private final Snapshot snapshot;
  private final RowBlock block;
  private final @Nullable ColumnHasher[] columnHashers;
  private final @Nullable FingerprintTerms[] termsByProjection;
  private final long[] keyHashes;
  private final long[] fingerprints;

  RowHasher(RowScan scan, RowBlock block) {
    this.scan = scan;
    this.block = block;
    snapshot = scan.worker().table().getSnapshot();
    columnHashers = new ColumnHasher[scan.worker().table().getSchema().getColumnCount()];
    termsByProjection = new FingerprintTerms[scan.projections().size()];
    keyHashes = new long[block.getCapacity()];
    fingerprints = new long[block.getCapacity()];
  }

  /** Returns false if no row is left. */
  boolean selectNextBlock() {
    boolean hasBlock = block.selectNextBlock();
    if (block.getFirstSource() == block.getRange().start()) {
      Arrays.fill(termsByProjection, null);
    }
    return hasBlock;
  }

  /** Hashes the block under one projection of the scan. The next call overwrites the result. */
  HashedBlock hashBlock(int projectionIndex) {
    Projection projection = scan.projections().get(projectionIndex);
    RowBatch batch = snapshot.getBatch(block.getRange().batchIndex());
    if (scan.fingerprintSeed().isPresent()) {
      computeFingerprints(getTerms(projectionIndex, batch));
    }
    computeKeyHashes(projection);
    if (!projection.findsDuplicates()) {
      excludeRowsWithoutGroup(projection);
    }
    block.markDeletedRows(batch, keyHashes, HashedBlock.EXCLUDED);
    return new HashedBlock(block.getFirstSource(), block.getSize(), keyHashes, fingerprints);
  }

  private FingerprintTerms getTerms(int projectionIndex, RowBatch batch) {
    FingerprintTerms terms = termsByProjection[projectionIndex];
    if (terms == null) {
      terms =
          FingerprintTerms.chooseTerms(
              scan.projections().get(projectionIndex), batch, scan.fingerprintSeed().orElseThrow());
      termsByProjection[projectionIndex] = terms;
    }
    return terms;
  }

  private void computeFingerprints(FingerprintTerms terms) {
    if (terms.rowHashes() == null) {
      Arrays.fill(fingerprints, 0, block.getSize(), 0);
    } else {
      block.readRowHashes(terms.rowHashes(), fingerprints);
    }
    for (int column : terms.addedColumns()) {
      addHashes(fingerprints, hashFingerprintCells(column), block.getSize());
    }
    for (int column : terms.subtractedColumns()) {
      subtractHashes(fingerprints, hashFingerprintCells(column), block.getSize());
    }
  }

  private void computeKeyHashes(Projection projection) {
    if (projection.findsDuplicates()) {
      mixHashes(keyHashes, fingerprints, scan.worker().keySpace().getKeySeed(), block.getSize());
    } else {
      Arrays.fill(keyHashes, 0, block.getSize(), 0);
    }
    for (int column : projection.keyColumns()) {
      addHashes(keyHashes, hashKeyCells(column), block.getSize());
    }
    finishKeyHashes(keyHashes, block.getSize());
  }

  private void excludeRowsWithoutGroup(Projection projection) {
    for (int column : projection.keyColumns()) {
      excludeEqualCells(hashKeyCells(column), NULL_HASH);
    }
    for (Condition ignored : scan.worker().table().getRuleSet().ignoredValues()) {
      if (projection.keyColumns().contains(ignored.column())) {
        excludeEqualCells(hashKeyCells(ignored.column()), hashCell(ignored));
      }
    }
    for (Condition condition : projection.conditions()) {
      excludeOtherCells(hashKeyCells(condition.column()), hashCell(condition));
    }
  }

  private void excludeEqualCells(long[] cellHashes, long excludedHash) {
    for (int i = 0; i < block.getSize(); i++) {
      long difference = cellHashes[i] ^ excludedHash;
      keyHashes[i] |= ~(difference | -difference) >> (Long.SIZE - 1);
    }
  }

  private void excludeOtherCells(long[] cellHashes, long requiredHash) {
    for (int i = 0; i < block.getSize(); i++) {
      long difference = cellHashes[i] ^ requiredHash;
      keyHashes[i] |= (difference | -difference) >> (Long.SIZE - 1);
    }
  }

  private long hashCell(Condition cell) {
    byte[] bytes = cell.value().getBytes();
    return scan.worker().keySpace().hashCell(cell.column(), bytes, 0, bytes.length);
  }

  private long[] hashKeyCells(int column) {
    return getColumnHasher(column).hashCells()[0];
  }

  private long[] hashFingerprintCells(int column) {
    long[][] hashesByFunction = getColumnHasher(column).hashCells();
    return hashesByFunction[hashesByFunction.length - 1];
  }

  private ColumnHasher getColumnHasher(int column) {
    ColumnHasher hasher = columnHashers[column];
    if (hasher == null) {
      hasher = new ColumnHasher(snapshot, column, block, scan.listHashFunctions(column));
      columnHashers[column] = hasher;
    }
    return hasher;
  }

  private static void addHashes(long[] sums, long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      sums[i] += hashes[i];
    }
  }

  private static void subtractHashes(long[] sums, long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      sums[i] -= hashes[i];
    }
  }

  private static void mixHashes(long[] mixedHashes, long[] hashes, long seed, int count) {
    for (int i = 0; i < count; i++) {
      mixedHashes[i] = Hashes.mixBits(hashes[i] + seed);
    }
  }

  private static void finishKeyHashes(long[] sums, int count) {
    for (int i = 0; i < count; i++) {
      sums[i] = KeySpace.finishKeyHash(sums[i]);
    }
  }
}
