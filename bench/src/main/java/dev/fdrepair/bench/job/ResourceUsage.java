package dev.fdrepair.bench.job;

import com.google.common.io.Files;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.storage.file.FileKind;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The mean memory and disk use of a local cluster's nodes.
 *
 * @param liveHeapBytes the heap that is reachable after a full collection
 * @param dataBytes the data directory without the rewrite log
 */
record ResourceUsage(long liveHeapBytes, long dataBytes, long rewriteLogBytes) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

  static ResourceUsage measureNodes(List<NodeStatus> nodes) {
    long heapBytes = 0;
    long totalBytes = 0;
    long patchBytes = 0;
    for (NodeStatus node : nodes) {
      // jcmd would read pid 0 as every JVM, and a remote node's pid as an unrelated process.
      if (node.getPid() == 0 || NodeAddress.parse(node.getAddress()).requiresTls()) {
        throw new FdRepairException(
            ErrorCode.UNAVAILABLE,
            "node " + node.getId() + " is down or not on a loopback address");
      }
      heapBytes += measureLiveHeap(node.getPid());
      // Unlike Files.size, File.length tolerates files that the node deletes meanwhile.
      for (File file : Files.fileTraverser().breadthFirst(new File(node.getDataDirectory()))) {
        long byteCount = file.length();
        totalBytes += byteCount;
        patchBytes += file.getName().endsWith(FileKind.PATCH.getSuffix()) ? byteCount : 0;
      }
    }
    return new ResourceUsage(
        heapBytes / nodes.size(),
        (totalBytes - patchBytes) / nodes.size(),
        patchBytes / nodes.size());
  }

  String formatSummary() {
    return "per node: heap %.0f MB, data %.0f MB, rewrite log %.1f MB"
        .formatted(liveHeapBytes / 1e6, dataBytes / 1e6, rewriteLogBytes / 1e6);
  }

  private static long measureLiveHeap(long pid) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    try (InputStream output =
        new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
            .start()
            .getInputStream()) {
      Matcher total =
          HISTOGRAM_TOTAL.matcher(new String(output.readAllBytes(), StandardCharsets.UTF_8));
      if (!total.find()) {
        throw new IOException("jcmd printed no class histogram for process " + pid);
      }
      return Long.parseLong(total.group(1));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
