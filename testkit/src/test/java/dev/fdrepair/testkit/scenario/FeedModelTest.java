package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.ChangeScan;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random loads, writes, passes, undos and purges on a simulated cluster with a model, and
 * with a copy that follows the changes.
 *
 * <p>The keys that start with a digit follow {@link KeyModel}, and no rule concerns them. The
 * others follow {@link GroupModel}.
 */
class FeedModelTest {
  private static final int KEY_COUNT = 10;
  private static final int MAX_FILE_COUNT = 3;
  private static final int STEP_COUNT = 70;
  private static final int MAX_GROUP_COUNT = 3;
  private static final List<String> FEED_COLUMNS =
      List.of("id", "op", "zip", "city", "state", "lsn", "note", "amount");
  private static final String UNCHANGED = "?";

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);
  private final Map<String, KeyModel> keys = new TreeMap<>();
  private final NavigableMap<Integer, Set<Integer>> remainingFilesByLoad = new TreeMap<>();
  private final List<GroupModel> groups = new ArrayList<>();
  private final Map<String, Map<String, String>> copy = new TreeMap<>();
  private SplittableRandom random;
  private Table table;
  private int step;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("feed.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tableAndCopyMatchTheModel(long seed) {
    random = new SplittableRandom(seed);
    fixture.admin.createTable(
        TABLE,
        Schema.of(
            List.of("id", "zip", "city", "state", "lsn", "note", "amount"),
            List.of("id"),
            List.of()));
    fixture.admin.setRules(TABLE, "zip -> city\ncity -> state\nprotect zip");
    table = fixture.client.openTable(TABLE);
    ChangeCursor cursor = table.fetchCursor();
    for (step = 0; step < STEP_COUNT; step++) {
      runStep();
      fixture.simulation.runFor(Duration.ofMillis(random.nextInt(20, 2000)));
      if (step % 25 == 10) {
        int nodeId = random.nextInt(3);
        fixture.cluster.getProcess(nodeId).kill();
        fixture.cluster.startNode(nodeId);
        fixture.cluster.awaitReady();
      }
      cursor = followChanges(cursor);
      Map<String, Map<String, String>> rows = new TreeMap<>();
      table.scan(Scan.ALL).toList().forEach(row -> rows.put(row.getText("id"), readCells(row)));
      assertThat(copy).as("the copy at step %d", step).isEqualTo(rows);
      keys.forEach((id, model) -> {
        assertThat(rows.remove(id))
            .as("key %s at step %d: %s", id, step, model)
            .isEqualTo(model.getCells());
        assertThat(table.get(Key.of(id)).map(FeedModelTest::readCells).orElse(null))
            .isEqualTo(model.getCells());
      });
      groups.forEach(group ->
          group
              .listRows()
              .forEach((id, cells) ->
                  assertThat(rows.remove(id)).as("%s at step %d", id, step).isEqualTo(cells)));
      assertThat(rows).as("the other rows at step %d", step).isEmpty();
      deleteTiedGroups();
    }
  }

  private void runStep() {
    String id = Integer.toString(random.nextInt(KEY_COUNT));
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4, 5 -> loadFeed();
      case 6, 7, 8 -> {
        String column = KeyModel.COLUMNS.get(random.nextInt(KeyModel.COLUMNS.size()));
        String value = drawValue(column);
        table.put(Key.of(id), Map.of(column, value));
        getModel(id).writeCell(column, value);
      }
      case 9 -> {
        table.delete(Key.of(id));
        getModel(id).deleteRow();
      }
      case 10, 11 -> repairTable();
      case 12 -> writeGroup();
      case 13 -> {
        if (getModel(id).getCells() != null && random.nextBoolean()) {
          fixture.admin.purgeRow(TABLE, Key.of(id).values());
          keys.put(id, new KeyModel());
        }
      }
      default -> undoLoad();
    }
  }

  private void loadFeed() {
    var options =
        new KeyModel.Options(random.nextInt(3) > 0, random.nextInt(6) == 0, random.nextInt(3) == 0);
    int fileCount = random.nextInt(1, MAX_FILE_COUNT + 1);
    List<List<List<String>>> rowsByFile = new ArrayList<>();
    ListMultimap<String, KeyModel.Event> eventsById =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (int file = 0; file < fileCount; file++) {
      rowsByFile.add(new ArrayList<>());
      for (int count = random.nextInt(1, 16); count > 0; count--) {
        String id = Integer.toString(random.nextInt(KEY_COUNT));
        var event = new KeyModel.Event(file, random.nextInt(5) == 0, drawCells(options));
        List<String> row =
            new ArrayList<>(
                List.of(id, event.isDeletion() ? "d" : "u", UNCHANGED, UNCHANGED, UNCHANGED));
        KeyModel.COLUMNS.forEach(column -> row.add(event.cells().getOrDefault(column, UNCHANGED)));
        rowsByFile.get(file).add(row);
        eventsById.put(id, event);
      }
    }
    Map<GroupModel, Integer> filesByGroup =
        options.isUpdateOnly() ? Map.of() : addGroupRows(rowsByFile);
    int load =
        fixture
            .client
            .getLoader()
            .loadRows(createRequest(options), new FileRowSource(FEED_COLUMNS, rowsByFile), _ -> {})
            .number();
    Multimaps.asMap(eventsById)
        .forEach((id, events) -> getModel(id).applyLoad(load, events, options));
    remainingFilesByLoad.put(load, new TreeSet<>(IntStream.range(0, fileCount).boxed().toList()));
    filesByGroup.forEach((group, file) -> group.addFile(new GroupModel.FeedFile(step, load, file)));
  }

  /** Adds rows of some groups to one of the files each, and returns those files. */
  private Map<GroupModel, Integer> addGroupRows(List<List<List<String>>> rowsByFile) {
    if (groups.size() < MAX_GROUP_COUNT) {
      var group = new GroupModel("zip" + step);
      group.listOriginalIds().forEach(id -> table.put(Key.of(id), group.createCells(false, false)));
      groups.add(group);
    }
    Map<GroupModel, Integer> filesByGroup = new LinkedHashMap<>();
    for (GroupModel group : groups) {
      if (random.nextBoolean()) {
        int file = random.nextInt(rowsByFile.size());
        filesByGroup.put(group, file);
        Map<String, String> cells = group.createCells(true, true);
        for (String id : group.listFeedIds(step)) {
          rowsByFile
              .get(file)
              .add(
                  List.of(
                      id,
                      "u",
                      cells.get("zip"),
                      cells.get("city"),
                      cells.get("state"),
                      "1",
                      UNCHANGED,
                      UNCHANGED));
        }
      }
    }
    return filesByGroup;
  }

  private static LoadRequest createRequest(KeyModel.Options options) {
    LoadRequest request =
        LoadRequest.of(TABLE, List.of(), List.of())
            .withDeleteCondition("op", "d")
            .withUnchangedValue(UNCHANGED)
            .withNearDuplicatesAllowed();
    request = options.isIfNewer() ? request.withIfNewerColumn(KeyModel.SEQUENCE_COLUMN) : request;
    request = options.isUpdateOnly() ? request.withUpdateOnly() : request;
    return request.withOnDuplicate(options.keepsFirst() ? OnDuplicate.FIRST : OnDuplicate.LAST);
  }

  private Map<String, String> drawCells(KeyModel.Options options) {
    Map<String, String> cells = new TreeMap<>();
    for (String column : KeyModel.COLUMNS) {
      if (random.nextInt(3) > 0
          || (options.isIfNewer() && column.equals(KeyModel.SEQUENCE_COLUMN))) {
        cells.put(column, drawValue(column));
      }
    }
    return cells;
  }

  /** Few values make for writes that change nothing, for ties, and for late events. */
  private String drawValue(String column) {
    return column.equals(KeyModel.SEQUENCE_COLUMN)
        ? Integer.toString(step / 3 + random.nextInt(5))
        : "value " + random.nextInt(3);
  }

  private void repairTable() {
    checkCommitted(
        fixture.passes.startRepair(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build()));
    groups.forEach(GroupModel::repairRows);
  }

  /** Deletes a feed's rows, or confirms the value that they have spread. */
  private void writeGroup() {
    if (groups.isEmpty()) {
      return;
    }
    GroupModel group = groups.get(random.nextInt(groups.size()));
    if (random.nextBoolean()) {
      group.deleteVotingRows().forEach(id -> table.delete(Key.of(id)));
    } else if (group.isSpread()) {
      table.put(
          Key.of(group.listOriginalIds().getFirst()),
          Map.of("city", group.createCells(true, true).get("city")));
      group.confirmFirstCity();
    }
  }

  /** Undoes the latest load that remains, or less often an earlier one. */
  private void undoLoad() {
    if (remainingFilesByLoad.isEmpty()) {
      return;
    }
    List<Integer> loads = List.copyOf(remainingFilesByLoad.keySet());
    int load = random.nextInt(3) > 0 ? loads.getLast() : loads.get(random.nextInt(loads.size()));
    Set<Integer> remainingFiles = remainingFilesByLoad.get(load);
    int file = Iterables.get(remainingFiles, random.nextInt(remainingFiles.size()));
    boolean isWhole = random.nextBoolean();
    Set<Integer> files = isWhole ? Set.copyOf(remainingFiles) : Set.of(file);
    checkCommitted(
        fixture.passes.startLoadUndo(
            TABLE, load, isWhole ? "" : FileRowSource.getFileName(file), false));
    remainingFiles.removeAll(files);
    Set<Integer> undoneFiles =
        Set.copyOf(
            Sets.difference(
                Set.copyOf(IntStream.range(0, MAX_FILE_COUNT).boxed().toList()), remainingFiles));
    keys.values().forEach(model -> model.undoFiles(load, undoneFiles));
    remainingFilesByLoad.values().removeIf(Set::isEmpty);
    groups.forEach(group -> group.undoFiles(load, files));
  }

  private void deleteTiedGroups() {
    groups.stream()
        .filter(GroupModel::hasTie)
        .flatMap(group -> group.listRows().keySet().stream())
        .forEach(id -> table.delete(Key.of(id)));
    groups.removeIf(GroupModel::hasTie);
  }

  private KeyModel getModel(String id) {
    return keys.computeIfAbsent(id, _ -> new KeyModel());
  }

  private void checkCommitted(int passNumber) {
    Pass pass = fixture.awaitPass(passNumber);
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
  }

  private ChangeCursor followChanges(ChangeCursor since) {
    ChangeCursor next = table.fetchCursor();
    try (TableView view = table.pinVersion();
        ChangeScan changes = view.scanChanges(ChangeCursor.parseText(since.toString()))) {
      Set<String> ids = new HashSet<>();
      changes.forEachRemaining(change -> {
        String id = change.row().getText("id");
        assertThat(ids.add(id)).isTrue();
        copy.compute(id, (_, _) -> change.isDeleted() ? null : readCells(change.row()));
      });
    }
    return next;
  }

  /** Omits the key and the NULLs. */
  private static Map<String, String> readCells(Row row) {
    return new TreeMap<>(
        Maps.filterEntries(
            row.toMap(), cell -> cell.getValue() != null && !cell.getKey().equals("id")));
  }
}
