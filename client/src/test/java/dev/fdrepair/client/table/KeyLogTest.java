package dev.fdrepair.client.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyLogTest {
  @Test
  void fullDiskFailsOnlyARead() {
    Disk fullDisk =
        Reflection.newProxy(
            Disk.class,
            (_, _, _) -> {
              throw new UncheckedIOException(new IOException("No space left on device"));
            });
    try (var log = new KeyLog(fullDisk, 1)) {
      log.appendChunk(RowChunk.newBuilder().setRowCount(1).build());
      log.appendChunk(RowChunk.newBuilder().setRowCount(2).build());

      assertThat(log.isComplete()).isFalse();
      assertThatThrownBy(() -> log.forEachChunk(_ -> {}))
          .hasMessageContainingAll("must be repeated", "No space left");
    }
  }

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
