package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.load.LoadEffect;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.load.StagingBase;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages sections of many blocks after their first use, one block at a time. */
class ReadVerificationTest {
  private static final int ROW_COUNT = 12_000;
  private static final int BLOCK_BYTES = 1_024;
  private static final SegmentLimits LIMITS = new SegmentLimits(ROW_COUNT, 1 << 24);

  private final StoreFixture fixture =
      new StoreFixture(StoreFixture.SCHEMA, new StorageLimits(LIMITS, LIMITS, 500, 1 << 24));
  private TableSnapshot snapshot;
  private RowBatch batch;

  /** Each uses another accessor, on a few rows. */
  enum Read {
    CELL,
    SCATTERED_CELLS,
    COLUMN_CELLS,
    HISTORIES,
    ROW_BY_KEY,
    CODE_RANGE,
    GATHERED_CODES,
    SCATTERED_ENTRIES,
    ENTRY_RANGE,
    ROW_HASHES,
    INDEX_PROBE,
    KEY_HASH_RANGE
  }

  @BeforeEach
  void createTable() {
    var random = new SplittableRandom(1);
    fixture.loadRows(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id ->
                List.of(
                    "k" + id, "z" + random.nextInt(3_000), "city" + random.nextInt(10 * ROW_COUNT)))
            .toList());
    IntStream.range(0, 1_200).forEach(id -> fixture.putCell("k" + 10 * id, 1, "z" + id));
    fixture.store.setIndexedColumns(List.of(1));
    fixture.scheduler.runTasks();
    fixture.deleteUnreferencedFiles();
    snapshot = fixture.store.openLive();
    batch = snapshot.getBatches().getFirst();
    assertThat(fixture.disk.contents.keySet())
        .anyMatch(FileKind.DELTA::matchesName)
        .anyMatch(FileKind.INDEX::matchesName);
  }

  @ParameterizedTest
  @EnumSource
  void scopeDetectsTheDamageThatChangesAResultAndLittleElse(Read read) {
    checkDetection(() -> ReadScope.readVerified(() -> readCells(read)));
  }

  @ParameterizedTest
  @EnumSource
  void sharedVerificationDetectsTheDamageThatChangesAResultAndLittleElse(Read read) {
    checkDetection(() -> {
      try {
        return readCells(read);
      } finally {
        snapshot.verifyReads();
      }
    });
  }

  @Test
  void countOfALoadDetectsTheDamageThatHidesAKey() {
    var options = new LoadOptions(List.of(0), DuplicatePolicy.ERROR, OptionalInt.empty());
    List<byte[]> storedFiles = List.copyOf(fixture.disk.contents.values());
    try (var writer = new LoadWriter(fixture.store.getFiles(), options, _ -> {})) {
      for (String key : List.of("k20", "k5001", "k11999", "new")) {
        writer.addRow(Value.of(key).getBytes(), new int[] {0}, new int[] {key.length()}, 0);
      }
      Supplier<Object> counter =
          () -> writer.computeEffect(new StagingBase(fixture.store), 0, /* comparesCells= */ false);

      assertThat(counter.get())
          .isEqualTo(
              new LoadEffect(
                  1, 3, 0, 0, 0, 0, List.of(), List.of(), List.of(), List.of(), List.of()));
      checkDetection(storedFiles, counter);
    }
  }

  @Test
  void damageThatOneReaderHasSeenFailsEveryLaterVerification() {
    var _ = readCells(Read.ENTRY_RANGE);
    fixture.disk.contents.values().forEach(bytes -> invertBytes(bytes, 0, bytes.length));

    assertThatThrownBy(snapshot::verifyReads).isInstanceOf(CorruptFileException.class);
    assertThatThrownBy(snapshot::verifyReads).isInstanceOf(CorruptFileException.class);
  }

  private void checkDetection(Supplier<Object> reader) {
    checkDetection(fixture.disk.contents.values(), reader);
  }

  /** Damages half a block at a time, because only the sections are aligned to blocks. */
  private void checkDetection(Collection<byte[]> files, Supplier<Object> reader) {
    Object expected = reader.get();
    int damageCount = 0;
    int detectionCount = 0;
    for (byte[] bytes : files) {
      for (int start = 0; start < bytes.length; start += BLOCK_BYTES / 2) {
        int end = Math.min(bytes.length, start + BLOCK_BYTES / 2);
        invertBytes(bytes, start, end);
        damageCount++;
        try {
          assertThat(reader.get()).isEqualTo(expected);
        } catch (CorruptFileException _) {
          detectionCount++;
        }
        invertBytes(bytes, start, end);
        snapshot.verifyReads();
      }
    }
    assertThat(detectionCount).isBetween(1, damageCount / 5);
  }

  private static void invertBytes(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      bytes[offset] ^= 1;
    }
  }

  private Object readCells(Read read) {
    int[] rows = {20, 5_000, 11_999};
    List<Object> results = new ArrayList<>();
    switch (read) {
      case SCATTERED_CELLS ->
          results.add(Arrays.asList(batch.getValues(rows, new int[] {1, 2, 1})));
      case COLUMN_CELLS -> results.add(StoreFixture.visitCells(batch.getColumn(1), rows));
      case HISTORIES -> results.add(List.of(batch.getHistories(rows)));
      case ROW_BY_KEY ->
          results.add(snapshot.getRow(StoreFixture.createKey("k5000"), fixture.allColumns));
      case ROW_HASHES -> {
        long[] hashes = new long[rows.length];
        batch.getBase().getRowHashes().gatherHashes(rows, 0, rows.length, hashes);
        results.add(Arrays.toString(hashes));
      }
      case INDEX_PROBE ->
          batch
              .findIndex(1)
              .visitCandidateRows(
                  new int[] {ColumnIndex.hashValue(Value.of("z250"))},
                  1,
                  (_, row) -> results.add(row));
      case KEY_HASH_RANGE -> results.add(Arrays.toString(batch.findRowsByKeyHash(1L << 60)));
      case CELL, CODE_RANGE, GATHERED_CODES, SCATTERED_ENTRIES, ENTRY_RANGE ->
          List.of(1, 2).forEach(column -> readColumn(read, batch.getColumn(column), rows, results));
    }
    return results;
  }

  private static void readColumn(Read read, ColumnVector column, int[] rows, List<Object> results) {
    int[] codes = new int[2_000];
    ColumnVector.ValueVisitor visitor =
        (_, bytes, offset, length) ->
            results.add(Value.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
    switch (read) {
      case CELL -> Arrays.stream(rows).forEach(row -> results.add(column.getValue(row)));
      case CODE_RANGE -> column.readCodes(7_001, codes.length, codes);
      case GATHERED_CODES -> column.gatherCodes(rows, rows.length, codes);
      case SCATTERED_ENTRIES -> column.visitValues(new int[] {2_500, 7, 1_300}, 3, visitor);
      default -> column.visitValues(IntStream.range(1_024, 1_536).toArray(), 512, visitor);
    }
    results.add(Arrays.toString(codes));
  }
}
