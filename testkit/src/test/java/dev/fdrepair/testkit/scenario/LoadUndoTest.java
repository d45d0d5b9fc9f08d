package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.Provenance;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.proto.LoadUndoCounts;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undoes loads on a simulated cluster, with edits, later loads and passes in between. */
class LoadUndoTest {
  private static final List<String> COLUMNS = List.of("id", "zip", "city");
  private static final List<String> FEED_COLUMNS = List.of("id", "zip", "city", "op");
  private static final LoadRequest REQUEST =
      LoadRequest.of(TABLE, List.of(), List.of())
          .withDeleteCondition("op", "d")
          .withOnDuplicate(OnDuplicate.LAST)
          .withNearDuplicatesAllowed();

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @Test
  void restoresRowsAndCellsButKeepsLaterWrites() {
    createTable("1,a,A", "2,b,B", "3,c,C", "4,d,D", "5,e,E");
    int load = loadFeed("1,x,X,u", "2,x,X,u", "3,,,d", "4,,,d", "5,,,d", "6,x,X,c", "7,x,X,c");
    Table table = fixture.client.openTable(TABLE);
    table.put(Key.of("2"), Map.of("city", "X"));
    table.put(Key.of("4"), Map.of("city", "new"));
    table.put(Key.of("5"), Map.of("city", "new"));
    table.delete(Key.of("5"));
    table.put(Key.of("7"), Map.of("city", "edited"));
    List<String> rowsBefore = readRows();

    Pass dryRun = fixture.awaitPass(fixture.passes.startLoadUndo(TABLE, load, "", true));
    assertThat(readRows()).isEqualTo(rowsBefore);
    assertThatThrownBy(() -> fixture.passes.startApply(TABLE, dryRun.getNumber()))
        .hasMessageContaining("dry run of an undo");
    Pass undo = undoLoad(load);

    assertThat(readRows()).containsExactly("1,a,A", "2,b,X", "3,c,C", "4,null,new", "7,x,edited");
    assertThat(undo.getStatistics().getRewrites()).isEqualTo(3);
    assertThat(undo.getStatistics().getCellsSkipped()).isEqualTo(1);
    assertThat(undo.getStatistics().getLoadUndo())
        .isEqualTo(dryRun.getStatistics().getLoadUndo())
        .isEqualTo(
            LoadUndoCounts.newBuilder()
                .setDeletedRows(1)
                .setRestoredRows(1)
                .setSkippedRows(3)
                .build());
    assertThatThrownBy(() -> undoLoad(load)).hasMessageContaining("already undone");
  }

  @Test
  void revertsTheRewritesThatSpreadItsValuesAndNoOthers() {
    createTable(
        "1,a,A",
        "2,a,A",
        "3,a,A",
        "4,a,A",
        "5,a,A",
        "6,b,B",
        "7,b,B",
        "8,b,B",
        "9,b,typo",
        "10,c,C");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("1,a,bad,u", "2,a,bad,u", "3,a,bad,u", "4,a,bad,u", "11,b,B,c", "10,b,C,u");
    repairTable();
    assertThat(readRows()).contains("5,a,bad", "9,b,B", "10,b,B");
    fixture.client.openTable(TABLE).put(Key.of("12"), Map.of("zip", "a", "city", "A"));
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip\n");
    repairTable();

    undoLoad(load);

    assertThat(readRows())
        .containsExactlyInAnyOrder(
            "1,a,A", "2,a,A", "3,a,A", "4,a,A", "5,a,A", "6,b,B", "7,b,B", "8,b,B", "9,b,B",
            "10,c,C", "12,a,A");
  }

  @Test
  void nextPassRepairsWhatTheUndoRestores() {
    createTable("1,a,A", "2,a,A", "3,a,A", "4,a,typo", "5,a,typo2");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("4,a,A,u", "5,,,d");
    repairTable();

    undoLoad(load);
    assertThat(fixture.countViolations()).isPositive();
    repairTable();

    assertThat(readRows()).hasSize(5).allMatch(row -> row.endsWith(",a,A"));
  }

