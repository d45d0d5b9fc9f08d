package dev.fdrepair.bench.ageing;

import static com.google.common.io.Files.fileTraverser;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import dev.fdrepair.cli.cluster.LocalNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What one node process holds on Linux. {@code heapBytes} counts only reachable objects. */
record NodeUsage(long fileCount, long diskBytes, long threadCount, long heapBytes) {
  static NodeUsage measureNode(LocalNode node) throws IOException {
    String pid = Long.toString(node.findProcess().orElseThrow().pid());
    try (Stream<Path> threads = Files.list(Path.of("/proc", pid, "task"))) {
      // Unlike Files.walk, this traversal tolerates files that the node deletes meanwhile.
      List<File> files =
          Streams.stream(fileTraverser().breadthFirst(node.getDataDirectory().toFile()))
              .filter(File::isFile)
              .toList();
      return new NodeUsage(
          files.size(),
          files.stream().mapToLong(File::length).sum(),
          threads.count(),
          measureHeapBytes(pid));
    }
  }

  /** The class histogram follows a full collection, and ends with the total size. */
  private static long measureHeapBytes(String pid) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process = new ProcessBuilder(jcmd, pid, "GC.class_histogram").start();
    String histogram = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    return Long.parseLong(Splitter.on(CharMatcher.whitespace()).splitToList(histogram).getLast());
  }
}
