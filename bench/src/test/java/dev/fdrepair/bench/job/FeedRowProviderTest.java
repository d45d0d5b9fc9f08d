package dev.fdrepair.bench.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedRowProviderTest {
  private static final int PART_COUNT = 3;

  private final Set<Long> ids = new HashSet<>();
  private int dirtyRowCount;
  private int partialRowCount;

  @ParameterizedTest
  @ValueSource(strings = {"insurer", "claims"})
  void feedsUpsertFivePercentOfTheRowsAndCorruptOnePercent(String name) {
    var arguments = Map.of("workload", name, "rows", "120000", "seed", "1");
    Workload workload = new NightlyWorkload(WorkloadOptions.createWorkload(arguments), 30, 1);
    for (NodeSource feed : FeedRowProvider.createFeeds(arguments, 30, 1).getFirst()) {
      for (int part = 0; part < PART_COUNT; part++) {
        RowSource source = new FeedRowProvider().openPart(feed.arguments(), part, PART_COUNT);
        List<String> columns = source.getColumnNames();
        source.readSplit(
            0,
            (buffer, offsets, lengths, _) ->
                countRow(workload, columns, RowBuilder.copyCells(buffer, offsets, lengths)));
      }
    }
    assertThat(ids).hasSize(6_120).filteredOn(id -> id >= 120_000).hasSize(120);
    assertThat(partialRowCount).isEqualTo(3_000);
    assertThat(dirtyRowCount).isBetween(1_100, 1_300);
  }

  @ParameterizedTest
  @ValueSource(strings = {"insurer", "claims"})
  void realChangesAndInsertsKeepEveryRule(String name) {
    Workload day =
        WorkloadOptions.createWorkload(Map.of("workload", name, "rows", "30000", "seed", "1"));
    var night = new NightlyWorkload(day, 30, 1);
    List<Rule> rules = day.parseRules().rules();
    Map<List<Object>, Optional<Value>> valuesByGroup = new HashMap<>();
    int changedRowCount = 0;
    for (long id = 0; id < night.getRowCount(); id++) {
      Value[] row = night.getCleanRow(id);
      Value[] oldRow = id < day.getRowCount() ? day.getCleanRow(id) : row;
      changedRowCount +=
          rules.stream()
                  .anyMatch(
                      rule -> !Objects.equals(row[rule.dependent()], oldRow[rule.dependent()]))
              ? 1
              : 0;
      for (Rule rule : rules) {
        List<Value> key = rule.determinant().stream().map(column -> row[column]).toList();
        if (!key.stream().allMatch(Objects::nonNull)) {
          continue;
        }
        Optional<Value> value = Optional.ofNullable(row[rule.dependent()]);
        assertThat(valuesByGroup.computeIfAbsent(List.of(rule.index(), key), _ -> value))
            .isEqualTo(value);
      }
    }
    assertThat(changedRowCount).isBetween(15, 45);
  }

  @Test
  void eachNightDeliversExactlyTheRowsThatItChanges() {
    Workload day =
        WorkloadOptions.createWorkload(Map.of("workload", "insurer", "rows", "3000", "seed", "1"));
    Workload before = day;
    for (int nightCount = 1; nightCount <= 22; nightCount++) {
      var after = new NightlyWorkload(day, 30, nightCount);
      Set<Long> changedIds = new HashSet<>();
      for (long id = 0; id < after.getRowCount(); id++) {
        if (id >= before.getRowCount()
            || !Arrays.equals(before.getCleanRow(id), after.getCleanRow(id))) {
          changedIds.add(id);
        }
      }
      assertThat(
              IntStream.range(0, 30)
                  .boxed()
                  .flatMap(feed -> new FeedRows(after, feed, 0, 1).streamIds(0).boxed()))
          .hasSize(153)
          .containsExactlyInAnyOrderElementsOf(changedIds);
      before = after;
    }
  }

  private void countRow(Workload workload, List<String> columns, List<@Nullable Value> cells) {
    Schema schema = workload.getSchema();
    long id = Long.parseLong(String.valueOf(cells.getFirst()));
    @Nullable Value[] cleanRow = workload.getCleanRow(id);
    boolean isClean =
        IntStream.range(0, cells.size())
            .allMatch(index ->
                Objects.equals(
                    cells.get(index), cleanRow[schema.getColumnIndex(columns.get(index))]));
    assertThat(ids.add(id)).as("row %d is in one feed", id).isTrue();
    dirtyRowCount += isClean ? 0 : 1;
    partialRowCount += cells.size() < cleanRow.length ? 1 : 0;
  }
}
