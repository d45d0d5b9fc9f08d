package dev.fdrepair.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.io.RowWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetWriterMemoryTest {
  private static final long MAX_BUFFER_BYTES = 30 << 20;

  @Test
  void rowOfManyColumnsFitsInTheLimitOfItsWriter(@TempDir Path directory) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    List<String> columnNames = IntStream.range(0, 4_000).mapToObj(column -> "c" + column).toList();
    try (RowWriter writer =
        FileFormats.PARQUET
            .limitBuffers(MAX_BUFFER_BYTES)
            .createWriter(directory.resolve("part.parquet"), columnNames)) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();

      writer.writeRow(Collections.nCopies(columnNames.size(), Value.of("cell")));

      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
          .isLessThan(MAX_BUFFER_BYTES);
    }
  }
}
