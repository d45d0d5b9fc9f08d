package dev.fdrepair.client.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.proto.ShardMapChanges;
import org.junit.jupiter.api.Test;

class TimelineOriginTest {
  private static final ShardMapChanges EMPTY = ShardMapChanges.getDefaultInstance();

  @Test
  void onlyAClusterThatWasFoundedAgainHasASeparateOrigin() {
    ShardMapChanges founded = Timelines.advanceEpoch(EMPTY, 1);
    ShardMapChanges grown = Timelines.advanceEpoch(founded, 2);
    ShardMapChanges restored = Timelines.advanceEpoch(founded, 3);
    ShardMapChanges foundedAgain = Timelines.advanceEpoch(EMPTY, 4);

    assertThat(Timelines.haveSeparateOrigins(foundedAgain, grown)).isTrue();
    assertThat(Timelines.haveSeparateOrigins(restored, grown)).isFalse();
    assertThat(Timelines.haveSeparateOrigins(EMPTY, grown)).isFalse();
    assertThat(Timelines.haveSeparateOrigins(founded, EMPTY)).isFalse();
  }

  @Test
  void originIsKnownAfterItsTimelineHasBeenDropped() {
    ShardMapChanges founded = Timelines.advanceEpoch(EMPTY, 1);
    ShardMapChanges foundedAgain = Timelines.advanceEpoch(EMPTY, -1);
    ShardMapChanges aged = founded;
    for (long timelineId = 2; timelineId < 300; timelineId++) {
      aged = Timelines.keepOriginId(aged, Timelines.advanceEpoch(aged, timelineId));
    }

    assertThat(Timelines.haveSeparateOrigins(founded, aged)).isFalse();
    assertThat(Timelines.includesHistory(aged, founded)).isTrue();
    assertThat(Timelines.includesHistory(aged, Timelines.extractCurrentTimeline(founded))).isTrue();
    assertThat(Timelines.haveSeparateOrigins(foundedAgain, aged)).isTrue();
    assertThat(Timelines.includesHistory(aged, foundedAgain)).isFalse();
  }
}
