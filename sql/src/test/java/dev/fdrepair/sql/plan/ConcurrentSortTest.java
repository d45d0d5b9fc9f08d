package dev.fdrepair.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentSortTest {
  private static final int QUERY_COUNT = 16;
  private static final int ROW_COUNT = 60_000;

  @Test
  void sortsThatExceedTheEnginesMemoryTogetherAllComplete(@TempDir Path directory)
      throws InterruptedException {
    try (var queries = new MemoryQueries(directory);
        var executor = Executors.newFixedThreadPool(QUERY_COUNT)) {
      queries.setCells(
          IntStream.range(0, ROW_COUNT)
              .mapToObj(row -> row + "x".repeat(150))
              .toArray(String[]::new));
      Callable<String> sort =
          () ->
              queries.selectCells(
                  "SELECT max(p) FROM (SELECT row_number() OVER (ORDER BY v) p FROM t) s");

      assertThat(executor.invokeAll(Collections.nCopies(QUERY_COUNT, sort)))
          .map(Future::get)
          .containsOnly(String.valueOf(ROW_COUNT));
    }
  }
}
