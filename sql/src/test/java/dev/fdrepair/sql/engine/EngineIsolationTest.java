package dev.fdrepair.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Iterators;
import com.google.common.collect.MoreCollectors;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Queries that crash DuckDB, or ignore its limits, must harm neither the node nor later queries.
 */
@Timeout(180)
class EngineIsolationTest {
  private static final MemoryBudget MEMORY = new MemoryBudget(256 << 20);
  private static final String SCAN = EngineSql.formatScan(0);

  @TempDir private static Path directory;
  private static Path scratchDirectory;
  private static Engine engine;

  @BeforeAll
  static void createEngine() {
    scratchDirectory = directory.resolve("scratch");
    engine = new Engine(scratchDirectory, MEMORY);
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
    assertThat(scratchDirectory).isEmptyDirectory();
    assertThat(MEMORY.getReservedBytes(MemoryPool.SQL)).isZero();
  }

  @Test
  void abortOfTheEngineFailsOnlyItsOpenQueries() throws Exception {
    try (RowStream cursor = execute("SELECT n::text FROM range(100000) t(n)")) {
      ProcessHandle process = findEngineProcess();
      new ProcessBuilder("sh", "-c", "kill -ABRT " + process.pid()).start().waitFor();
      process.onExit().get();

      assertState(SqlState.SERIALIZATION_FAILURE, () -> Iterators.size(cursor.iterator()));
    }
    assertThat(selectCell("SELECT 'a'")).isEqualTo("a");
  }

  @Test
  void scratchDirectoryHasNoSocketThatWouldFailACopy() throws IOException {
    try (var _ = execute("SELECT 'a'");
        Stream<Path> files = Files.walk(scratchDirectory)) {
      assertThat(files).allMatch(Files::isDirectory);
    }
  }

  @Test
  void memoryThatDuckDbDoesNotCountIsLimited() {
    assertState(
        SqlState.OUT_OF_MEMORY,
        () -> selectCell("SELECT length(repeat(n::text, 2000000000))::text FROM range(1, 2) t(n)"));
    assertThat(selectCell("SELECT 'a'")).isEqualTo("a");
  }

  @Test
  void cellBeyondTheNodesPoolIsRefused() {
    assertState(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> selectCell("SELECT repeat('x', 20000000)"));
    assertThat(selectCell("SELECT repeat('x', 2000000)")).hasSize(2_000_000);
  }

  @Test
  void manySubqueriesReachTheMemoryLimitBeforeTheEndOfTheStack() {
    String subqueries =
        IntStream.range(0, 450)
            .mapToObj(index -> "(SELECT '" + index + "')")
            .collect(Collectors.joining(", "));

    assertState(SqlState.OUT_OF_MEMORY, () -> selectCell("SELECT " + subqueries));
  }

  @Test
  void inputThatMeetsAFullPoolFailsOnlyItsQuery() {
    List<RowStream> cursors = new ArrayList<>();
    try {
      // The batch of each open cursor stays pinned in the pool, so that a later one does not fit.
      assertState(
          SqlState.OUT_OF_MEMORY,
          () -> {
            while (true) {
              cursors.add(execute("SELECT left(c0, 1) FROM " + SCAN, 9, _ -> "x".repeat(3 << 20)));
              var _ = cursors.getLast().iterator().next();
            }
          });
      cursors.removeLast().close();
      cursors.removeLast().close();
      assertThat(Iterators.size(cursors.getFirst().iterator())).isEqualTo(8);
    } finally {
      cursors.forEach(RowStream::close);
    }
  }

  @Test
  void resultOfLongCellsIsNotComputedFarAhead() {
    var inputRowCount = new AtomicInteger();
    try (RowStream rows =
        execute(
            "SELECT upper(c0) FROM " + SCAN + " WHERE c0 LIKE '%xx%'",
            1_000,
            _ -> "x".repeat(300_000) + inputRowCount.incrementAndGet())) {
      assertThat(rows.iterator().next()).containsExactly(Value.of("X".repeat(300_000) + 1));
      assertThat(inputRowCount).hasValueLessThan(10);
    }
  }

