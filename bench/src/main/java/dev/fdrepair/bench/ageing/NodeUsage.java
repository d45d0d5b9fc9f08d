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

/**
 * What one node process holds on Linux.
 *
 * @param residentBytes without the pages of files
 * @param mappedFileCount the mappings of files in the data directory, deleted ones too
 */
record NodeUsage(
    long fileCount,
    long diskBytes,
    long threadCount,
    long descriptorCount,
    long mappingCount,
    long mappedFileCount,
    long residentBytes) {
  static NodeUsage measureNode(LocalNode node) throws IOException {
    Path process = Path.of("/proc", getPid(node));
    List<String> mappings = Files.readAllLines(process.resolve("maps"));
    String residentLine =
        Files.readAllLines(process.resolve("status")).stream()
            .filter(line -> line.startsWith("RssAnon:"))
            .findFirst()
            .orElseThrow();
    // Unlike Files.walk, this traversal tolerates files that the node deletes meanwhile.
    List<File> files =
        Streams.stream(fileTraverser().breadthFirst(node.getDataDirectory().toFile()))
            .filter(File::isFile)
            .toList();
    return new NodeUsage(
        files.size(),
        files.stream().mapToLong(File::length).sum(),
        countEntries(process.resolve("task")),
        countEntries(process.resolve("fd")),
        mappings.size(),
        mappings.stream().filter(line -> line.contains(node.getDataDirectory().toString())).count(),
        Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(residentLine)) << 10);
  }

  /** Counts only reachable objects: the class histogram follows a full collection. */
  static long measureHeapBytes(LocalNode node) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process = new ProcessBuilder(jcmd, getPid(node), "GC.class_histogram").start();
    String histogram = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    return Long.parseLong(Splitter.on(CharMatcher.whitespace()).splitToList(histogram).getLast());
  }

  private static long countEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.count();
    }
  }

  private static String getPid(LocalNode node) {
    return Long.toString(node.findProcess().orElseThrow().pid());
  }
}
