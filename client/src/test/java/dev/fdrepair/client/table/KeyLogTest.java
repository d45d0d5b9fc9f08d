package dev.fdrepair.client.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.core.env.FileSystemDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyLogTest {
  @Test
  void returnsSpilledAndBufferedChunksAfterEveryAppend() {
    List<RowChunk> expected = new ArrayList<>();
    try (var log = new KeyLog(new FileSystemDisk(), 10)) {
      for (int rowCount = 0; rowCount < 20; rowCount++) {
        expected.add(RowChunk.newBuilder().setRowCount(rowCount).build());
        log.appendChunk(expected.getLast());
        List<RowChunk> actual = new ArrayList<>();
        log.forEachChunk(actual::add);

        assertThat(actual).isEqualTo(expected);
      }
    }
  }
}
