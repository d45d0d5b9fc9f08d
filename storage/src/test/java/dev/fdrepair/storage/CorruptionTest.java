package dev.fdrepair.storage;

import static dev.fdrepair.storage.StoreFixture.createKey;
import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.FileKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damages every kind of file, and the manifest, of one small table. */
class CorruptionTest {
  private static final int HEADER_BYTES = 8;
  private static final int ENTRY_BYTES = 8;
  private static final int TRAILER_BYTES = 8;
  private static final int MUTATION_COUNT = Integer.getInteger("storage.mutationCount", 300);

  private final StoreFixture fixture = new StoreFixture();
  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  private Map<String, byte[]> originalFiles;
  private ByteString manifest;
  private long passId;
  private List<Object> expectedResults;

  @BeforeEach
  void createTable() {
    fixture.loadRows(
        IntStream.range(0, 18)
            .mapToObj(id ->
                createRow(Integer.toString(id), "zip" + id % 2, "compressible ".repeat(6) + id))
            .toList());
    fixture.putCell("2", 1, "before the marker");
    passId = fixture.addMarker();
    fixture.stagePatch(passId, 1, "repaired");
    fixture.putCell("3", 1, "after the marker");
    fixture.commitOperation(passId);
    fixture.store.setIndexedColumns(List.of(2));
    fixture.scheduler.runTasks();
    // The patch's compaction has rewritten the segment, so another one creates a delta.
    fixture.putCell("4", 1, "after the compaction");
    fixture.store.requestCompaction();
    fixture.scheduler.runTasks();
    manifest = fixture.takeCheckpoint();
    originalFiles = new TreeMap<>(fixture.disk.contents);
    expectedResults = readTable(manifest);
    assertThat(originalFiles.keySet())
        .map(name -> name.substring(name.indexOf('.')))
        .containsOnly(".segment", ".list", ".memtable", ".patch", ".delta", ".index", ".changes");
  }

  @Test
  void flippedBitInAnyByteIsDetectedBeforeAWrongAnswer() {
    originalFiles.forEach((name, original) -> {
      for (int offset = 0; offset < original.length; offset++) {
        byte[] damaged = original.clone();
        damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        checkDetection(name, damaged);
      }
    });
  }

  @Test
  void truncatedOrExtendedFileIsDetected() {
    originalFiles.forEach((name, original) ->
        IntStream.range(0, original.length + 20)
            .filter(length -> length != original.length)
            .forEach(length -> checkDetection(name, Arrays.copyOf(original, length))));
  }

  @Test
  void missingFileIsNamed() {
    for (String name : originalFiles.keySet()) {
      fixture.disk.contents.remove(name);
      assertNamesFile(catchThrowable(() -> readTable(manifest)), name);
      fixture.disk.contents.putAll(originalFiles);
    }
  }

  @Test
  void malformedContentWithValidChecksumsFailsABoundsOrFormatCheck() {
    for (String name : originalFiles.keySet()) {
      byte[] original = originalFiles.get(name);
      for (int i = 0; i < MUTATION_COUNT; i++) {
        byte[] damaged = mutateBytes(original, HEADER_BYTES, getEntriesOffset(original));
        fixture.disk.contents.put(name, recomputeChecksums(damaged));
        assertBoundedFailure(catchThrowable(() -> readTable(manifest)));
      }
      fixture.disk.contents.put(name, original);
    }
  }

  @Test
  void malformedManifestFailsABoundsOrFormatCheck() {
    for (int i = 0; i < 5 * MUTATION_COUNT; i++) {
      ByteString damaged =
          ByteString.copyFrom(mutateBytes(manifest.toByteArray(), 0, manifest.size()));
      assertBoundedFailure(catchThrowable(() -> readTable(damaged)));
    }
  }

  @Test
  void laterFormatVersionIsRefused() {
    String name = originalFiles.keySet().iterator().next();
    byte[] bytes = originalFiles.get(name).clone();
    bytes[6] = (byte) (FormatVersion.STORAGE_FILE.getCurrent() + 1);
    fixture.disk.contents.put(name, recomputeChecksums(bytes));

    assertThatThrownBy(() -> readTable(manifest))
        .hasMessageContaining("format version is " + bytes[6]);
  }

  @Test
  void compactionReportsACorruptSegment() {
    List<String> segments =
        originalFiles.keySet().stream().filter(FileKind.SEGMENT::matchesName).toList();
    segments.forEach(name -> fixture.disk.contents.get(name)[HEADER_BYTES] ^= 1);
    fixture.restoreStore(manifest);

    IntStream.range(0, 18).forEach(id -> fixture.putCell(Integer.toString(id), 1, "written"));
    fixture.scheduler.runTasks();

    assertThat(fixture.corruptFiles).hasSize(1).isSubsetOf(segments);
  }

  @Test
  void compactionReportsDamageThatOccursAfterTheFirstRead() {
    String delta =
        originalFiles.keySet().stream()
            .filter(FileKind.DELTA::matchesName)
            .findFirst()
            .orElseThrow();
    byte[] content = fixture.disk.contents.get(delta);
    content[Bytes.indexOf(content, Value.of("repaired").getBytes())] ^= 1;
    IntStream.range(0, 18).forEach(id -> fixture.putCell(Integer.toString(id), 2, "written"));

    fixture.scheduler.runTasks();

    assertThat(fixture.corruptFiles).containsExactly(delta);
  }

