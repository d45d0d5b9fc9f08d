package dev.fdrepair.storage.change;

import static dev.fdrepair.storage.StoreFixture.createKey;
import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.change.RowChange.ChangedCell;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RowChangeLogTest {
  private static final int KEY_COUNT = 40;

  private final StoreFixture fixture = new StoreFixture(StoreFixture.SCHEMA, 1 << 10);
  private final NavigableMap<Long, Set<String>> changedKeysByPosition = new TreeMap<>();
  private final Map<Long, List<RowChange>> changesByLoad = new TreeMap<>();

  static IntStream getSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void listsExactlyTheChangesAcrossCompactionsRestartsAndASplit(int seed) {
    var random = new SplittableRandom(seed);
    loadAndRecordRows(createRows(5, "zip"));
    for (int step = 0; step < 150; step++) {
      String key = Integer.toString(random.nextInt(KEY_COUNT));
      switch (random.nextInt(14)) {
        case 0 -> fixture.scheduler.runTasks();
        case 1 -> fixture.restoreStore(fixture.takeCheckpoint());
        case 2, 3 -> loadAndRecordRows(drawRows(random));
        case 4 -> {
          fixture.runPass(2, "city" + step);
          changedKeysByPosition.put(fixture.position, readRows().keySet());
        }
        case 5, 6 -> {
          if (readRows().containsKey(key)) {
            fixture.store.deleteRow(createKey(key), ++fixture.position, fixture.position);
            changedKeysByPosition.put(fixture.position, Set.of(key));
          }
        }
        case 7 -> checkLog(random.nextLong(fixture.position + 1));
        default -> {
          fixture.putCell(key, 1, "zip" + step);
          changedKeysByPosition.put(fixture.position, Set.of(key));
        }
      }
    }
    checkLog(0);

    Predicate<String> isKept = key -> Integer.parseInt(key) % 3 == seed % 3;
    fixture.retainKeys(isKept);
    changedKeysByPosition.replaceAll((_, keys) -> Sets.filter(keys, isKept::test));
    changesByLoad
        .values()
        .forEach(changes ->
            changes.removeIf(change -> !isKept.test(change.key().getFirst().toString())));
    checkLog(0);
    checkLog(fixture.position / 2);
  }

  @Test
  void largeInitialLoadListsTheRowsThatRemain() {
    long loadId = loadRows(createRows(30, "zip"));
    long loadPosition = fixture.position;
    fixture.store.deleteRow(createKey("0"), ++fixture.position, fixture.position);
    loadRows(createRows(35, "other"));
    fixture.scheduler.runTasks();

    List<RowChange> changes = new ArrayList<>();
    fixture
        .store
        .openChangeLog()
        .forEachStoredChange(
            loadId, stored -> changes.add(ChangeCodec.decodeChange(loadPosition, stored)));
    assertThat(changes)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(1, 30)
                .mapToObj(id ->
                    new RowChange(
                        createKey(Integer.toString(id)),
                        RowChange.Type.INSERT,
                        loadPosition,
                        List.of(),
                        RowChange.UNKNOWN_FILE))
                .toList());

    assertThat(readChangedKeys(0)).hasSize(35);
  }

  @Test
  void changesExpireOnlyAfterTheRetentionTime() {
    List<Long> loadIds = new ArrayList<>();
    for (int day = 0; day <= 10; day++) {
      // The fixture uses the position as the time.
      fixture.position += Duration.ofDays(1).toMillis();
      loadIds.add(loadRows(createRows(20, "zip" + day)));
      fixture.store.requestCompaction();
      fixture.scheduler.runTasks();
    }
    fixture.restoreStore(fixture.takeCheckpoint());

    assertThat(readLoadChanges(loadIds.get(3))).hasSize(20);
    assertThat(readChangedKeys(loadIds.get(3))).hasSize(20);
    assertThatThrownBy(() -> readLoadChanges(loadIds.get(1))).hasMessageContaining("expired");
    assertThatThrownBy(() -> readChangedKeys(loadIds.get(1))).hasMessageContaining("expired");
  }

  @Test
  void compactionsMergeTheFilesOfTheRecordOnlyInGroups() {
    List<Integer> fileCounts = new ArrayList<>();
    for (int load = 0; load < 40; load++) {
      long loadId = loadRows(createRows(20, "zip" + load));
      fixture.store.requestCompaction();
      fixture.scheduler.runTasks();
      List<StoredRowChange> changes = new ArrayList<>();
      fixture.store.openChangeLog().forEachStoredChange(loadId, changes::add);
      assertThat(changes).hasSize(20);
      fileCounts.add(
          (int)
              fixture.store.getLiveFiles().stream()
                  .filter(name -> name.endsWith(".changes"))
                  .count());
    }

    assertThat(Collections.max(fileCounts)).isBetween(6, 12);
  }

  private void checkLog(long position) {
    Set<String> expectedKeys = new HashSet<>();
    changedKeysByPosition.tailMap(position, false).values().forEach(expectedKeys::addAll);
    assertThat(readChangedKeys(position)).isEqualTo(expectedKeys);
    changesByLoad.forEach((loadId, expected) ->
        assertThat(readLoadChanges(loadId)).containsExactlyInAnyOrderElementsOf(expected));
  }

  private void loadAndRecordRows(List<List<String>> rows) {
    Map<String, List<String>> before = readRows();
    long loadId = loadRows(rows);
    List<RowChange> changes = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    for (List<String> row : rows) {
      List<String> oldRow = before.get(row.getFirst());
      if (!row.equals(oldRow)) {
        keys.add(row.getFirst());
        changes.add(
            new RowChange(
                createKey(row.getFirst()),
                oldRow == null ? RowChange.Type.INSERT : RowChange.Type.UPDATE,
                fixture.position,
                oldRow == null ? List.of() : listChangedCells(oldRow, row),
                0));
      }
    }
    changesByLoad.put(loadId, changes);
    changedKeysByPosition.put(fixture.position, keys);
  }

  private static List<ChangedCell> listChangedCells(List<String> oldRow, List<String> newRow) {
    return IntStream.range(0, oldRow.size())
        .filter(column -> !Objects.equals(oldRow.get(column), newRow.get(column)))
        .mapToObj(column ->
            new ChangedCell(
                column,
                Value.ofNullable(oldRow.get(column)),
                Value.ofNullable(newRow.get(column)),
                0))
        .toList();
  }

  private long loadRows(List<List<String>> rows) {
    fixture.loadRows(rows);
    return fixture.position - 1;
  }

  private static List<List<String>> createRows(int count, String zip) {
    return IntStream.range(0, count)
        .mapToObj(id -> createRow(Integer.toString(id), zip, "city"))
        .toList();
  }

  private static List<List<String>> drawRows(SplittableRandom random) {
    return IntStream.range(0, KEY_COUNT)
        .filter(_ -> random.nextBoolean())
        .mapToObj(id ->
            createRow(
                Integer.toString(id),
                random.nextBoolean() ? null : "zip",
                random.nextBoolean() ? "" : "city"))
        .toList();
  }

  private Map<String, List<String>> readRows() {
    return Maps.uniqueIndex(fixture.scanLiveRows(), List::getFirst);
  }

  private Set<String> readChangedKeys(long position) {
    Set<String> keys = new HashSet<>();
    fixture
        .store
        .openChangeLog()
        .forEachChangedKey(position, key -> keys.add(key.getFirst().toString()));
    return keys;
  }

  private List<RowChange> readLoadChanges(long loadId) {
    List<RowChange> changes = new ArrayList<>();
    fixture.store.openChangeLog().forEachRecordedLoadChange(loadId, changes::add);
    return changes;
  }
}