  @Test
  void writesDuringTheUndoWin() {
    createTable("1,a,A", "2,b,B", "3,c,C");
    int load = loadFeed("1,x,X,u", "2,,,d", "3,,,d", "4,x,X,c");
    Table table = fixture.client.openTable(TABLE);
    fixture.runOnNextRequest(
        "shard.stageUndo",
        () -> {
          for (String id : List.of("1", "2", "4")) {
            var _ = table.writeAsync(Mutation.put(Key.of(id)).set("city", "late"));
          }
          var _ =
              table.writeAllAsync(
                  List.of(
                      Mutation.put(Key.of("3")).set("city", "late"), Mutation.delete(Key.of("3"))));
        });

    Pass undo = undoLoad(load);

    assertThat(readRows()).containsExactly("1,a,late", "2,null,late", "4,x,late");
    assertThat(undo.getStatistics().getRewritesSuperseded()).isEqualTo(8);
    assertThat(undo.getStatistics().getLoadUndo())
        .isEqualTo(LoadUndoCounts.newBuilder().setSkippedRows(3).build());
  }

  @ParameterizedTest
  @CsvSource({
    "shard.stageUndo, 0",
    "shard.countSupport, 1",
    "shard.countSupport, 2",
    "shard.readSupportRange, 1"
  })
  void survivesTheLossOfANode(String methodName, int nodeId) {
    createTable("1,a,A", "2,a,A", "3,a,A", "4,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    List<String> rowsBefore = readRows();
    int load = loadFeed("1,a,bad,u", "2,a,bad,u", "3,a,bad,u", "5,a,bad,c");
    repairTable();
    fixture.runOnNextRequest(methodName, fixture.cluster.getProcess(nodeId)::kill);

    assertThat(undoLoad(load).getStatistics().getLoadUndo().getRevertedRewrites()).isEqualTo(1);

    assertThat(fixture.cluster.getProcess(nodeId).isAlive()).isFalse();
    assertThat(readRows()).isEqualTo(rowsBefore);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowThatReplacedAnotherStaysWholeIfAnyCellIsWritten(boolean writesDuringUndo) {
    createTable("1,a,A", "2,a,A");
    int load = loadFeed("1,,,d", "1,x,X,c", "2,,,d", "2,x,X,c");
    Table table = fixture.client.openTable(TABLE);
    Mutation write = Mutation.put(Key.of("1")).set("city", "late");
    if (writesDuringUndo) {
      fixture.runOnNextRequest(
          "shard.stageUndo",
          () -> {
            var _ = table.writeAsync(write);
          });
    } else {
      table.write(write);
    }

    assertThat(undoLoad(load).getStatistics().getRewrites()).isEqualTo(2);

    assertThat(readRows()).containsExactly("1,x,late", "2,a,A");
  }

  @Test
  void undoneLoadHidesNoEarlierWrite() {
    createTable("1,a,A", "2,a,A", "3,a,A", "4,a,A");
    int first =
        loadFeed("1,a,X,u", "2,a,X,u", "3,a,X,u", "4,a,X,u", "5,a,X,c", "6,a,X,c", "7,a,X,c");
    Table table = fixture.client.openTable(TABLE);
    List.of("1", "4", "5").forEach(id -> table.put(Key.of(id), Map.of("city", "X")));
    loadFeed("2,a,X,u", "6,a,X,u");
    undoLoad(loadFeed("1,a,X,u", "2,a,Y,u", "3,a,Y,u", "4,,,d", "5,a,Y,u", "6,a,X,u", "7,,,d"));

    undoLoad(first);

    assertThat(readRows()).containsExactly("1,a,X", "2,a,X", "3,a,A", "4,a,X", "5,a,X", "6,a,X");
  }

  @ParameterizedTest
  @CsvSource({"0, '1,a,west;2,b,west;3,a,west'", "1, '1,a,east;3,a,east'"})
  void undoOfOneFileLeavesTheResultOfTheOther(int file, String expectedRows) {
    createTable("1,a,A", "2,a,A");
    int load =
        loadFiles(
            REQUEST,
            splitRows("1,a,east,u", "2,,,d", "3,a,east,c"),
            splitRows("1,a,west,u", "2,b,west,c", "3,a,west,u"));

    undoFile(load, file);
    assertThat(String.join(";", readRows())).isEqualTo(expectedRows);
    undoFile(load, 1 - file);
    assertThat(readRows()).containsExactly("1,a,A", "2,a,A");
  }

  @Test
  void undoOfOneFileAppliesTheRowsThatItHadDiscarded() {
    createTable("1,a,A", "5,a,A");
    int load =
        loadFiles(
            REQUEST.withOnDuplicate(OnDuplicate.FIRST),
            splitRows("1,a,east,u", "2,a,east,c", "3,a,east,c", "5,a,east,u", "6,,,d"),
            splitRows("1,a,west,u", "2,a,west,c", "5,,,d", "6,a,west,c"),
            splitRows("4,a,north,c"));

    assertThat(undoFile(load, 2).getStatistics().getLoadUndo().getSkippedRows()).isZero();
    assertThat(undoFile(load, 0).getStatistics().getLoadUndo().getSkippedRows()).isZero();
    assertThat(readRows()).containsExactly("1,a,west", "2,a,west", "6,a,west");
    undoFile(load, 1);
    assertThat(readRows()).containsExactly("1,a,A", "5,a,A");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoOfAPassWritesNoValueOfAnUndoneLoad(boolean isReject) {
    createTable("1,a,A", "2,a,A", "3,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("1,a,bad,u");
    Pass repair = repairTable();
    assertThat(undoLoad(load).getStatistics().getRewrites()).isZero();
    long decisionId =
        fixture
            .client
            .openTable(TABLE)
            .getRewriteLog()
            .readPass(repair.getNumber())
            .iterator()
            .next()
            .decisionId();

    Pass undo =
        fixture.awaitPass(
            isReject
                ? fixture.passes.startReject(TABLE, repair.getNumber(), List.of(decisionId))
                : fixture.passes.startUndo(TABLE, repair.getNumber()));

    assertThat(undo.getStatistics().getCellsSkipped()).isOne();
    assertThat(readRows()).containsExactly("1,a,A", "2,a,A", "3,a,A");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void revertsASpreadValueInARowThatLaterLoadsHaveMovedAndDeleted(int laterPassCount) {
    createTable("1,a,A", "2,a,A", "3,a,A", "4,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int firstLoad = loadFeed("1,a,bad,u", "2,a,bad,u", "3,a,bad,u");
    repairTable();
    int secondLoad = loadFeed("4,b,B,u");
    undoLoad(loadFeed("4,,,d"));
    undoLoad(secondLoad);
    for (int pass = 0; pass < laterPassCount; pass++) {
      repairTable();
    }

    undoLoad(firstLoad);

    assertThat(readRows()).containsExactly("1,a,A", "2,a,A", "3,a,A", "4,a,A");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertsWhatPurgedRowsHaveSpread(boolean isCompacted) {
    createTable("1,a,A", "2,a,A", "3,a,A", "4,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("1,a,bad,u", "2,a,bad,u", "3,a,bad,u");
    repairTable();
    if (isCompacted) {
      loadFeed(
          IntStream.range(0, 20_000)
              .mapToObj(row -> "other" + row + ",b,B,c")
              .toArray(String[]::new));
    }
    List.of("1", "2").forEach(id -> fixture.admin.purgeRow(TABLE, Key.of(id).values()));

    undoLoad(load);

    assertThat(readRows()).startsWith("3,a,A", "4,a,A");
  }

  /** The typos lose by one and two votes, which the purged rows could have cast. */
  @Test
  void keepsRightRepairsBesidePurgedRowsAndCountsTheRewriteWithoutVoters() {
    createTable("1,a,A", "2,b,B", "3,b,B", "4,b,typo", "5,c,C", "6,c,C", "7,c,typo");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("8,a,bad,c", "9,a,bad,c", "10,c,C,c");
    repairTable();
    List.of("8", "9").forEach(id -> fixture.admin.purgeRow(TABLE, Key.of(id).values()));

    assertThat(undoLoad(load).getStatistics().getCellsSkipped()).isOne();

    assertThat(readRows())
        .containsExactly("1,a,bad", "2,b,B", "3,b,B", "4,b,B", "5,c,C", "6,c,C", "7,c,C");
  }

  @ParameterizedTest
  @CsvSource({"zip, A, 0", "city, A, 0", "zip city, bad, 1"})
  void decidesOrCountsASpreadValueWhoseVotersHaveForgottenTheirCells(
      String editedColumns, String expectedCity, int expectedSkippedCount) {
    createTable("1,a,A", "5,b,bad", "6,b,bad", "7,b,typo");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("2,a,bad,c", "3,a,bad,c", "4,a,bad,c");
    repairTable();
    Table table = fixture.client.openTable(TABLE);
    for (int edit = 0; edit < 4; edit++) {
      for (String column : Splitter.on(' ').split(editedColumns)) {
        for (String id : List.of("2", "3", "4")) {
          table.put(Key.of(id), Map.of(column, "edit" + edit + id));
        }
      }
    }
    // Five passes with rewrites release the first one's snapshot.
    fixture.admin.setRules(TABLE, "zip -> city where zip = 'z'\nprotect zip");
    for (int pass = 0; pass < 5; pass++) {
      loadFeed("z1,z,Z,u", "z2,z,Z,u", "z3,z,Z,u", "typo" + pass + ",z,typo" + pass + ",c");
      repairTable();
    }

    assertThat(undoLoad(load).getStatistics().getCellsSkipped()).isEqualTo(expectedSkippedCount);

    assertThat(readRows()).contains("1,a," + expectedCity, "7,b,bad");
  }

  /** The first load's rows cannot have voted, because they were deleted before the second pass. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 6"})
  void keepsARewriteThatFollowedTheDeletionOfTheLoadsRows(
      boolean deletesByLoad, int laterPassCount) {
    createTable("1,a,A", "2,a,A", "6,b,B");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("3,a,A,c", "4,a,A,c", "7,b,bad,c", "8,b,bad,c");
    repairTable();
    for (String id : List.of("3", "4", "7", "8")) {
      if (deletesByLoad) {
        loadFeed(id + ",,,d");
      } else {
        fixture.client.openTable(TABLE).delete(Key.of(id));
      }
    }
    loadFeed("5,a,typo,c");
    IntStream.rangeClosed(0, laterPassCount).forEach(_ -> repairTable());

    undoLoad(load);

    assertThat(readRows()).containsExactly("1,a,A", "2,a,A", "5,a,A", "6,b,B");
  }

  @Test
  void keepsARepairThatTheCopiesOfLaterPassesCannotHaveDecided() {
    createTable("1,a,A", "2,a,A", "3,a,typo");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("4,a,A,c");
    repairTable();
    loadFeed("5,a,other,c");
    repairTable();

    undoLoad(load);

    assertThat(readRows()).containsExactly("1,a,A", "2,a,A", "3,a,A", "5,a,A");
  }

  /** The load changes only the last column, and thereby the rows that vote or the one that wins. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "zip -> city where level = '5' | 2 3",
        "zip -> city where level = '5' | 2",
        "zip -> city;prefer latest level for city | 2",
        "zip -> city;trust level = '5' weight 3 | 2"
      })
  void revertsWhatAConditionOrATimeHasCaused(String rules, String loadedIds) {
    fixture.loadRows(
        List.of("id", "zip", "city", "level"), splitRows("1,a,A,5", "2,a,B,1", "3,a,B,1"));
    fixture.admin.setRules(TABLE, rules.replace(';', '\n') + "\nprotect zip, level");
    String level = rules.contains("latest") ? "9" : "5";
    List<List<String>> rows =
        Splitter.on(' ').splitToStream(loadedIds).map(id -> List.of(id, level)).toList();
    int load =
        fixture
            .client
            .getLoader()
            .loadRows(
                LoadRequest.of(TABLE, List.of(), List.of()),
                new ListRowSource(List.of("id", "level"), rows),
                _ -> {})
            .number();
    assertThat(repairTable().getStatistics().getRewrites()).isOne();

    undoLoad(load);

    assertThat(readRows()).containsExactly("1,a,A,5", "2,a,B,1", "3,a,B,1");
  }

  /** Without the load's rows, the trusted row would have outweighed the others. */
  @Test
  void revertsATrustedRowThatTheLoadsRowsHaveOutweighed() {
    List<String> columns = List.of("id", "zip", "city", "level");
    fixture.loadRows(columns, splitRows("1,a,Zurich,5", "2,a,Bern,1", "3,a,Bern,1", "4,a,Bern,1"));
    fixture.admin.setRules(TABLE, "zip -> city\ntrust level = '5' weight 5\nprotect zip, level");
    fixture.loadRows(columns, splitRows("5,a,Bern,1", "6,a,Bern,1", "7,a,Bern,1"));
    PassOptions options =
        PassOptions.newBuilder().setPolicy(PassOptions.Policy.MERGE).setMaxRewriteShare(1).build();
    assertThat(fixture.passes.repairTable(TABLE, options).getStatistics().getRewrites()).isOne();

    undoLoad(2);

    assertThat(readRows()).startsWith("1,a,Zurich,5").hasSize(4);
  }

  /** The load's row has decided only if the trusted rows of both values weigh the same. */
  @ParameterizedTest
  @CsvSource({"3, 1, Bern", "2, 1, Bern", "1, 1, Zurich", "3, 2, Bern", "2, 2, Zurich"})
  void keepsARepairThatOtherTrustedRowsHaveDecided(
      int winnerCount, int loserCount, String expectedCity) {
    List<String> columns = List.of("id", "zip", "city", "level");
    fixture.loadRows(
        columns,
        IntStream.range(0, loserCount + winnerCount)
            .mapToObj(
                id -> List.of(String.valueOf(id), "a", id < loserCount ? "Zurich" : "Bern", "5"))
            .toList());
    fixture.admin.setRules(TABLE, "zip -> city\ntrust level = '5' weight 20\nprotect zip, level");
    fixture.loadRows(columns, splitRows("9,a,Bern,1"));
    PassOptions options =
        PassOptions.newBuilder().setPolicy(PassOptions.Policy.MERGE).setMaxRewriteShare(1).build();
    assertThat(fixture.passes.repairTable(TABLE, options).getStatistics().getRewrites())
        .isEqualTo(loserCount);

    undoLoad(2);

    assertThat(readRows()).startsWith("0,a," + expectedCity + ",5");
  }

  @Test
  void revertsALongValueWhoseVotersALaterPassHasRewritten() {
    String suffix = "x".repeat(600);
    createTable("1,a,A" + suffix);
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int firstLoad = loadFeed(createInserts("B", suffix, 3));
    repairTable();
    int secondLoad = loadFeed(createInserts("C", suffix, 9));
    repairTable();

    undoLoad(secondLoad);
    undoLoad(firstLoad);

    assertThat(readRows()).containsExactly("1,a,A" + suffix);
  }

  /** A history has only the last three changes of a cell. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertsASpreadValueAfterManyChangesOfItsVoters(boolean changesByLoad) {
    createTable("1,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    List<Integer> loads = new ArrayList<>(List.of(loadFeed("2,a,bad,c", "3,a,bad,c", "4,a,bad,c")));
    repairTable();
    for (String value : List.of("B", "C", "D", "E", "F")) {
      if (changesByLoad) {
        loads.add(loadFeed("2,a," + value + ",u", "3,a," + value + ",u", "4,a," + value + ",u"));
      } else {
        List.of("2", "3", "4")
            .forEach(id -> fixture.client.openTable(TABLE).put(Key.of(id), Map.of("zip", value)));
      }
    }

    loads.reversed().forEach(this::undoLoad);

    assertThat(readRows()).contains("1,a,A");
  }

  private static String[] createInserts(String city, String suffix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> city + index + ",a," + city + suffix + ",c")
        .toArray(String[]::new);
  }

  @Test
  void correctedFeedLoadsWithTheIdAndTheSequenceValuesOfTheUndoneOne() {
    createTable("1,1,A");
    LoadRequest request = REQUEST.withIfNewerColumn("zip").withLoadId("night");
    int load = loadFiles(request, splitRows("1,5,,d", "2,5,,d"), splitRows("3,5,C,c", "3,6,,d"));
    List<List<String>> correctedRows = splitRows("1,5,X,u", "2,5,B,c", "3,5,C,c");
    undoFile(load, 0);
    assertThatThrownBy(() -> loadFiles(request, correctedRows))
        .hasMessageContaining("some of its files have been undone");
    undoFile(load, 1);

    int correctedLoad = loadFiles(request, correctedRows);

    assertThat(readRows()).containsExactly("1,5,X", "2,5,B", "3,5,C");
    assertThat(loadFiles(request, correctedRows)).isEqualTo(correctedLoad).isEqualTo(load + 1);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 6", "true, 6"})
  void revertsWhatDeletedRowsHaveSpread(boolean deletesByLoad, int laterPassCount) {
    createTable("1,a,A", "2,a,A", "b1,b,B", "b2,b,B", "b3,b,B");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("3,a,bad,c", "4,a,bad,c", "5,a,bad,c", "6,a,bad,c");
    repairTable();
    assertThat(readRows()).contains("1,a,bad");
    if (deletesByLoad) {
      loadFeed("3,,,d", "4,,,d", "5,,,d", "6,,,d");
    } else {
      List.of("3", "4", "5", "6").forEach(id -> fixture.client.openTable(TABLE).delete(Key.of(id)));
    }
    for (int pass = 0; pass < laterPassCount; pass++) {
      loadFeed("typo" + pass + ",b,typo" + pass + ",c");
      repairTable();
    }

    undoLoad(load);

    assertThat(readRows()).contains("1,a,A", "2,a,A");
  }

  @Test
  void deletedRowsHaveNotSpreadTheValueThatAPassGaveThem() {
    createTable("1,a,A", "2,a,A", "3,a,A", "4,a,typo", "b1,b,B", "b2,b,B", "b3,b,B");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("5,a,wrong,c", "6,a,other,c");
    repairTable();
    loadFeed("5,,,d", "6,,,d");
    for (int pass = 0; pass < 6; pass++) {
      loadFeed("typo" + pass + ",b,typo" + pass + ",c");
      repairTable();
    }

    undoLoad(load);

    assertThat(readRows()).contains("4,a,A");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertsWhatSeveralLoadsHaveSpreadTogether(boolean undoesLatestFirst) {
    createTable("1,a,A", "2,a,A", "3,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    List<Integer> loads = new ArrayList<>();
    for (int load = 0; load < 3; load++) {
      int prefix = load;
      loads.add(
          loadFeed(
              IntStream.range(0, 4)
                  .mapToObj(row -> prefix + "-" + row + ",a,bad,c")
                  .toArray(String[]::new)));
    }
    repairTable();
    assertThat(readRows()).contains("1,a,bad");

    (undoesLatestFirst ? loads.reversed() : loads).forEach(this::undoLoad);

    assertThat(readRows()).containsExactly("1,a,A", "2,a,A", "3,a,A");
  }

  @Test
  void revertsASpreadValueInARestoredRowAndInAMovedRow() {
    createTable("1,a,A", "2,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("3,a,bad,c", "4,a,bad,c", "5,a,bad,c", "6,a,bad,c");
    repairTable();
    undoLoad(loadFeed("1,,,d"));
    fixture.client.openTable(TABLE).put(Key.of("2"), Map.of("zip", "b"));

    undoLoad(load);

    assertThat(readRows()).containsExactly("1,a,A", "2,b,A");
  }

  @Test
  void restoresNoValueOfAnUndoneLoad() {
    createTable("1,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int first = loadFeed("3,a,bad,c", "4,a,bad,c", "5,a,bad,c", "6,a,bad,c");
    repairTable();
    int second = loadFeed("1,a,worse,u", "3,,,d", "3,a,other,c");
    repairTable();
    assertThat(readRows()).contains("1,a,bad", "3,a,bad");

    undoLoad(second);
    undoLoad(first);

    assertThat(readRows()).containsExactly("1,a,A");
  }

  @Test
  void revertsNoRewriteTwice() {
    createTable("1,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    List<Integer> loads = new ArrayList<>();
    for (String city : List.of("bad", "worse", "bad")) {
      loads.add(
          loadFeed(
              IntStream.range(2, 10)
                  .mapToObj(id -> id + ",a," + city + ",u")
                  .toArray(String[]::new)));
      repairTable();
      assertThat(readRows()).contains("1,a," + city);
    }

    loads.reversed().forEach(this::undoLoad);

    assertThat(readRows()).containsExactly("1,a,A");
  }

  @Test
  void keepsARewriteThatFollowedAClientsEdit() {
    createTable("1,a,A", "2,b,B", "3,b,B", "4,b,B");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("1,x,A,u");
    fixture.client.openTable(TABLE).put(Key.of("1"), Map.of("zip", "b"));
    repairTable();

    undoLoad(load);

    assertThat(readRows()).contains("1,b,B");
  }

  @Test
  void keepsTheCellsThatAReviewerHasConfirmed() {
    createTable("1,x,X", "2,a,A", "3,a,A", "4,a,A", "5,a,A", "6,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("1,a,rare,u", "7,a,other,c");
    var _ = fixture.awaitPass(fixture.passes.startRejectUpTo(TABLE, repairTable().getNumber(), 1));

    Pass undo = undoLoad(load);

    assertThat(readRows()).contains("1,a,rare", "7,a,other");
    assertThat(undo.getStatistics().getCellsSkipped()).isEqualTo(2);
    assertThat(undo.getStatistics().getLoadUndo().getSkippedRows()).isOne();
  }

  @Test
  void keepsTheCellsThatAReviewerHasResolved() {
    createTable("1,a,A", "2,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("1,a,bad,u");
    var _ =
        fixture.awaitPass(
            fixture.passes.startResolve(TABLE, "zip -> city", List.of("a"), "chosen"));

    assertThat(undoLoad(load).getStatistics().getCellsSkipped()).isOne();

    assertThat(readRows()).containsExactly("1,a,chosen", "2,a,chosen");
  }

  @Test
  void rowThatLeavesAResolvedGroupLosesItsValue() {
    createTable("1,b,B", "2,b,B", "3,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("1,a,A,u", "2,a,B,u");
    var _ =
        fixture.awaitPass(
            fixture.passes.startResolve(TABLE, "zip -> city", List.of("a"), "chosen"));

    undoLoad(load);

    assertThat(readRows()).containsExactly("1,b,B", "2,b,B", "3,a,chosen");
  }

  @Test
  void provenanceNamesALoadOnlyForItsOwnValue() {
    createTable("1,a,1");
    IntStream.rangeClosed(2, 6).forEach(load -> loadFeed("1,a," + load + ",u"));

    for (int load = 6; load > 3; load--) {
      undoLoad(load);

      List<Provenance.Version> versions =
          new Provenance(fixture.client, fixture.client.openTable(TABLE))
              .readCells(Key.of("1"))
              .get(2)
              .versions();
      assertThat(versions.getFirst().value()).isEqualTo(Integer.toString(load - 1));
      assertThat(versions)
          .filteredOn(version -> version.isValueKnown() && version.load() != null)
          .allMatch(version -> String.valueOf(version.load()).equals(version.value()));
    }
  }

  @SafeVarargs
  private int loadFiles(LoadRequest request, List<List<String>>... files) {
    List<List<List<String>>> rowsByFile = new ArrayList<>();
    for (List<List<String>> file : files) {
      rowsByFile.add(file);
    }
    return fixture
        .client
        .getLoader()
        .loadRows(request, new FileRowSource(FEED_COLUMNS, rowsByFile), _ -> {})
        .number();
  }

  @CanIgnoreReturnValue
  private Pass undoFile(int load, int file) {
    Pass pass =
        fixture.awaitPass(
            fixture.passes.startLoadUndo(TABLE, load, FileRowSource.getFileName(file), false));
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    return pass;
  }

  private void createTable(String... rows) {
    fixture.loadRows(COLUMNS, splitRows(rows));
  }

  @CanIgnoreReturnValue
  private int loadFeed(String... rows) {
    return fixture
        .client
        .getLoader()
        .loadRows(REQUEST, new ListRowSource(FEED_COLUMNS, splitRows(rows)), _ -> {})
        .number();
  }

  private static List<List<String>> splitRows(String... rows) {
    return Stream.of(rows).map(Splitter.on(',')::splitToList).toList();
  }

  @CanIgnoreReturnValue
  private Pass repairTable() {
    Pass pass =
        fixture.awaitPass(
            fixture.passes.startRepair(
                TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build()));
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    return pass;
  }

  @CanIgnoreReturnValue
  private Pass undoLoad(int load) {
    Pass pass = fixture.awaitPass(fixture.passes.startLoadUndo(TABLE, load, "", false));
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    return pass;
  }

  private List<String> readRows() {
    return fixture.client.openTable(TABLE).scan(Scan.ALL).toList().stream()
        .map(row -> row.values().stream().map(String::valueOf).collect(joining(",")))
        .sorted()
        .toList();
  }
}
