package dev.fdrepair.server.raft.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.proto.Fence;
import dev.fdrepair.server.raft.proto.Member;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Both orders in which a holder can receive a confirmed fence and its restarted owner's probe. */
class FenceStoreTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final int OWNER_NODE = 0;

  private final FenceStore store = new FenceStore(1, new SplittableRandom(1));
  private final Fence fence =
      Fence.newBuilder()
          .setGroup(GROUP.value())
          .setOwner(Member.newBuilder().setNode(OWNER_NODE))
          .setFencedNode(2)
          .addHolders(store.issueTicket(FenceStore.createTicketRequest(GROUP.value(), OWNER_NODE)))
          .build();

  @Test
  void fenceThatArrivesAfterTheProbeIsRefused() {
    assertThat(store.findFenceOrDropTicket(GROUP, OWNER_NODE)).isEmpty();

    assertThatThrownBy(() -> store.storeFence(fence))
        .hasFieldOrPropertyWithValue("code", ErrorCode.FENCED);
    assertThat(store.findFenceOrDropTicket(GROUP, OWNER_NODE)).isEmpty();
  }

  @Test
  void fenceThatArrivesBeforeTheProbeIsReportedAndKept() {
    store.storeFence(fence);

    assertThat(store.findFenceOrDropTicket(GROUP, OWNER_NODE)).contains(fence);
    assertThat(store.findFenceOrDropTicket(GROUP, OWNER_NODE)).contains(fence);
  }
}
