package dev.fdrepair.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.server.shard.proto.StoredTable;
import dev.fdrepair.server.shard.state.RowSizeLimit;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.row.Cell;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures the work of reads by their allocations, which do not depend on the machine's load. */
class ReadCostTest {
  private static final int COLUMN_COUNT = 2_000;
  private static final int TERM_COUNT = 1_000;
  private static final int MAX_COST_FACTOR = 15;
  private static final Schema SCHEMA =
      Schema.of(
          IntStream.range(0, COLUMN_COUNT).mapToObj(column -> "c" + column).toList(),
          List.of("c0"),
          List.of());
  private static final List<Integer> COLUMNS = IntStream.range(1, COLUMN_COUNT).boxed().toList();
  private static final List<Value> VALUES =
      COLUMNS.stream().map(column -> Value.of("v" + column)).toList();
  private static final List<Value> KEY = List.of(Value.of("key"));

  private final Environment environment = Environment.createReal();
  private final ShardTable table;

  ReadCostTest(@TempDir Path directory) {
    table =
        ShardTable.open(
            new TableFiles(environment, directory, SCHEMA),
            new FollowerHost(),
            StoredTable.getDefaultInstance());
    table
        .store()
        .putRow(
            KEY,
            COLUMNS.stream().map(column -> new Cell(column, VALUES.get(column - 1))).toList(),
            1,
            1);
  }

  @AfterEach
  void closeTable() {
    table.store().close();
    environment.close();
  }

  @Test
  void getOfAllColumnsFindsItsRowOnce() {
    GetRequest request =
        GetRequest.newBuilder().addKeys(CellWriter.encodeCells(KEY)).addAllColumns(COLUMNS).build();
    var expectedCells = CellWriter.encodeCells(VALUES);
    try (MemoryAccount memory = environment.memory().openAccount(MemoryPool.REQUESTS)) {
      assertSimilarCost(
          () ->
              assertThat(RowService.readRows(table, null, request, memory).getCells())
                  .isEqualTo(expectedCells),
          this::readWholeRow);
    }
  }

  @Test
  void checkOfARowsSizeFindsItOnce() {
    int maxRowBytes = 2 * COLUMN_COUNT;

    assertSimilarCost(
        () ->
            assertThat(
                    RowSizeLimit.isExceededByLoad(
                        table.store(),
                        COLUMN_COUNT,
                        () -> KEY,
                        List.of(1),
                        new int[] {10},
                        maxRowBytes))
                .isTrue(),
        this::readWholeRow);
  }

  @Test
  void comparisonsOfOneColumnDecodeItOnce() {
    String text = "m".repeat(1 << 20);
    table.store().putRow(KEY, List.of(new Cell(1, Value.of(text))), 2, 2);
    Runnable baseline = createScan(Filter.lessThan("c1", "a"), 0);

    assertSimilarCost(
        createScan(Filter.anyOf(createTerms(i -> Filter.equalTo("c1", "a" + i))), 0), baseline);
    assertSimilarCost(
        createScan(
            Filter.anyOf(createTerms(i -> Filter.equalTo("c1", i == TERM_COUNT ? text : "a" + i))),
            1),
        baseline);
    assertSimilarCost(
        createScan(
            Filter.anyOf(createTerms(i -> Filter.lessThan("c1", i == TERM_COUNT ? "z" : "a" + i))),
            1),
        baseline);
    assertSimilarCost(
        createScan(
            Filter.allOf(createTerms(i -> Filter.lessThan("c1", i == TERM_COUNT ? "a" : "z" + i))),
            0),
        baseline);
    assertSimilarCost(
        createScan(Filter.allOf(createTerms(i -> Filter.equalTo("c1", "a" + i).negate())), 1),
        baseline);
  }

  private Runnable createScan(Filter filter, int expectedRowCount) {
    RowBatch batch = table.store().openLive().getBatches().getFirst();
    RowFilter compiled = RowFilter.compile(filter.toMessage(SCHEMA), SCHEMA);
    return () ->
        assertThat(compiled.findMatchingRows(batch).cardinality()).isEqualTo(expectedRowCount);
  }

  private static List<Filter> createTerms(IntFunction<Filter> factory) {
    return IntStream.rangeClosed(1, TERM_COUNT).mapToObj(factory).toList();
  }

  private void readWholeRow() {
    assertThat(table.store().getRow(KEY, COLUMNS)).isEqualTo(VALUES);
  }

  private static void assertSimilarCost(Runnable actual, Runnable baseline) {
    assertThat(measureAllocatedBytes(actual))
        .isLessThan(MAX_COST_FACTOR * measureAllocatedBytes(baseline));
  }

  /** Ignores the first run, which loads classes. */
  private static long measureAllocatedBytes(Runnable action) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    action.run();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - initialBytes;
  }

  private static final class FollowerHost implements StoreHost {
    @Override
    public void reportCorruptFile(String name) {}

    @Override
    public void releaseFiles(List<String> names) {}

    @Override
    public boolean isLeader() {
      return false;
    }

    @Override
    public CompletableFuture<?> proposeCompactionBegin() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> proposeCompactionFinish(
        long beginPosition, String baseFileName, List<String> fileNames) {
      throw new UnsupportedOperationException();
    }
  }
}
