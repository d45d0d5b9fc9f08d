package dev.fdrepair.repair.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WorkingTableTest {
  private static final int ZIP = 1;
  private static final int CITY = 2;
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "zip", "city", "updated"), List.of("id"), List.of());
  private static final String RULES =
      """
      zip -> city
      ignore zip = '00000'
      trust city = 'Boston' weight 3
      prefer latest updated for city
      """;
  private static final RewriteCause CAUSE =
      new RewriteCause(
          7,
          0,
          RewriteReason.VOTE,
          new Explanation("", List.of(), 0, List.of()),
          Decision.fromClass(0, 0, 0, null),
          0);

  private final WorkingTable table =
      new WorkingTable(
          SCHEMA,
          RulesParser.parseRules("rules", RULES, SCHEMA),
          List.of(
              createBatch("a,02134,Boston,2026-01-02", "b,02134,Bostn,2026-01-01"),
              createBatch(),
              createBatch("c,00000,Salem,never")));

  @Test
  void emitsTheLastRewriteOfACellInItsBatch() {
    table.setValue(2, CITY, Value.of("Lynn"), CAUSE);
    table.setValue(2, CITY, null, CAUSE);

    assertThat(table.getValue(2, CITY)).isNull();
    assertThat(table.getRewrites()).extracting(List::size).containsExactly(0, 0, 1);
    assertThat(table.getRewrites().get(2))
        .extracting(Rewrite::row, Rewrite::column, Rewrite::newValue)
        .containsExactly(tuple(0, CITY, null));
  }

  @Test
  void restoringTheSnapshotValueRemovesTheRewrite() {
    table.setValue(0, CITY, Value.of("Lynn"), CAUSE);
    table.setValue(0, CITY, Value.of("Boston"), CAUSE);

    assertThat(table.getRewrites()).allMatch(List::isEmpty);
  }

  @Test
  void nullOrIgnoredKeyIsInNoGroup() {
    table.setValue(1, ZIP, null, CAUSE);

    assertThat(table.getKey(0, List.of(ZIP), List.of())).containsExactly(Value.of("02134"));
    assertThat(table.getKey(1, List.of(ZIP), List.of())).isNull();
    assertThat(table.getKey(2, List.of(ZIP), List.of())).isNull();
  }

  @Test
  void weightComesFromTheSnapshot() {
    table.setValue(1, CITY, Value.of("Boston"), CAUSE);

    assertThat(table.getWeight(0)).isEqualTo(3);
    assertThat(table.getWeight(1)).isEqualTo(1);
  }

  @Test
  void recencyFollowsParsableTimestamps() {
    assertThat(table.getRecency(0, CITY))
        .isGreaterThan(table.getRecency(1, CITY))
        .isLessThan(Recency.fromEditTime(1));
    assertThat(table.getRecency(2, CITY)).isEqualTo(Recency.NONE);
  }

  @Test
  void cursorReadsLongRowsInSmallChunks() {
    IntFunction<String> getCity = row -> row + "x".repeat(row % 50 < 20 ? 200_000 : 1);
    int[] rows = IntStream.range(0, 200).toArray();
    var snapshot =
        new Snapshot(
            List.of(
                createBatch(
                    Arrays.stream(rows)
                        .mapToObj(row -> row + ",0," + getCity.apply(row) + ",0")
                        .toArray(String[]::new))));
    var cursor = new RowCursor(snapshot, BitSet.valueOf(new long[] {0b1111}), rows);

    for (int row : rows) {
      assertThat(cursor.advanceRow()).isTrue();
      assertThat(cursor.getValue(CITY)).isEqualTo(Value.of(getCity.apply(row)));
      assertThat(cursor.getEncodedValue(CITY).array().length).isLessThan(3 << 20);
    }
    assertThat(cursor.advanceRow()).isFalse();
  }

  private static HeapRowBatch createBatch(String... lines) {
    return HeapRowBatch.of(
        SCHEMA.getColumnCount(),
        Arrays.stream(lines)
            .map(line -> Arrays.stream(line.split(",")).map(Value::of).toArray(Value[]::new))
            .toList());
  }
}
