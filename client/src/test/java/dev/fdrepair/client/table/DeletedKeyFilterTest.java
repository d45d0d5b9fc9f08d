package dev.fdrepair.client.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedKeyFilterTest {
  private static final Schema SCHEMA = Schema.of(List.of("name", "id"), List.of("id"), List.of());

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 60_000})
  void removesExactlyTheDeletedKeys(int deletedCount) {
    List<Row> rows = new ArrayList<>();
    MemoryAccount memory = MemoryAccount.createUnlimited();
    try (var filter = new DeletedKeyFilter(SCHEMA, new FileSystemDisk(), memory)) {
      IntStream.range(0, deletedCount).forEach(id -> filter.addDeletedRow(createRow(id)));
      IntStream.range(0, deletedCount + 100)
          .forEach(id -> rows.addAll(filter.filterRow(createRow(id))));
      rows.addAll(filter.takeDeferredRows());

      assertThat(memory.getReservedBytes() > 0).isEqualTo(deletedCount > 10);
    }

    assertThat(rows)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(deletedCount, deletedCount + 100)
                .mapToObj(DeletedKeyFilterTest::createRow)
                .toList());
    assertThat(memory.getReservedBytes()).isZero();
  }

  private static Row createRow(int id) {
    return new Row(
        SCHEMA.columnNames(), List.of(Value.of("name"), Value.of("%040d".formatted(id))));
  }
}
