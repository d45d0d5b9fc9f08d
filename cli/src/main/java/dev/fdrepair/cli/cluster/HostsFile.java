package dev.fdrepair.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.TextFiles;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.NodeAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Parses a hosts file: one {@code host:port [zone]} per node, with {@code #} comments. */
public final class HostsFile {
  private static final Splitter FIELD_SPLITTER =
      Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  private HostsFile() {}

  public static List<NodeConfig> readNodes(Path file) {
    List<String> lines = TextFiles.readText(file, UTF_8, "save the file as UTF-8").lines().toList();
    List<NodeConfig> nodes = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      List<String> fields = FIELD_SPLITTER.splitToList(lines.get(index).replaceFirst("#.*", ""));
      try {
        if (!fields.isEmpty()) {
          nodes.add(parseNode(fields, nodes));
        }
      } catch (FdRepairException failure) {
        throw FileErrors.createError(file + ":" + (index + 1), failure.getMessage());
      }
    }
    if (nodes.isEmpty()) {
      throw FileErrors.createError(file, "expected one `host:port [zone]` line per node");
    }
    return nodes;
  }

  private static NodeConfig parseNode(List<String> fields, List<NodeConfig> earlierNodes) {
    if (fields.size() > 2) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected `host:port [zone]`, but got " + fields.size() + " fields");
    }
    NodeAddress address = NodeAddress.parse(fields.getFirst());
    for (NodeConfig other : earlierNodes) {
      if (other.address().overlaps(address)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "%s overlaps %s, because a node uses %d consecutive ports"
                .formatted(address, other.address(), NodeAddress.PORT_COUNT));
      }
    }
    return new NodeConfig(address, fields.size() > 1 ? fields.get(1) : "");
  }
}
