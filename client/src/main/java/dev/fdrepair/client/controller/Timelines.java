package dev.fdrepair.client.controller;

import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.Timeline;
import java.util.Collections;

/** Compares the histories of shard maps. Only their epochs and timelines are read. */
public final class Timelines {
  /** A map that has this many timelines drops its first one when it gets another. */
  private static final int MAX_TIMELINE_COUNT = 256;

  private Timelines() {}

  /**
   * Whether {@code earlier} is {@code later} or one of its predecessors. A map that precedes all
   * retained timelines counts as one, unless it began with another first timeline.
   */
  public static boolean includesHistory(ShardMapChanges later, ShardMapChanges earlier) {
    long epoch = earlier.getEpoch();
    boolean precedesRetainedTimelines =
        later.getTimelinesCount() == MAX_TIMELINE_COUNT
            && epoch < later.getTimelines(0).getFirstEpoch()
            && (later.getDroppedOriginId() == 0 || !haveSeparateOrigins(earlier, later));
    return epoch <= later.getEpoch()
        && (precedesRetainedTimelines || getIdAt(later, epoch) == getCurrentId(earlier));
  }

  /** Whether neither map includes the history of the other. */
  public static boolean haveDiverged(ShardMapChanges first, ShardMapChanges second) {
    return !includesHistory(first, second) && !includesHistory(second, first);
  }

  /**
   * Whether {@code young} still has its first timeline, and {@code other} began with a different
   * one.
   */
  public static boolean haveSeparateOrigins(ShardMapChanges young, ShardMapChanges other) {
    return hasFirstTimeline(young)
        && young.getTimelines(0).getId() != other.getDroppedOriginId()
        && other.getTimelinesCount() > 0
        && Collections.disjoint(young.getTimelinesList(), other.getTimelinesList());
  }

  public static long getCurrentId(ShardMapChanges changes) {
    return getIdAt(changes, changes.getEpoch());
  }

  /** Returns only the fields of {@code changes} that this class reads. */
  public static ShardMapChanges extractHistory(ShardMapChanges changes) {
    return ShardMapChanges.newBuilder()
        .setEpoch(changes.getEpoch())
        .addAllTimelines(changes.getTimelinesList())
        .setDroppedOriginId(changes.getDroppedOriginId())
        .build();
  }

  /** Returns only what {@link #includesHistory} reads of its argument {@code earlier}. */
  public static ShardMapChanges extractCurrentTimeline(ShardMapChanges changes) {
    ShardMapChanges.Builder result = ShardMapChanges.newBuilder().setEpoch(changes.getEpoch());
    result.addTimelinesBuilder().setId(getCurrentId(changes));
    return result.build();
  }

  /**
   * Returns {@code changes} in the next epoch, which belongs to the timeline {@code timelineId}.
   */
  public static ShardMapChanges advanceEpoch(ShardMapChanges changes, long timelineId) {
    ShardMapChanges.Builder next = changes.toBuilder().setEpoch(changes.getEpoch() + 1);
    if (timelineId != getCurrentId(changes)) {
      next.addTimelinesBuilder().setFirstEpoch(next.getEpoch()).setId(timelineId);
      if (next.getTimelinesCount() > MAX_TIMELINE_COUNT) {
        next.removeTimelines(0);
      }
    }
    return next.build();
  }

  /** Returns {@code next} with the id of the first timeline, if it has just dropped that. */
  public static ShardMapChanges keepOriginId(ShardMapChanges previous, ShardMapChanges next) {
    return hasFirstTimeline(previous) && !hasFirstTimeline(next)
        ? next.toBuilder().setDroppedOriginId(previous.getTimelines(0).getId()).build()
        : next;
  }

  private static boolean hasFirstTimeline(ShardMapChanges changes) {
    return changes.getTimelinesCount() > 0 && changes.getTimelines(0).getFirstEpoch() == 1;
  }

  private static long getIdAt(ShardMapChanges changes, long epoch) {
    return changes.getTimelinesList().reversed().stream()
        .filter(timeline -> timeline.getFirstEpoch() <= epoch)
        .mapToLong(Timeline::getId)
        .findFirst()
        .orElse(0);
  }
}
