package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.load.LoadWriter;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SchemaChangeTest {
  private final StoreFixture fixture = new StoreFixture();

  @Test
  void readsSegmentsThatHaveMoreOrFewerColumnsThanTheSchema() {
    fixture.loadRows(List.of(StoreFixture.createRow("a", "1", "x")));
    Schema schema = fixture.files.getSchema();
    List<String> names = Stream.concat(schema.columnNames().stream(), Stream.of("added")).toList();
    TableStore wide =
        fixture.store.reopenWithSchema(
            new Schema(names, schema.keyColumns(), schema.partitionColumns()));
    fixture.store.close();
    var options = new LoadOptions(fixture.allColumns, DuplicatePolicy.ERROR, OptionalInt.empty());
    try (var writer = new LoadWriter(wide.getFiles(), options, _ -> {})) {
      StoreFixture.addRow(writer, StoreFixture.createRow("b", "2", "y"), 0);
      wide.stageLoad(100, writer.finish().fileName());
    }
    wide.commitOperation(100, wide.getVersion() + 1, 1000, 1000);

    assertThat(wide.getRow(StoreFixture.createKey("a"), List.of(2, 3)))
        .containsExactly(Value.of("x"), null);
    fixture.store = wide.reopenWithSchema(schema);
    wide.close();
    assertThat(fixture.scanLiveRows())
        .containsExactlyInAnyOrder(
            StoreFixture.createRow("a", "1", "x"), StoreFixture.createRow("b", "2", "y"));
  }
}
