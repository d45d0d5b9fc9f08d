package dev.fdrepair.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadFiles;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.load.LoadEffect;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.load.StagingBase;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One sweep over many overlays has the result of merging each by itself. */
class LayerSweepTest {
  private static final int KEY_COUNT = 120;
  private static final int SEQUENCE_COLUMN = 1;

  /** Merges then omit the record of changes, and loads still fit. */
  private static final long NEARLY_FULL_BYTES = 100 << 20;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void sweepEqualsOneMergePerOverlay(int seed) {
    assertThat(runSteps(seed, /* mergesEachStep= */ false))
        .containsExactlyElementsOf(runSteps(seed, /* mergesEachStep= */ true));
  }

  @Test
  void oneCompactionMergesTheLoadsThatWereExpected() {
    var fixture = new StoreFixture();
    fixture.loadRows(createRows(0, 400, "first"));
    List<Runnable> deferrals = Stream.generate(fixture.store::expectLoad).limit(4).toList();
    List<String> filesBefore = List.of();

    for (int load = 0; load < deferrals.size(); load++) {
      assertThat(filesBefore).noneMatch(FileKind.DELTA::matchesName);
      assertThat(fixture.store.isCompactingLoad()).isFalse();
      fixture.loadRows(createRows(20 * load, 20, "second"));
      deferrals.get(load).run();
      fixture.scheduler.runTasks();
      filesBefore = fixture.store.getLiveFiles();
    }

    assertThat(filesBefore).filteredOn(FileKind.DELTA::matchesName).hasSize(1);
    assertThat(fixture.scanLiveRows()).filteredOn(row -> row.contains("second")).hasSize(80);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallLoadWaitsForATimerOrForALargerBacklog(boolean isFollowed) {
    var fixture = new StoreFixture();
    fixture.loadRows(createRows(0, 1_000, "first"));
    Runnable deferral = fixture.store.expectLoad();
    fixture.loadRows(createRows(0, 15, "second"));
    deferral.run();
    fixture.scheduler.runTasks();
    assertThat(fixture.store.getLiveFiles()).noneMatch(FileKind.DELTA::matchesName);

    if (isFollowed) {
      deferral = fixture.store.expectLoad();
      fixture.loadRows(createRows(15, 15, "second"));
      deferral.run();
      assertThat(fixture.store.isCompactingLoad()).isTrue();
      fixture.scheduler.runTasks();
    } else {
      fixture.scheduler.expireTimers();
    }

    assertThat(fixture.store.copyLiveLayers().overlays()).isEmpty();
  }

  /** The segments are large enough for the comparison in row order, which the long cells end. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void sweepOfLargeDictionariesRecordsExactlyTheDifferingCells(int cityLength) {
    var fixture = new StoreFixture(StoreFixture.SCHEMA, StorageLimits.DEFAULT);
    int rowCount = 6_000;
    IntFunction<List<String>> storedRow =
        id ->
            StoreFixture.createRow(
                "" + id, id % 7 == 0 ? null : "z" + id, id + "c".repeat(cityLength));
    IntFunction<List<String>> loadedRow =
        id -> {
          List<String> row = new ArrayList<>(storedRow.apply(id));
          row.set(1, id % 3 == 0 ? row.get(1) : id % 2 == 0 ? null : "");
          row.set(2, id % 5 == 0 ? "other" : row.get(2));
          return row;
        };
    fixture.loadRows(IntStream.range(0, rowCount).mapToObj(storedRow).toList());
    List<Long> loadIds = new ArrayList<>();
    for (int load = 0; load < 3; load++) {
      fixture.loadRows(
          IntStream.iterate(load, id -> id < rowCount, id -> id + 3).mapToObj(loadedRow).toList());
      loadIds.add(fixture.position - 1);
    }

    Map<Integer, List<String>> undoneRows = new HashMap<>();
    for (List<String> row : fixture.scanLiveRows()) {
      assertThat(row).isEqualTo(loadedRow.apply(Integer.parseInt(row.getFirst())));
      undoneRows.put(Integer.parseInt(row.getFirst()), new ArrayList<>(row));
    }
    for (long loadId : loadIds) {
      fixture
          .store
          .openChangeLog()
          .forEachRecordedLoadChange(
              loadId,
              change -> {
                for (RowChange.ChangedCell cell : change.cells()) {
                  assertThat(cell.oldValue()).isNotEqualTo(cell.newValue());
                  undoneRows
                      .get(Integer.parseInt(change.key().getFirst().toString()))
                      .set(cell.column(), Objects.toString(cell.oldValue(), null));
                }
              });
    }

    assertThat(undoneRows)
        .hasSize(rowCount)
        .allSatisfy((id, row) -> assertThat(row).isEqualTo(storedRow.apply(id)));
  }

  /** Returns each load's counts and recorded changes, and then each key's final state. */
  private static List<Object> runSteps(int seed, boolean mergesEachStep) {
    var random = new SplittableRandom(seed);
    var fixture = new StoreFixture(StoreFixture.SCHEMA, seed % 4 == 0 ? 1 << 11 : 1 << 20);
    fixture.scheduler.runsHelpersAtOnce = seed % 2 == 1 && !mergesEachStep;
    fixture.loadRows(createRows(0, KEY_COUNT / 2, "first"));
    if (seed == 5 && mergesEachStep) {
      fixture.disk.usableBytes = NEARLY_FULL_BYTES;
    }
    List<Object> results = new ArrayList<>();
    List<Long> loadIds = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      String key = Integer.toString(random.nextInt(KEY_COUNT));
      switch (random.nextInt(4)) {
        case 0 -> {
          results.add(loadRandomRows(fixture, random));
          loadIds.add(fixture.position - 1);
        }
        case 1 ->
            fixture.store.deleteRow(
                StoreFixture.createKey(key), ++fixture.position, fixture.position);
        default -> fixture.putCell(key, 1 + random.nextInt(2), Integer.toString(random.nextInt(9)));
      }
      if (mergesEachStep) {
        var _ = fixture.store.openLive().getBatches();
      }
    }
    for (long loadId : loadIds) {
      Set<RowChange> changes = new HashSet<>();
      fixture.store.openChangeLog().forEachRecordedLoadChange(loadId, changes::add);
      results.add(changes);
    }
    SegmentList rows = fixture.store.copyLiveLayers().mergeLayers(fixture.files);
    var merged = new TableSnapshot(fixture.files, LayerStack.of(rows, List.of(), List.of()));
    for (int id = 0; id < KEY_COUNT; id++) {
      List<Value> key = StoreFixture.createKey(Integer.toString(id));
      MergedRow row = merged.findRowWithHistory(key);
      assertThat(row == null ? null : row.getAllValues())
          .isEqualTo(fixture.store.getRow(key, fixture.allColumns));
      results.add(
          row == null
              ? Optional.ofNullable(merged.getTombstones().findTombstone(PrimaryKey.of(key)))
              : List.of(row.getAllValues(), row.getCellHistory(1), row.getCellHistory(2)));
    }
    return results;
  }

