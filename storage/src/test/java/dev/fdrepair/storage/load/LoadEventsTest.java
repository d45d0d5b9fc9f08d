package dev.fdrepair.storage.load;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadFiles;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.UnmergedLookup;
import dev.fdrepair.storage.proto.SegmentListMetadata;
import dev.fdrepair.storage.undo.LoadStatus;
import dev.fdrepair.storage.undo.LoadUndoWriter;
import dev.fdrepair.storage.undo.SupportQueries;
import dev.fdrepair.storage.undo.UndoneLoad;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Several events of one key in one load. A line is "FILE OPERATION id,lsn,name,iban", in which "?"
 * is an unchanged cell and the operation "d" a deletion.
 */
class LoadEventsTest {
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "lsn", "name", "iban"), List.of("id"), List.of());
  private static final Joiner JOINER = Joiner.on(',').useForNull("null");
  private static final int LINE_BITS = 32;
  private static final int MAX_ROW_BYTES = 1_000;

  private final StoreFixture fixture = new StoreFixture(SCHEMA, 1 << 20);
  private DuplicatePolicy policy = DuplicatePolicy.LAST;
  private OptionalInt ifNewerColumn = OptionalInt.of(1);
  private boolean isUpdateOnly;
  private LoadEffect effect;

  @Test
  void writeBeforeTheCommitHidesOnlyTheOlderEvents() {
    loadLines("0 u a,3,stored,DE1");
    StagedLoad load = stageLines(Stream.of("0 u a,5,older,?", "0 u a,7,?,DE7"));
    fixture.putCell("a", 1, "6");
    fixture.putCell("a", 2, "client");

    fixture.commitLoad(load);

    assertRows("a,7,client,DE7");
  }

  /** Until the upgrade is finalized, a key's events are combined when they are staged. */
  @Test
  void writeBeforeTheCommitHidesTheOlderEventsAlsoAtVersion8() throws ReflectiveOperationException {
    Field field = Release.class.getDeclaredField("ACTIVE_VERSION");
    field.setAccessible(true);
    @SuppressWarnings("unchecked")
    var activeVersion = (AtomicReference<ClusterVersion>) field.get(null);
    ClusterVersion previousVersion = activeVersion.getAndSet(ClusterVersion.V8);
    try {
      expectFailure("a,7,older,DE7", this::writeBeforeTheCommitHidesOnlyTheOlderEvents);
    } finally {
      activeVersion.set(previousVersion);
    }
  }

  @Test
  void tombstoneHidesAnOlderEventBesideANewerOne() {
    loadLines("0 u a,5,Ann,DE1");
    loadLines("0 d a,10,?,?");

    loadLines("0 u a,5,Ann,DE1", "0 u a,12,Cora,?");

    assertRows("a,12,Cora,null");
  }

  @Test
  void insertFollowsADeletionThatIsAsNewAsTheStoredRow() {
    loadLines("0 u a,5,Ann,DE1");

    loadLines("0 d a,5,?,?", "0 u a,5,Cora,?");

    assertRows("a,5,Cora,null");
    assertThat(effect.updatedCount()).isOne();
    assertThat(effect.cellCounts()).contains(new LoadEffect.CellCount(0, 3, 1, 1));
  }

  @Test
  void firstDiscardsTheLaterRowsButCombinesDisjointFiles() {
    loadLines("0 u a,1,Ann,DE1", "0 u b,1,Bob,DE2", "0 u c,1,Cora,DE3");
    policy = DuplicatePolicy.FIRST;
    ifNewerColumn = OptionalInt.empty();

    loadLines(
        "0 u a,?,Anna,?",
        "0 d a,?,?,?",
        "0 u b,?,Bobby,?",
        "0 u b,?,Rob,DE4",
        "0 u c,?,Corinna,?",
        "1 u c,?,?,DE5",
        "1 u a,?,?,DE6");

    assertRows("a,1,Anna,DE1", "b,1,Bobby,DE2", "c,1,Corinna,DE5");
  }

  @Test
  void updateOnlyInsertsNoDeletedKey() {
    loadLines("0 u a,1,Ann,DE1");
    isUpdateOnly = true;

    loadLines("0 d a,2,?,?", "0 u a,3,Cora,DE3");

    assertRows();
    assertThat(effect.deletedCount()).isOne();
  }

  @Test
  void tombstoneHasTheCellsOfTheLoadsOwnUpdate() {
    loadLines("0 u a,1,Ann,DE1");
    ifNewerColumn = OptionalInt.empty();
    loadLines("0 u a,5,Anna,DE1", "0 d a,?,?,?");
    ifNewerColumn = OptionalInt.of(1);

    loadLines("0 u a,5,Anna,DE1");

    assertRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfAFeedOutlastsAClientsInsertAndDelete(boolean compacts) {
    loadLines("0 d a,10,?,?");
    for (int round = 0; round < 2; round++) {
      fixture.putCell("a", 2, "client");
      fixture.store.deleteRow(StoreFixture.createKey("a"), ++fixture.position, fixture.position);
      if (compacts) {
        compactTable();
      }
    }

    loadLines("0 u a,9,Ann,DE1");

    assertRows();
    assertThat(effect.skippedCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"600,true", "2000,true", "600,false"})
  void eventsCannotGrowARowBeyondTheLimit(int cellLength, boolean loadsBothCells) {
    String cell = "x".repeat(cellLength);
    loadLines("0 u a,1,?," + (loadsBothCells ? "?" : cell));

    assertThatThrownBy(
            () -> loadLines("0 u a,2," + cell + ",?", "0 u a,3,?," + (loadsBothCells ? cell : "?")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContainingAll("[a]", MAX_ROW_BYTES + " bytes");
  }

  @Test
  void manyEventsOfOneKeyLeaveAShortChain() {
    int eventCount = 10_000;
    loadLines("0 u a,0,Ann,DE1");

    fixture.commitLoad(
        stageLines(
            IntStream.range(0, eventCount)
                .map(index -> 1 + index * 7919 % eventCount)
                .mapToObj(lsn -> "0 u a,%d,%s,?".formatted(lsn, lsn <= 4321 ? "n" + lsn : "?"))));

    var load = (Load) fixture.store.copyLiveLayers().overlays().getLast();
    assertThat(load.rows().segments().getLast().getRowCount()).isEqualTo(2);
    assertRows("a,10000,n4321,DE1");
  }

  /** The rows of the later files arrive first, and the last file's complements only the first. */
  @Test
  void firstRowsOfThousandsApplyInAnyOrderOfArrival() {
    policy = DuplicatePolicy.FIRST;
    ifNewerColumn = OptionalInt.empty();
    fixture.commitLoad(
        stageLines(
            Stream.of(
                    Stream.of("2 u a,?,?,DE2", "1 u a,?,Bob,DE1"),
                    Stream.generate(() -> "1 u a,?,Cora,DE3").limit(10_000),
                    Stream.of("0 u a,?,Ann,?"))
                .flatMap(lines -> lines)));
    long loadId = fixture.position - 1;
    assertRows("a,null,Ann,DE2");

    var _ = undoLoad(loadId, OptionalInt.of(0), Set.of());

    assertRows("a,null,Bob,DE1");
  }

  @Test
  void splitAndLookupSeeTheEarlierEvents() {
    loadLines("0 u other,1,?,?");
    fixture.commitLoad(
        stageLines(
            IntStream.range(0, 20)
                .boxed()
                .flatMap(id ->
                    Stream.of(
                        "0 u k%d,1,n%d,?".formatted(id, id), "1 u k%d,2,?,DE".formatted(id)))));
    var columns = new BitSet();
    columns.set(0, 4);

    assertThat(
            fixture.scanRows(
                UnmergedLookup.findRows(
                        fixture.files,
                        fixture.store.copyLiveLayers(),
                        2,
                        Set.of(Value.of("n7")),
                        columns)
                    .orElseThrow()))
        .containsExactly(List.of("k7", "2", "n7", "DE"));
    fixture.retainKeys(key -> key.endsWith("7"));
    assertRows("k17,2,n17,DE", "k7,2,n7,DE");
  }

  @Test
  void undoOfOneFileSkipsAKeyWhoseEventsWereTooManyToRecord() {
    loadLines("0 u a,0,Ann,DE1", "0 u b,0,Bob,DE2");
    fixture.commitLoad(
        stageLines(
            Stream.concat(
                IntStream.range(0, 1_100)
                    .mapToObj(file -> "%d u a,%d,n%d,DE1".formatted(file, file + 1, file)),
                Stream.of("1099 u b,1,Bobby,DE2"))));
    long loadId = fixture.position - 1;

    assertThat(undoLoad(loadId, OptionalInt.of(1099), Set.of()).skippedRowCount()).isOne();
    assertRows("a,1100,n1099,DE1", "b,0,Bob,DE2");
    var _ = undoLoad(loadId, OptionalInt.empty(), Set.of(1099));
    assertRows("a,0,Ann,DE1", "b,0,Bob,DE2");
  }

  /** The restored tombstone expires first, and must hide the load's in an older file until then. */
  @Test
  void undoneTombstoneStaysHiddenUntilItHasExpired() {
    long dayMillis = Duration.ofDays(1).toMillis();
    loadLines("0 d a,5,?,?");
    fixture.position += 25 * dayMillis;
    fixture.commitLoad(
        stageLines(
            Stream.concat(
                Stream.of("0 d a,10,?,?"),
                IntStream.range(0, 20).mapToObj(id -> "0 d k" + id + ",10,?,?"))));
    long loadId = fixture.position - 1;
    compactTable();
    var _ = undoLoad(loadId, OptionalInt.empty(), Set.of());
    compactTable();
    loadLines("0 u a,5,Ann,DE1", "0 u k1,5,Bob,DE2");
    assertRows("k1,5,Bob,DE2");
    fixture.position += 10 * dayMillis;
    loadLines("0 d other,1,?,?");
    compactTable();

    loadLines("0 u a,5,Ann,DE1");

    assertRows("a,5,Ann,DE1", "k1,5,Bob,DE2");
  }

  @Test
  void undoRemovesTheUnrecordedTombstonesOfAnEarlierRelease() {
    loadLines("0 u a,1,Ann,DE1", "0 d c,9,?,?");
    SegmentListMetadata list =
        SegmentList.parseList(
            SegmentList.openListFile(
                fixture.files, stageLines(Stream.of("0 d a,5,?,?", "0 d b,5,?,?")).fileName()));
    try (FramedFile.Writer file =
        fixture
            .files
            .createFile(FileKind.SEGMENT_LIST)
            .setFormatVersion(ClusterVersion.V8.getNumber())) {
      fixture.commitLoad(new StagedLoad(file.finishDurably(list), List.of(), 2));
    }
    var _ = undoLoad(fixture.position - 1, OptionalInt.empty(), Set.of());

    loadLines("0 u b,5,Bob,DE2", "0 u c,5,Cora,DE3");

    assertRows("a,1,Ann,DE1", "b,5,Bob,DE2");
  }

  private LoadUndoWriter.Result undoLoad(long loadId, OptionalInt file, Set<Integer> undoneFiles) {
    long undoId = fixture.addMarker();
    var request =
        new UndoneLoad.Request(
            undoId,
            new LoadStatus(loadId, List.of(), false, undoneFiles),
            file,
            List.of(),
            true,
            List.of());
    LoadUndoWriter.Result result =
        LoadUndoWriter.writePatch(new UndoneLoad(fixture.store, request), new EmptyQueries());
    fixture.store.stagePatch(undoId, result.patch().fileName());
    fixture.commitOperation(undoId);
    return result;
  }

  private static final class EmptyQueries implements SupportQueries {
    @Override
    public long[] countSupport(long[] hashes) {
      return new long[hashes.length];
    }

    @Override
    public long[] countIndependentRows(long[] hashes) {
      return new long[hashes.length];
    }

    @Override
    public int getMaxDoubtfulHashCount() {
      return 0;
    }
  }

  private void loadLines(String... lines) {
    fixture.commitLoad(stageLines(Stream.of(lines)));
  }

  private StagedLoad stageLines(Stream<String> lines) {
    var options =
        new LoadOptions(
            fixture.allColumns,
            policy,
            ifNewerColumn,
            isUpdateOnly,
            tag -> (int) (tag >>> LINE_BITS),
            MAX_ROW_BYTES,
            LoadFiles.UNAMBIGUOUS);
    try (var writer = new LoadWriter(fixture.files, options, _ -> {})) {
      long lineNumber = 0;
      for (String line : lines.toList()) {
        List<String> fields = Splitter.on(' ').splitToList(line);
        List<String> cells = Splitter.on(',').splitToList(fields.get(2));
        int[] offsets = new int[cells.size()];
        int[] lengths = new int[cells.size()];
        for (int index = 0, offset = 0;
            index < offsets.length;
            offset += cells.get(index++).length() + 1) {
          offsets[index] = offset;
          lengths[index] =
              cells.get(index).equals("?") ? LoadWriter.KEPT_LENGTH : cells.get(index).length();
        }
        byte[] buffer = Value.of(fields.get(2)).getBytes();
        long tag = (Long.parseLong(fields.get(0)) << LINE_BITS) + lineNumber++;
        if (fields.get(1).equals("d")) {
          writer.addDeletion(buffer, offsets, lengths, tag);
        } else {
          writer.addRow(buffer, offsets, lengths, tag);
        }
      }
      effect = writer.computeEffect(new StagingBase(fixture.store), 0, /* comparesCells= */ true);
      return writer.finish();
    }
  }

  private void compactTable() {
    fixture.store.requestCompaction();
    fixture.scheduler.runTasks();
  }

  /** Checks point reads, a merge and a compaction. */
  private void assertRows(String... expectedRows) {
    for (String row : expectedRows) {
      List<Value> key = StoreFixture.createKey(row.substring(0, row.indexOf(',')));
      assertThat(JOINER.join(fixture.store.getRow(key, fixture.allColumns))).isEqualTo(row);
    }
    assertThat(fixture.scanLiveRows()).map(JOINER::join).containsExactlyInAnyOrder(expectedRows);
    compactTable();
    assertThat(fixture.scanLiveRows()).map(JOINER::join).containsExactlyInAnyOrder(expectedRows);
  }
}
