package dev.fdrepair.bench.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RowProviderTest {
  /** A load asks for the column names in one call, which has a timeout. */
  @Test
  void columnNamesNeedNoRows() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    Map<String, String> arguments =
        new HashMap<>(Map.of("workload", "random", "rows", "3000000", "seed", "1"));

    assertThat(new GeneratedRowProvider().openShard(arguments, 0, 1).getColumnNames())
        .startsWith("id");
    arguments.putAll(Map.of("feed", "0", "feeds", "1", "nights", "1"));
    assertThat(new FeedRowProvider().openPart(arguments, 0, 1).getColumnNames()).startsWith("id");

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(50 << 20);
  }
}