  @Test
  void compactionReportsDamageInAKeyIndexThatItOnlyProbes() {
    fixture.restoreStore(manifest);
    assertThat(fixture.store.getRow(createKey("absent"), fixture.allColumns)).isNull();
    List<String> segments =
        originalFiles.keySet().stream().filter(FileKind.SEGMENT::matchesName).toList();
    segments.forEach(name -> clearKeyIndex(fixture.disk.contents.get(name)));
    fixture.store.deleteRow(createKey("1"), ++fixture.position, 1);
    fixture.store.requestCompaction();
    fixture.compactionLog.clear();

    fixture.scheduler.runTasks();

    assertThat(fixture.corruptFiles).hasSize(1).isSubsetOf(segments);
    assertThat(fixture.compactionLog).as("only the begin command").hasSize(1);
  }

  @Test
  void pointReadReportsDamageThatOccursAfterTheFirstRead() {
    List<String> segments =
        originalFiles.keySet().stream().filter(FileKind.SEGMENT::matchesName).toList();
    segments.forEach(name -> clearKeyIndex(fixture.disk.contents.get(name)));

    assertThatThrownBy(() -> fixture.store.getRow(createKey("1"), fixture.allColumns))
        .isInstanceOf(CorruptFileException.class);
    assertThat(fixture.corruptFiles).hasSize(1).isSubsetOf(segments);
  }

  /** The row hashes and the metadata follow the key index. */
  private static void clearKeyIndex(byte[] file) {
    ByteBuffer buffer = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    int indexEntry = file.length - TRAILER_BYTES - 3 * ENTRY_BYTES;
    int offset = HEADER_BYTES;
    for (int entry = getEntriesOffset(file); entry < indexEntry; entry += ENTRY_BYTES) {
      offset += buffer.getInt(entry);
    }
    Arrays.fill(file, offset + Integer.BYTES, offset + buffer.getInt(indexEntry), (byte) 0);
  }

  /** Reads may succeed only where they do not use the damaged section. */
  private void checkDetection(String name, byte[] damaged) {
    fixture.disk.contents.put(name, damaged);
    assertNamesFile(catchThrowable(() -> TableFiles.verifyFile(fixture.disk, Path.of(name))), name);
    try {
      assertThat(readTable(manifest)).isEqualTo(expectedResults);
    } catch (CorruptFileException failure) {
      assertNamesFile(failure, name);
    }
    fixture.disk.contents.put(name, originalFiles.get(name));
  }

  private List<Object> readTable(ByteString tableManifest) {
    fixture.restoreStore(tableManifest);
    TableStore store = fixture.store;
    List<List<Value>> changedKeys = new ArrayList<>();
    store.openChangeLog().forEachChangedKey(0, changedKeys::add);
    return Arrays.asList(
        fixture.scanRows(store.openBeforePatch(passId)),
        fixture.scanRows(store.openAfterPatch(passId)),
        fixture.scanLiveRows(),
        store.openLive().getRowsChangedAfter(passId),
        store.openLive().getBatches().stream().map(CorruptionTest::readIndexAndHistory).toList(),
        store.getRow(createKey("3"), fixture.allColumns),
        fixture.readLog(passId),
        changedKeys);
  }

  private static List<Object> readIndexAndHistory(RowBatch batch) {
    List<Object> results = new ArrayList<>(List.of(batch.getHistory(0)));
    ColumnIndex index = batch.findIndex(2);
    if (index != null) {
      int[] hashes = {ColumnIndex.hashValue(Value.of("compressible ".repeat(6) + 1))};
      index.visitCandidateRows(hashes, 1, (_, row) -> results.add(row));
    }
    return results;
  }

  private static void assertNamesFile(Throwable failure, String name) {
    assertThat(failure).isInstanceOf(CorruptFileException.class).hasMessageContaining(name);
  }

  private static void assertBoundedFailure(Throwable failure) {
    if (failure != null) {
      assertThat(failure)
          .isInstanceOfAny(
              FdRepairException.class,
              IndexOutOfBoundsException.class,
              IllegalArgumentException.class);
    }
  }

  private byte[] mutateBytes(byte[] original, int start, int end) {
    byte[] bytes = original.clone();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      bytes[random.nextInt(start, end)] =
          random.nextBoolean() ? Byte.MAX_VALUE : (byte) random.nextInt();
    }
    return bytes;
  }

  private static int getEntriesOffset(byte[] file) {
    int sectionCount =
        ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - TRAILER_BYTES);
    return file.length - TRAILER_BYTES - sectionCount * ENTRY_BYTES;
  }

  private static byte[] recomputeChecksums(byte[] file) {
    ByteBuffer buffer = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    int entriesOffset = getEntriesOffset(file);
    int sectionOffset = HEADER_BYTES;
    for (int entry = entriesOffset; entry < file.length - TRAILER_BYTES; entry += ENTRY_BYTES) {
      var checksum = new CRC32C();
      checksum.update(file, sectionOffset, buffer.getInt(entry));
      buffer.putInt(entry + Integer.BYTES, (int) checksum.getValue());
      sectionOffset += buffer.getInt(entry);
    }
    var frameChecksum = new CRC32C();
    frameChecksum.update(file, 0, HEADER_BYTES);
    frameChecksum.update(file, entriesOffset, file.length - Integer.BYTES - entriesOffset);
    return buffer.putInt(file.length - Integer.BYTES, (int) frameChecksum.getValue()).array();
  }
}
