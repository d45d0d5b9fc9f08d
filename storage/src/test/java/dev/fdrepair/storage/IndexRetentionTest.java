package dev.fdrepair.storage;

import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.fdrepair.core.table.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexRetentionTest {
  private static final int ZIP_COLUMN = 1;

  @Test
  void compactionIndexesTheSegmentsThatItRewrites() {
    var fixture = new StoreFixture();
    fixture.loadRows(
        IntStream.range(0, 160).mapToObj(id -> createRow("id" + id, "zip" + id, "city")).toList());
    fixture.store.setIndexedColumns(List.of(ZIP_COLUMN));
    fixture.scheduler.runTasks();
    List<Object> indexedBaseIds =
        Lists.transform(fixture.store.openLive().getBatches(), RowBatch::getBaseId);

    fixture.runPass(2, "a value that makes the deltas larger than their segments ".repeat(200));
    List<RowBatch> compactedBatches = new ArrayList<>();
    fixture.compactionListener =
        () -> compactedBatches.addAll(fixture.store.openLive().getBatches());
    fixture.scheduler.runTasks();

    assertThat(compactedBatches)
        .isNotEmpty()
        .allMatch(batch -> batch.findIndex(ZIP_COLUMN) != null)
        .map(RowBatch::getBaseId)
        .doesNotContainAnyElementsOf(indexedBaseIds);
  }
}
