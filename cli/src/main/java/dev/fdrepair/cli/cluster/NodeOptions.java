package dev.fdrepair.cli.cluster;

import java.util.List;
import java.util.OptionalLong;

/**
 * How to run a node process.
 *
 * @param heapBytes the maximum heap size, or empty for a share of this machine's memory
 * @param exitsWithParent whether the node halts when the process that started it ends
 * @param jvmOptions options that follow, and therefore override, the standard JVM options
 */
public record NodeOptions(
    OptionalLong heapBytes, boolean exitsWithParent, List<String> jvmOptions) {
  /** Nodes that outlive the command that starts them. */
  public static final NodeOptions DETACHED =
      new NodeOptions(OptionalLong.empty(), false, List.of());

  /** Nodes of a temporary cluster, which end with this process even if it is killed. */
  public static final NodeOptions TEMPORARY =
      new NodeOptions(OptionalLong.empty(), true, List.of());

  /** Temporary nodes for a small table, which end before the optimizing compiler would pay off. */
  public static final NodeOptions SHORT_LIVED =
      TEMPORARY.withJvmOptions(List.of("-XX:TieredStopAtLevel=1"));

  public NodeOptions withHeapBytes(long newHeapBytes) {
    return new NodeOptions(OptionalLong.of(newHeapBytes), exitsWithParent, jvmOptions);
  }

  public NodeOptions withJvmOptions(List<String> newJvmOptions) {
    return new NodeOptions(heapBytes, exitsWithParent, List.copyOf(newJvmOptions));
  }
}
