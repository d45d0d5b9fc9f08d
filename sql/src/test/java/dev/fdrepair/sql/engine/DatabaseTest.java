package dev.fdrepair.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.sql.relation.RowStream;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
  /** Without a limit of ours, DuckDB takes 90% when it first spills. */
  @Test
  void spillLimitIsHalfOfTheFreeSpace(@TempDir Path directory) {
    String sql =
        """
        SELECT parse_formatted_bytes(current_setting('max_temp_directory_size'))::text
        FROM (SELECT md5(n::text) FROM range(2000000) t(n) ORDER BY 1 OFFSET 1999999)\
        """;
    try (var engine = new Engine(directory, new MemoryBudget(256 << 20));
        RowStream rows =
            engine.execute(new EngineQuery(sql, Map.of(), ZoneOffset.UTC, (_, _) -> null))) {
      assertThat(Long.parseLong(String.valueOf(rows.iterator().next().getFirst())))
          .isCloseTo(directory.toFile().getUsableSpace() / 2, withinPercentage(40));
    }
  }
}
