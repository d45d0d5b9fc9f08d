package dev.fdrepair.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the engine's own guards, which the planner's generated SQL never reaches. */
class EngineTest {
  @TempDir private static Path directory;
  private static Engine engine;

  @BeforeAll
  static void createEngine() {
    engine = new Engine(directory.resolve("spill"), new MemoryBudget(256 << 20));
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT content FROM read_text('%s/secret.txt')",
        "SELECT file FROM glob('%s/*')",
        "COPY (SELECT 1) TO '%s/written.csv'",
        "ATTACH '%s/written.db'",
        "LOAD '%s/secret.txt'",
        "SET enable_external_access = true",
        "SET temp_directory = '%s'",
        "SET memory_limit = '100GB'"
      })
  void sqlReachesNoFileOrSetting(String template) throws IOException {
    Files.writeString(directory.resolve("secret.txt"), "secret");

    assertThatThrownBy(() -> execute(template.replace("%s", directory.toString())))
        .hasMessageMatching(".*(disabled|locked).*");
    assertThat(directory).isDirectoryNotContaining("glob:**written*");
  }

  @Test
  void sqlReachesNoAddress() throws IOException {
    try (var server =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      server.configureBlocking(false);
      String url = "http://127.0.0.1:" + server.socket().getLocalPort();

      assertThatThrownBy(() -> execute("SELECT content FROM read_text('" + url + "/a')"))
          .isInstanceOf(SqlException.class);
      assertThatThrownBy(() -> execute("INSTALL example FROM '" + url + "'"))
          .isInstanceOf(SqlException.class);
      assertThat(server.accept()).isNull();
    }
  }

  @Test
  void sortBeyondTheMemoryLimitSpills() {
    assertThat(execute("SELECT md5(n::text) FROM range(2000000) t(n) ORDER BY 1"))
        .isEqualTo(2_000_000);
  }

  @Test
  void inputThatCanChangeIsScannedOnlyOnce() {
    String scan = EngineSql.formatScan(0);

    assertThat(executeWithSingleScan("SELECT max(c0) OVER (PARTITION BY c0) FROM " + scan)).isOne();
    assertThatThrownBy(() ->
            executeWithSingleScan(
                "SELECT c0 FROM %s UNION ALL SELECT c0 || 'x' FROM %<s WHERE c0 <> ''"
                    .formatted(scan)))
        .hasMessageContaining("scans one reference to a table twice");
  }

  private int executeWithSingleScan(String sql) {
    var input =
        new EngineQuery.Input(
            1,
            columns ->
                BatchReader.ofRows(RowStream.of(List.of(SqlType.formatRow("cell"))), columns));
    return execute(sql, Map.of(0, SingleScan.restrictInput(input)));
  }

  private int execute(String sql) {
    return execute(sql, Map.of());
  }

  private int execute(String sql, Map<Integer, EngineQuery.Input> inputs) {
    try (RowStream rows =
        engine.execute(new EngineQuery(sql, inputs, ZoneOffset.UTC, PureFunctions::callFunction))) {
      return Iterators.size(rows.iterator());
    }
  }
}
