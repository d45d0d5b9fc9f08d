package dev.fdrepair.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.registry.Workloads;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Published figures name their seeds, so the digests in this class must never change. */
class WorkloadsTest {
  @Test
  void insurerSeedKeepsItsTable() {
    var parameters =
        Map.of("error-rate", "0.05", "placeholder-share", "0.02", "repeated-error-rate", "0.01");
    assertThat(computeDigest(Workloads.createWorkload("insurer", 20_000, 5, parameters)))
        .startsWith("31ed23ff390e5fa9");
  }

  @ParameterizedTest
  @CsvSource({"3, 59792ad6b6cfd7ee", "4, 5cbcf5e162914080", "8, 85e48cbf70f188ac"})
  void randomSeedKeepsItsTable(long seed, String expectedDigest) {
    assertThat(computeDigest(Workloads.createWorkload("random", 5_000, seed, Map.of())))
        .startsWith(expectedDigest);
  }

  @ParameterizedTest
  @ValueSource(strings = {"insurer", "claims", "random", "logistics", "hierarchy"})
  void cleanRowsSatisfyTheRules(String name) {
    Workload workload = Workloads.createWorkload(name, 3_000, 1, Map.of());
    List<Value[]> rows =
        LongStream.range(0, workload.getRowCount()).mapToObj(workload::getCleanRow).toList();
    for (Rule rule : workload.parseRules().rules()) {
      Map<List<Value>, Value[]> firstRowByKey = new HashMap<>();
      for (Value[] row : rows) {
        List<Value> key = rule.determinant().stream().map(column -> row[column]).toList();
        if (!key.contains(null)
            && rule.conditions().stream()
                .allMatch(condition -> condition.matchesCell(row[condition.column()]))) {
          assertThat(row[rule.dependent()])
              .as(rule.text())
              .isEqualTo(firstRowByKey.computeIfAbsent(key, _ -> row)[rule.dependent()]);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"hot-zip-share, zip, 00515", "placeholder-share, phone, 000-000-0000"})
  void skewParameterSetsTheShareOfOneValue(String parameter, String columnName, String value) {
    Workload workload =
        Workloads.createWorkload("insurer", 4_000_000_000L, 1, Map.of(parameter, "0.3"));
    int column = workload.getSchema().getColumnIndex(columnName);
    assertThat(
            LongStream.range(0, 10_000)
                .filter(id -> Value.of(value).equals(workload.getDirtyRow(id)[column]))
                .count())
        .isBetween(2_800L, 3_200L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, 4_000_000_000L})
  void claimsHaveSeventyRulesAndOnePercentDirtyRows(long rowCount) {
    Workload workload = Workloads.createWorkload("claims", rowCount, 1, Map.of());
    assertThat(workload.parseRules().rules()).hasSizeBetween(65, 75);
    assertThat(
            LongStream.range(rowCount - 20_000, rowCount)
                .filter(id -> !Arrays.equals(workload.getDirtyRow(id), workload.getCleanRow(id)))
                .count())
        .isBetween(140L, 260L);
  }

  @Test
  void refusesUnknownNamesAndValuesOutOfRange() {
    assertThatThrownBy(() -> Workloads.createWorkload("bank", 1, 1, Map.of()))
        .hasMessageContainingAll("bank", "insurer");
    assertThatThrownBy(() -> Workloads.createWorkload("insurer", 1, 1, Map.of("errors", "0")))
        .hasMessageContainingAll("errors", "error-rate");
    assertThatThrownBy(() -> Workloads.createWorkload("insurer", 1, 1, Map.of("error-rate", "2")))
        .hasMessageContaining("[0, 1]");
    assertThatThrownBy(() -> Workloads.createWorkload("random", 0, 1, Map.of()))
        .hasMessageContaining("row count");
  }

  /** Returns the SHA-256 digest of the rules followed by the dirty table as CSV. */
  private static String computeDigest(Workload workload) {
    Hasher hasher = Hashing.sha256().newHasher().putString(workload.getRulesText(), UTF_8);
    hasher.putString(String.join(",", workload.getSchema().columnNames()) + "\n", UTF_8);
    var row = new RowBuffer();
    for (long id = 0; id < workload.getRowCount(); id++) {
      workload.generateDirtyRow(id, row);
      hasher.putString(String.join(",", row.toStrings()) + "\n", UTF_8);
    }
    return hasher.hash().toString();
  }
}
