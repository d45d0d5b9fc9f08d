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
}