  @Test
  void cancelledPlanningStopsWithoutFailingOtherQueries() throws Exception {
    String subqueries =
        IntStream.range(0, 95)
            .mapToObj(
                "(SELECT count(*) FROM range(9) c(n) WHERE c.n = t.n AND c.n <> %d)::text"
                    ::formatted)
            .collect(Collectors.joining(", "));
    var planningLatch = new CountDownLatch(1);
    var failure = new CompletableFuture<SqlException>();
    var query =
        new EngineQuery(
            "SELECT %s FROM range(9) t(n) LIMIT %s::int"
                .formatted(subqueries, EngineSql.formatCall("report_planning", List.of())),
            Map.of(),
            ZoneOffset.UTC,
            (_, _) -> {
              planningLatch.countDown();
              return "9";
            });
    try (RowStream cursor = execute("SELECT n::text FROM range(100000) t(n)")) {
      Thread thread =
          Thread.ofPlatform()
              .start(() ->
                  failure.complete(
                      catchThrowableOfType(SqlException.class, () -> engine.execute(query))));
      planningLatch.await();
      thread.interrupt();

      assertThat(failure.get().getState()).isEqualTo(SqlState.QUERY_CANCELED);
      assertThat(Iterators.size(cursor.iterator())).isEqualTo(100_000);
    }
  }

  @Test
  void internalErrorLeavesTheSpillFilesOfOtherQueries() {
    try (RowStream cursor = execute("SELECT md5(n::text) FROM range(2000000) t(n) ORDER BY 1")) {
      var _ = cursor.iterator().next();

      assertState(
          SqlState.INTERNAL_ERROR,
          () ->
              selectCell(
                  "SELECT (SELECT count(*) + (SELECT count(*) FROM range(3) c(n) WHERE c.n = a.n) FROM range(3) b(n) WHERE b.n = a.n)::text FROM range(3) a(n)"));
      assertThat(selectCell("SELECT 'a'")).isEqualTo("a");

      assertThat(Iterators.size(cursor.iterator())).isEqualTo(1_999_999);
    }
  }

  @Test
  void failedStartIsRepeatedByTheNextQuery(@TempDir Path parent) throws IOException {
    Path obstacle = Files.createFile(parent.resolve("scratch"));
    var query = new EngineQuery("SELECT 'a'", Map.of(), ZoneOffset.UTC, (_, _) -> null);
    try (var otherEngine = new Engine(obstacle, MEMORY)) {
      assertState(SqlState.IO_ERROR, () -> otherEngine.execute(query));
      Files.delete(obstacle);

      try (RowStream rows = otherEngine.execute(query)) {
        assertThat(rows.iterator().next()).containsExactly(Value.of("a"));
      }
    }
  }

  @Test
  void libraryAvoidsADirectoryWithoutSpace(@TempDir Path usable) throws IOException {
    Path withoutSpace = Path.of("/proc");

    assertThat(LibraryDirectories.createDirectory(List.of(withoutSpace, usable))).hasParent(usable);
    assertThatThrownBy(() -> LibraryDirectories.createDirectory(List.of(withoutSpace)))
        .hasMessageContaining("/proc");
  }

  private static void assertState(SqlState expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SqlException.class,
            failure ->
                assertThat(failure.getState()).as(failure::toString).isEqualTo(expectedState));
  }

  private static ProcessHandle findEngineProcess() {
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("EngineMain"))
        .collect(MoreCollectors.onlyElement());
  }

  private static String selectCell(String sql) {
    try (RowStream rows = execute(sql)) {
      return String.valueOf(rows.iterator().next().getFirst());
    }
  }

  private static RowStream execute(String sql) {
    return execute(sql, 0, _ -> "");
  }

  private static RowStream execute(String sql, int rowCount, IntFunction<String> cellsByRow) {
    var input =
        new EngineQuery.Input(
            1,
            columns ->
                BatchReader.ofRows(
                    RowStream.of(
                        Iterators.transform(
                            IntStream.range(0, rowCount).iterator(),
                            row -> List.of(Value.of(cellsByRow.apply(row))))),
                    columns));
    return engine.execute(new EngineQuery(sql, Map.of(0, input), ZoneOffset.UTC, (_, _) -> null));
  }
}
