package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.load.StagedLoad;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.review.DecisionSelector;
import dev.fdrepair.storage.review.ReviewPatches;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import dev.fdrepair.storage.split.TableSplitter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies seeded random histories to a store and to a {@link TableModel}, and compares all reads.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomHistoryTest {
  private static final int STEP_COUNT = 400;
  private static final int RETAINED_COUNT = 3;
  private static final Schema SCHEMA =
      Schema.of(List.of("a", "minor", "b", "major", "c"), List.of("major", "minor"), List.of());
  private static final List<Integer> VALUE_COLUMNS = List.of(0, 2, 4);
  private static final List<List<Value>> KEYS =
      IntStream.range(0, 60)
          .mapToObj(i -> StoreFixture.createKey("1".repeat(i % 3), "1".repeat(i / 3)))
          .toList();

  /** The expected state of an operation whose id is its marker position. */
  private record Operation(long id, TableModel snapshot, List<CellRewrite> rewrites) {}

  private final TableModel live = new TableModel(SCHEMA);
  private final NavigableMap<Long, TableModel> versions = new TreeMap<>();
  private final Deque<Operation> retainedOperations = new ArrayDeque<>();
  private final Map<Long, List<LogEntry>> committedLogs = new TreeMap<>();
  private final Map<TableSnapshot, TableModel> openSnapshots = new LinkedHashMap<>();
  private final Map<List<Value>, List<String>> deletedRows = new HashMap<>();
  private StoreFixture fixture;
  private Operation stagedOperation;
  private boolean finalizesLogs;
  private SplittableRandom random;

  static IntStream getSplitSeeds() {
    return getSeeds().filter(seed -> seed % 5 == 0);
  }

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("storage.seedCount", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void everyReadMatchesTheModel(int seed) {
    runHistory(seed, () -> {});
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSplitSeeds")
  void everyReadOfAChildMatchesTheModel(int seed) {
    finalizesLogs = true;
    runHistory(
        seed,
        () -> {
          if (stagedOperation == null && random.nextInt(25) == 0) {
            continueAsChild();
          }
        });
  }

  private void runHistory(int seed, Runnable stepListener) {
    random = new SplittableRandom(seed);
    // With the lower limit, deltas overflow into new segments and temporary files.
    fixture = new StoreFixture(SCHEMA, seed % 2 == 0 ? 1 << 20 : 1 << 10);
    fixture.scheduler.runsHelpersAtOnce = seed % 3 == 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(30)) {
        case 0 -> checkAllReads();
        case 1 -> fixture.restoreStore(fixture.takeCheckpoint());
        case 2 -> openSnapshots.put(fixture.store.openLive(), live.createCopy());
        case 3, 4, 5 -> runMaintenance();
        case 6 -> fixture.store.setIndexedColumns(selectColumns());
        case 7 -> checkSnapshot(fixture.store.openLive(), live);
        default -> mutateTable();
      }
      stepListener.run();
    }
    checkAllReads();
  }

  /** Splits the store twice, with writes in between, and replaces it by one of its children. */
  private void continueAsChild() {
    long salt = random.nextLong();
    int childCount = random.nextInt(2, 4);
    int child = random.nextInt(childCount);
    ToIntFunction<List<Value>> childFunction =
        key -> Hashes.getBucket(Hashes.mixBits(PrimaryKey.of(key).hash() ^ salt), childCount);
    var splitter = new TableSplitter(fixture.files, childCount, childFunction, _ -> {}, _ -> {});
    var _ = fixture.splitStore(splitter);
    putRow();
    ByteString manifest = fixture.splitStore(splitter).get(child).manifest();
    retainVersion();
    fixture.replaceStore(manifest);

    Predicate<List<Value>> isForeign = key -> childFunction.applyAsInt(key) != child;
    live.rows.keySet().removeIf(isForeign);
    deletedRows.keySet().removeIf(isForeign);
    retainedOperations.forEach(operation -> operation.snapshot().rows.keySet().removeIf(isForeign));
    committedLogs
        .values()
        .forEach(log -> log.removeIf(entry -> isForeign.test(entry.rewrite().key())));
    checkAllReads();
  }

  /** Runs the background tasks, with further mutations while they write their files. */
  private void runMaintenance() {
    fixture.disk.beforeCreate =
        () -> {
          fixture.disk.beforeCreate = () -> {};
          IntStream.range(0, random.nextInt(8)).forEach(_ -> mutateTable());
          if (random.nextInt(8) == 0) {
            // Another leader's compaction supersedes the running one.
            fixture.store.beginCompaction(++fixture.position);
          }
        };
    fixture.scheduler.runTasks();
    fixture.disk.beforeCreate = () -> {};
    fixture.deleteUnreferencedFiles();
  }

  private void mutateTable() {
    int choice = random.nextInt(24);
    if (choice >= 8) {
      putRow();
    } else if (choice >= 4) {
      List<Value> key = selectElement(KEYS);
      fixture.store.deleteRow(key, ++fixture.position, fixture.position);
      if (live.getRow(key) != null) {
        deletedRows.put(key, live.getRow(key));
      }
      live.rows.remove(key);
    } else if (stagedOperation != null) {
      finishOperation();
    } else if (choice == 0) {
      loadRows();
    } else if (choice == 1 && !committedLogs.isEmpty()) {
      stageUndo();
    } else if (choice == 2 && !committedLogs.isEmpty() && random.nextBoolean()) {
      stageReview();
    } else {
      stagePass();
    }
  }

  private void putRow() {
    List<Value> key = selectElement(random.nextBoolean() ? KEYS : KEYS.subList(0, 2));
    List<Cell> cells =
        selectColumns().stream().map(column -> new Cell(column, drawValue())).toList();
    long editTime = random.nextLong(1, 1000);
    fixture.store.putRow(key, cells, ++fixture.position, editTime);
    live.putRow(key, cells, CellOrigin.EDIT, fixture.position, editTime);
  }

  private void loadRows() {
    List<Integer> columns = new ArrayList<>(SCHEMA.keyColumns());
    columns.addAll(random.nextBoolean() ? VALUE_COLUMNS : selectColumns());
    boolean ifNewer = columns.contains(0) && random.nextBoolean();
    DuplicatePolicy policy = random.nextBoolean() ? DuplicatePolicy.FIRST : DuplicatePolicy.LAST;
    List<List<String>> rows = new ArrayList<>();
    Map<List<Value>, List<Value>> winners = new LinkedHashMap<>();
    for (int count = random.nextInt(70); count > 0; count--) {
      List<Value> key = selectElement(KEYS);
      List<Value> row =
          Stream.concat(key.stream(), Stream.generate(this::drawValue))
              .limit(columns.size())
              .toList();
      if (ifNewer && !hasOrder(row.get(columns.indexOf(0)))) {
        continue;
      }
      rows.add(StoreFixture.toStrings(row));
      winners.merge(
          key,
          row,
          (first, last) -> {
            int timeOrder =
                ifNewer
                    ? parseTime(first.get(columns.indexOf(0)))
                        - parseTime(last.get(columns.indexOf(0)))
                    : 0;
            return timeOrder > 0 || (timeOrder == 0 && policy == DuplicatePolicy.FIRST)
                ? first
                : last;
          });
    }
    retainVersion();
    var options =
        new LoadOptions(columns, policy, ifNewer ? OptionalInt.of(0) : OptionalInt.empty());
    StagedLoad load = fixture.writeLoad(options, rows);
    assertThat(load.rowCount()).isEqualTo(winners.size());
    fixture.commitLoad(load);
    winners.forEach((key, row) -> loadModelRow(options, key, row));
  }

  private void loadModelRow(LoadOptions options, List<Value> key, List<Value> row) {
    List<Integer> columns = options.columns();
    List<String> existing = live.getRow(key);
    if (existing == null && deletedRows.containsKey(key)) {
      String sequenceValue = deletedRows.get(key).getFirst();
      existing = StoreFixture.createRow(hasOrder(sequenceValue) ? sequenceValue : null);
    }
    if (options.ifNewerColumn().isEmpty()
        || existing == null
        || (hasOrder(existing.getFirst())
            && parseTime(row.get(columns.indexOf(0))) > parseTime(existing.getFirst()))) {
      List<Cell> cells =
          IntStream.range(0, row.size())
              .mapToObj(i -> new Cell(columns.get(i), row.get(i)))
              .toList();
      live.putRow(key, cells, CellOrigin.LOAD, fixture.position, fixture.position);
    }
  }

  /** The empty and the very long values of {@link #drawValue} are no numbers. */
  private static boolean hasOrder(Object cell) {
    return cell == null || cell.toString().matches("\\d{1,200}");
  }

  private static int parseTime(Object cell) {
    return cell == null ? -1 : Integer.parseInt(cell.toString());
  }

  private void stagePass() {
    stagedOperation = new Operation(fixture.addMarker(), live.createCopy(), new ArrayList<>());
    putRow();
    try (var writer = new PatchWriter(fixture.files)) {
      for (RowBatch batch : fixture.store.openBeforePatch(stagedOperation.id()).getBatches()) {
        List<Rewrite> rewrites = new ArrayList<>();
        for (int row :
            StoreFixture.streamLiveRows(batch).filter(_ -> random.nextBoolean()).toArray()) {
          selectColumns().forEach(column -> rewrites.add(drawRewrite(batch, row, column)));
        }
        Collections.shuffle(rewrites, random);
        writer.addRewrites(batch, rewrites);
      }
      fixture.store.stagePatch(stagedOperation.id(), writer.finish());
      fixture.store.resumeMaintenance();
    }
  }

  private Rewrite drawRewrite(RowBatch batch, int row, int column) {
    List<Value> key = fixture.readKey(batch, row);
    Value oldValue = Value.ofNullable(stagedOperation.snapshot().getRow(key).get(column));
    Value newValue = drawValue();
    long classId = random.nextLong();
    long spreadEditTime = random.nextInt(3);
    int ruleIndex = random.nextInt(-1, 70);
    List<ValueCount> votes = List.of(new ValueCount(drawValue(), 5), new ValueCount(newValue, 2));
    var explanation = new Explanation("most votes", List.of(ruleIndex, 3), 7, votes);
    stagedOperation
        .rewrites()
        .add(
            new CellRewrite(
                key,
                column,
                oldValue,
                newValue,
                classId,
                ruleIndex,
                RewriteReason.DETACH,
                explanation,
                classId,
                Float.NaN,
                spreadEditTime,
                null));
    return new Rewrite(
        row,
        column,
        newValue,
        classId,
        ruleIndex,
        RewriteReason.DETACH,
        explanation,
        spreadEditTime);
  }

  private void stageUndo() {
    long passId = selectElement(List.copyOf(committedLogs.keySet()));
    long undoId = fixture.addMarker();
    RewriteLog log = fixture.store.findRewriteLog(passId).orElseThrow();
    UndoPatch patch = fixture.store.openBeforePatch(undoId).writeUndoPatch(log);
    fixture.store.stagePatch(undoId, patch.fileName());
    fixture.store.resumeMaintenance();
    List<CellRewrite> rewrites = fixture.readLog(undoId).stream().map(LogEntry::rewrite).toList();
    List<CellRewrite> restorable =
        committedLogs.get(passId).stream()
            .map(LogEntry::rewrite)
            .filter(cell -> cell.exception() == null && !live.isSuperseded(cell, passId))
            .filter(
                cell -> live.rows.get(cell.key()).get(cell.column()).history().exception() == null)
            .filter(cell ->
                Objects.equals(
                    Value.ofNullable(live.getRow(cell.key()).get(cell.column())), cell.newValue()))
            .toList();
    assertThat(
            Lists.transform(
                rewrites,
                cell ->
                    Arrays.<Object>asList(
                        cell.key(), cell.column(), cell.oldValue(), cell.newValue())))
        .containsExactlyInAnyOrderElementsOf(
            Lists.transform(
                restorable,
                cell ->
                    Arrays.<Object>asList(
                        cell.key(), cell.column(), cell.newValue(), cell.oldValue())));
    long markCount =
        committedLogs.get(passId).stream()
            .filter(entry -> entry.rewrite().exception() != null)
            .count();
    assertThat(patch.skippedCellCount())
        .isEqualTo(log.getEntryCount() - markCount - restorable.size());
    stagedOperation = new Operation(undoId, live.createCopy(), rewrites);
  }

  /** Rejects about half of a committed patch's decisions, or deletes their exceptions. */
  private void stageReview() {
    long passId = selectElement(List.copyOf(committedLogs.keySet()));
    List<Long> decisionIds =
        committedLogs.get(passId).stream()
            .map(entry -> entry.rewrite().decisionId())
            .filter(_ -> random.nextBoolean())
            .toList();
    List<Integer> determinants = selectColumns();
    var patches =
        new ReviewPatches(fixture.files, DecisionSelector.ofIds(decisionIds), _ -> determinants);
    long reviewId = fixture.addMarker();
    TableSnapshot snapshot = fixture.store.openBeforePatch(reviewId);
    UndoPatch patch =
        random.nextInt(4) == 0
            ? patches.writeExceptionDeletion(snapshot)
            : patches.writeRejection(
                snapshot,
                fixture.store.findRewriteLog(passId).orElseThrow(),
                /* isDryRun= */ false);
    fixture.store.stagePatch(reviewId, patch.fileName());
    fixture.store.resumeMaintenance();
    stagedOperation =
        new Operation(
            reviewId,
            live.createCopy(),
            fixture.readLog(reviewId).stream().map(LogEntry::rewrite).toList());
  }

  private void finishOperation() {
    Operation operation = stagedOperation;
    stagedOperation = null;
    if (random.nextInt(5) == 0) {
      fixture.store.discardOperation(operation.id());
      return;
    }
    fixture.store.recordRepair(operation.id());
    live.repairPosition = operation.id();
    retainVersion();
    fixture.commitOperation(operation.id());
    committedLogs.put(
        operation.id(), live.applyPatch(operation.rewrites(), operation.id(), fixture.position));
    retainedOperations.add(operation);
    if (retainedOperations.size() > RETAINED_COUNT) {
      long operationId = retainedOperations.remove().id();
      if (finalizesLogs) {
        fixture.store.finalizeLog(operationId);
      } else {
        fixture.store.releaseSnapshot(operationId);
      }
    }
  }

  private void retainVersion() {
    long version = fixture.store.getVersion();
    versions.put(version, live.createCopy());
    versions.headMap(version - RETAINED_COUNT).clear();
    fixture.store.releaseVersionsBefore(version - RETAINED_COUNT);
  }

  private void checkAllReads() {
    TableStore store = fixture.store;
    for (List<Value> key : KEYS) {
      assertThat(StoreFixture.toStrings(store.getRow(key, fixture.allColumns)))
          .isEqualTo(live.getRow(key));
    }
    checkSnapshot(store.openVersion(store.getVersion()), live);
    openSnapshots.forEach(this::checkSnapshot);
    openSnapshots.clear();
    versions.forEach((version, expected) -> checkSnapshot(store.openVersion(version), expected));
    Stream.concat(retainedOperations.stream(), Stream.ofNullable(stagedOperation))
        .forEach(this::checkOperation);
    committedLogs.forEach(this::checkLog);
  }

  private void checkOperation(Operation operation) {
    checkSnapshot(fixture.store.openBeforePatch(operation.id()), operation.snapshot());
    TableModel repaired = operation.snapshot().createCopy();
    repaired.applyPatch(operation.rewrites(), operation.id(), 0);
    checkSnapshot(fixture.store.openAfterPatch(operation.id()), repaired);
  }

  private void checkLog(long operationId, List<LogEntry> expected) {
    RewriteLog log = fixture.store.findRewriteLog(operationId).orElseThrow();
    assertThat(log.getEntryCount()).isEqualTo(expected.size());
    assertThat(new HashSet<>(fixture.readLog(operationId))).isEqualTo(new HashSet<>(expected));
    List<Value> key = selectElement(KEYS);
    assertThat(log.findEntries(key))
        .isEqualTo(expected.stream().filter(entry -> entry.rewrite().key().equals(key)).toList());
  }

  private void checkSnapshot(TableSnapshot snapshot, TableModel expected) {
    new SnapshotChecker(fixture, expected, random).checkSnapshot(snapshot);
    List<Value> key = selectElement(KEYS);
    assertThat(StoreFixture.toStrings(snapshot.getRow(key, fixture.allColumns)))
        .isEqualTo(expected.getRow(key));
  }

  private Value drawValue() {
    int number = random.nextInt(-2, 8);
    if (random.nextInt(40) == 0) {
      return Value.of("0".repeat(600));
    }
    return number == -2 ? null : Value.of(number == -1 ? "" : Integer.toString(number));
  }

  private List<Integer> selectColumns() {
    return VALUE_COLUMNS.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
