package dev.fdrepair.storage.log;

import static dev.fdrepair.storage.StoreFixture.createKey;
import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.patch.PatchWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogArchiveTest {
  private static final int ZIP = 1;
  private static final int CITY = 2;
  private static final int FIRST_SECTION_OFFSET = 8;

  private final StoreFixture fixture = new StoreFixture();
  private final NavigableMap<Long, List<LogEntry>> expectedLogs = new TreeMap<>();

  @BeforeEach
  void loadOneRow() {
    fixture.loadRows(List.of(createRow("1", "10001", "Nwe York")));
  }

  @Test
  void emptyPassesLeaveNoFileAndNoManifestEntry() {
    List<String> initialFiles = List.copyOf(fixture.disk.contents.keySet());
    long passId = 0;
    for (int count = 0; count < 200; count++) {
      passId = fixture.addMarker();
      try (var writer = new PatchWriter(fixture.files)) {
        fixture.store.stagePatch(passId, writer.finish());
      }
      fixture.commitOperation(passId);
      finalizeLog(passId);
    }

    assertThat(fixture.disk.contents.keySet()).containsExactlyElementsOf(initialFiles);
    assertThat(restartStore().size()).isLessThan(200);
    assertThat(fixture.readLog(passId)).isEmpty();
    assertThat(fixture.store.findRewriteLog(passId + 1)).isEmpty();
  }

  @Test
  void manyLogsShareFewFilesAndReadAsBefore() {
    long dryRunId = fixture.addMarker();
    fixture.stagePatch(dryRunId, CITY, "finalized out of order");
    runPasses(300);
    finalizeLog(dryRunId);
    runPasses(300);

    assertThat(restartStore().size()).isLessThan(3_000);
    assertThat(listFiles(FileKind.ARCHIVE)).hasSizeBetween(1, 5);
    assertThat(listFiles(FileKind.PATCH)).hasSizeLessThan(32);
    expectedLogs.forEach((passId, log) -> assertThat(fixture.readLog(passId)).isEqualTo(log));
    assertThat(findLogIds("1", 0)).containsExactlyElementsOf(expectedLogs.keySet());
    assertThat(findLogIds("1", 1_000))
        .containsExactlyElementsOf(expectedLogs.tailMap(1_000L).keySet());
    assertThat(findLogIds("temporary 7", 0)).hasSize(2);
    assertThat(fixture.store.findLogsOfRow(createKey("temporary 7"), 0))
        .toIterable()
        .hasSizeLessThan(20);
  }

  @Test
  void childOfASplitHasTheArchivedEntriesOfItsRows() {
    runPasses(60);
    restartStore();

    fixture.retainKeys(key -> key.startsWith("temporary"));
    restartStore();

    assertThat(listFiles(FileKind.ARCHIVE)).isNotEmpty();
    expectedLogs.forEach((passId, log) ->
        assertThat(fixture.readLog(passId))
            .isEqualTo(
                log.stream()
                    .filter(entry -> !entry.rewrite().key().equals(createKey("1")))
                    .toList()));
    assertThat(findLogIds("temporary 7", 0)).hasSize(1);
    assertThat(findLogIds("1", 0)).isEmpty();
  }

  @Test
  void archivedPassCanBeUndone() {
    long firstPassId = fixture.runPass(ZIP, "10002");
    finalizeLog(firstPassId);
    runPasses(40);
    restartStore();

    assertThat(fixture.runUndo(firstPassId).restoredCellCount()).isEqualTo(1);
    assertThat(fixture.scanLiveRows().getFirst().get(ZIP)).isEqualTo("10001");
  }

  @Test
  void deletedLogsFreeTheirSpace() {
    runPasses(160);
    restartStore();
    long initialBytes = getArchiveBytes();
    long firstKeptId = List.copyOf(expectedLogs.keySet()).get(150);

    fixture.store.discardOperationsBefore(firstKeptId);
    assertThat(fixture.store.findRewriteLog(expectedLogs.firstKey())).isEmpty();
    assertThat(findLogIds("1", 0)).hasSize(10);
    fixture.scheduler.runTasks();
    restartStore();

    assertThat(getArchiveBytes()).isLessThan(initialBytes / 5);
    assertThat(fixture.readLog(firstKeptId)).isEqualTo(expectedLogs.get(firstKeptId));
  }

  @Test
  void largeLogKeepsItsOwnChecksummedFiles() {
    fixture.loadRows(
        IntStream.range(1, 1_000)
            .mapToObj(id -> createRow(Integer.toString(id), "", id + "x".repeat(2_000)))
            .toList());
    long passId = fixture.addMarker();
    fixture.stagePatch(passId, CITY, "short");
    IntStream.range(2, 1_000)
        .forEach(
            id -> fixture.store.deleteRow(createKey(Integer.toString(id)), ++fixture.position, 1));
    fixture.commitOperation(passId);
    finalizeLog(passId);
    String patchName = listFiles(FileKind.PATCH).getFirst();
    runPasses(40);
    restartStore();

    assertThat(listFiles(FileKind.PATCH)).contains(patchName);
    assertThat(listFiles(FileKind.SUPERSEDED)).hasSize(1);
    assertThat(fixture.readLog(passId)).isEqualTo(expectedLogs.get(passId));

    String flagsName = listFiles(FileKind.SUPERSEDED).getFirst();
    byte[] content = fixture.disk.contents.get(flagsName);
    for (int offset = 0; offset < content.length; offset++) {
      assertThat(fixture.readLog(passId)).isEqualTo(expectedLogs.get(passId));
      content[offset] ^= 1;
      // A mapped file's header and footer are not read again, so damage there changes no result.
      try {
        assertThat(fixture.readLog(passId)).isEqualTo(expectedLogs.get(passId));
      } catch (CorruptFileException corruption) {
        assertThat(corruption).hasMessageContaining(flagsName);
      }
      fixture.unmapUnusedFiles();
      assertThatThrownBy(() -> fixture.readLog(passId))
          .isInstanceOf(CorruptFileException.class)
          .hasMessageContaining(flagsName);
      content[offset] ^= 1;
    }
  }

  @Test
  void corruptPatchIsReportedInsteadOfArchived() {
    runPasses(14);
    restartStore();
    String name =
        fixture.store.findRewriteLog(expectedLogs.firstKey()).orElseThrow().getPatch().fileName();
    fixture.disk.contents.get(name)[FIRST_SECTION_OFFSET] ^= 1;

    runPasses(2);

    assertThat(fixture.corruptFiles).containsExactly(name);
    assertThat(listFiles(FileKind.ARCHIVE)).isEmpty();
  }

  @Test
  void corruptArchiveIsNamed() {
    runPasses(16);
    String name = listFiles(FileKind.ARCHIVE).getFirst();
    fixture.disk.contents.get(name)[FIRST_SECTION_OFFSET] ^= 1;

    assertThatThrownBy(() -> fixture.readLog(expectedLogs.firstKey()))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining(name);
  }

  /** Each pass also rewrites a row of its own, whose deletion supersedes that rewrite. */
  private void runPasses(int passCount) {
    for (int pass = 0; pass < passCount; pass++) {
      fixture.putCell("temporary " + pass, CITY, "old");
      long passId = fixture.addMarker();
      fixture.stagePatch(passId, CITY, "city " + pass);
      fixture.store.deleteRow(createKey("temporary " + pass), ++fixture.position, 1);
      fixture.commitOperation(passId);
      finalizeLog(passId);
    }
  }

  private void finalizeLog(long passId) {
    expectedLogs.put(passId, fixture.readLog(passId));
    fixture.store.finalizeLog(passId);
    fixture.store.releaseVersionsBefore(fixture.store.getVersion());
    fixture.scheduler.runTasks();
  }

  private ByteString restartStore() {
    ByteString manifest = fixture.takeCheckpoint();
    fixture.restoreStore(manifest);
    return manifest;
  }

  private List<Long> findLogIds(String key, long firstOperationId) {
    return Streams.stream(fixture.store.findLogsOfRow(createKey(key), firstOperationId))
        .filter(log -> !log.findEntries(createKey(key)).isEmpty())
        .map(RewriteLog::getOperationId)
        .toList();
  }

  private List<String> listFiles(FileKind kind) {
    return fixture.disk.contents.keySet().stream().filter(kind::matchesName).toList();
  }

  private long getArchiveBytes() {
    return listFiles(FileKind.ARCHIVE).stream()
        .mapToLong(name -> fixture.disk.contents.get(name).length)
        .sum();
  }
}
