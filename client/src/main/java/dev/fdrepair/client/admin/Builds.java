package dev.fdrepair.client.admin;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.client.admin.proto.Build;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.Release;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Describes the software that processes run. */
public final class Builds {
  public static final Build LOCAL =
      Build.newBuilder()
          .setRelease(Release.getName())
          .setLatestVersion(ClusterVersion.LATEST.getNumber())
          .build();

  private Builds() {}

  public static String formatBuild(Build build) {
    return "%s (version %d)".formatted(build.getRelease(), build.getLatestVersion());
  }

  /**
   * Returns the ids of the running {@code nodes} by their build, in order of each build's first
   * node.
   */
  public static ListMultimap<Build, Integer> groupNodes(List<NodeStatus> nodes) {
    ListMultimap<Build, Integer> nodesByBuild = LinkedListMultimap.create();
    nodes.stream()
        .filter(node -> node.getState() != NodeStatus.State.DOWN)
        .forEach(node -> nodesByBuild.put(node.getBuild(), node.getId()));
    return nodesByBuild;
  }

  /** Returns which nodes run which build. */
  public static String describeNodes(List<NodeStatus> nodes) {
    return groupNodes(nodes).asMap().entrySet().stream()
        .map(entry -> "nodes %s run %s".formatted(entry.getValue(), formatBuild(entry.getKey())))
        .collect(Collectors.joining(", and "));
  }

  /**
   * Returns why an upgrade of {@code nodes}, which are all of a cluster, cannot be finalized yet.
   */
  public static Optional<String> findFinalizeBlocker(List<NodeStatus> nodes) {
    List<Integer> downNodes =
        nodes.stream()
            .filter(node -> node.getState() == NodeStatus.State.DOWN)
            .map(NodeStatus::getId)
            .toList();
    if (!downNodes.isEmpty()) {
      return Optional.of(
          "nodes %s are down; start them with the new release, or remove them"
              .formatted(downNodes));
    }
    return groupNodes(nodes).keySet().size() > 1
        ? Optional.of(describeNodes(nodes) + "; restart the older ones with the new release")
        : Optional.empty();
  }
}
