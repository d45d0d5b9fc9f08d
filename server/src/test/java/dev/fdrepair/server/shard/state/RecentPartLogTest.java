package dev.fdrepair.server.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.recovery.proto.RecentParts;
import dev.fdrepair.client.table.proto.WriteRequest;
import org.junit.jupiter.api.Test;

class RecentPartLogTest {
  @Test
  void busyPeerEvictsOnlyItsOwnPartsAndACheckpointKeepsThem() {
    var log = new RecentPartLog(RecentParts.getDefaultInstance());
    for (int time = 1; time <= 2_000; time++) {
      WriteRequest.Builder request = WriteRequest.newBuilder();
      request.getPrepareBuilder().setPrimaryShard(time == 1 ? 7 : 8);
      log.addPart(request.build(), /* keyCellCount= */ 1, time);
    }

    var restored = new RecentPartLog(log.toMessage(_ -> true));

    assertThat(restored.toMessage(peer -> peer == 7).getPartsList())
        .map(RecentParts.Part::getCommitTime)
        .containsExactly(1L);
    RecentParts busyParts = restored.toMessage(peer -> peer == 8);
    assertThat(busyParts.getPartsCount()).isEqualTo(512);
    assertThat(busyParts.getEvictedTimesMap()).containsOnlyKeys(8).containsValue(2_000L - 512);
  }
}
