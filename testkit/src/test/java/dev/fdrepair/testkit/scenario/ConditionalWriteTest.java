package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares atomic writes whose mutations depend on each other with a model. */
class ConditionalWriteTest {
  private static final List<String> COLUMNS = List.of("id", "a", "b");
  private static final List<String> VALUES = List.of("0", "1");

  private final Random random = new Random(1);

  @Test
  void conditionsSeeTheEarlierMutationsOfTheirWrite() {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.admin.createTable(TABLE, Schema.of(COLUMNS, List.of("id"), List.of()));
      Table table = fixture.client.openTable(TABLE);
      Map<String, Map<String, String>> rows = new HashMap<>();
      for (int write = 0; write < 2_000; write++) {
        Map<String, Map<String, String>> pendingRows = new HashMap<>(rows);
        List<Mutation> mutations = new ArrayList<>();
        boolean isApplied = true;
        for (int count = random.nextInt(5); count >= 0 && isApplied; count--) {
          isApplied = addMutation(pendingRows, mutations);
        }
        assertThat(table.writeAll(mutations).isApplied())
            .as("write %d", write)
            .isEqualTo(isApplied);
        rows = isApplied ? pendingRows : rows;
      }
    }
  }

  /** Applies a random mutation to {@code rows}, and returns whether its condition holds. */
  private boolean addMutation(Map<String, Map<String, String>> rows, List<Mutation> mutations) {
    String id = selectItem(VALUES);
    Map<String, String> row = rows.get(id);
    if (random.nextInt(4) == 0) {
      mutations.add(Mutation.delete(Key.of(id)));
      return rows.remove(id) != null;
    }
    String column = selectItem(COLUMNS.subList(1, COLUMNS.size()));
    String value = selectItem(VALUES);
    Map<String, String> newRow = new HashMap<>(row == null ? Map.of("id", id) : row);
    newRow.put(column, value);
    rows.put(id, newRow);
    if (row == null) {
      mutations.add(Mutation.insert(Key.of(id)).set(column, value));
      return true;
    }
    String testedColumn = selectItem(COLUMNS);
    String expectedValue = random.nextInt(3) == 0 ? selectItem(VALUES) : row.get(testedColumn);
    mutations.add(
        Mutation.update(Key.of(id))
            .set(column, value)
            .onlyIf(
                expectedValue == null
                    ? Filter.isNull(testedColumn)
                    : Filter.equalTo(testedColumn, expectedValue)));
    return Objects.equals(expectedValue, row.get(testedColumn));
  }

  private String selectItem(List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