  private static LoadEffect loadRandomRows(StoreFixture fixture, SplittableRandom random) {
    var options =
        new LoadOptions(
            random.nextBoolean() ? fixture.allColumns : List.of(0, SEQUENCE_COLUMN),
            DuplicatePolicy.ERROR,
            random.nextBoolean() ? OptionalInt.of(SEQUENCE_COLUMN) : OptionalInt.empty(),
            /* isUpdateOnly= */ random.nextInt(5) == 0,
            _ -> 0,
            Integer.MAX_VALUE,
            LoadFiles.UNAMBIGUOUS);
    try (var writer = new LoadWriter(fixture.files, options, _ -> {})) {
      for (int id = 0; id < KEY_COUNT; id++) {
        if (random.nextInt(4) != 0) {
          continue;
        }
        String key = Integer.toString(id);
        byte[] cells = Value.of(key + random.nextInt(9) + random.nextInt(3)).getBytes();
        int[] offsets = {0, key.length(), key.length() + 1};
        int[] lengths = {key.length(), 1, random.nextInt(5) == 0 ? LoadWriter.KEPT_LENGTH : 1};
        if (random.nextInt(6) == 0) {
          writer.addDeletion(cells, offsets, lengths, id);
        } else {
          writer.addRow(cells, offsets, lengths, id);
        }
      }
      LoadEffect effect =
          writer.computeEffect(new StagingBase(fixture.store), 0, /* comparesCells= */ true);
      fixture.commitLoad(writer.finish());
      return effect;
    }
  }

  private static List<List<String>> createRows(int firstId, int rowCount, String city) {
    return IntStream.range(firstId, firstId + rowCount)
        .mapToObj(id -> List.of(Integer.toString(id), "1", city))
        .toList();
  }
}
