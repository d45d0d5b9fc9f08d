package dev.fdrepair.server.raft.group;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.proto.Fence;
import dev.fdrepair.server.raft.proto.FenceTicket;
import dev.fdrepair.server.raft.proto.FenceTicketRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * The fences that a node holds for other nodes' replicas; see the package documentation. They must
 * never reach the disk, where an old copy could revive one. Dropping one is always safe.
 * Thread-safe.
 */
public final class FenceStore {
  private final int localNode;
  private final RandomGenerator random;
  private final Map<FenceTicketRequest, Slot> slotsByOwner = new HashMap<>();

  /** The last fence that this process has created in each group. */
  private final Map<Integer, Fence> ownFencesByGroup = new HashMap<>();

  private record Slot(FenceTicket ticket, Optional<Fence> fence) {}

  public FenceStore(int localNode, RandomGenerator random) {
    this.localNode = localNode;
    this.random = random;
  }

  public synchronized FenceTicket issueTicket(FenceTicketRequest owner) {
    FenceTicket ticket =
        FenceTicket.newBuilder().setNode(localNode).setNonce(random.nextLong()).build();
    slotsByOwner.put(owner, new Slot(ticket, Optional.empty()));
    return ticket;
  }

  public synchronized void recordOwnFence(Fence fence) {
    ownFencesByGroup.put(fence.getGroup(), fence);
  }

  /** Throws FENCED unless {@code fence} is the last that this process has created in its group. */
  public synchronized void checkOwnFence(Fence fence) {
    if (!Objects.equals(fence, ownFencesByGroup.get(fence.getGroup()))) {
      throw new FdRepairException(
          ErrorCode.FENCED,
          "the process at the address of node %d does not own this fence of node %d"
              .formatted(localNode, fence.getFencedNode()));
    }
  }

  /** Stores {@code fence}, or throws FENCED if its ticket has been dropped. */
  public synchronized void storeFence(Fence fence) {
    Slot slot = findSlot(fence).orElseThrow(() -> createDroppedError(fence));
    slotsByOwner.put(getOwner(fence), new Slot(slot.ticket(), Optional.of(fence)));
  }

  /** Throws FENCED unless this node holds {@code fence}. */
  public synchronized void checkFence(Fence fence) {
    if (findSlot(fence).flatMap(Slot::fence).isEmpty()) {
      throw createDroppedError(fence);
    }
  }

  /** Ensures that this node never holds {@code fence} from now on. */
  public synchronized void dropFence(Fence fence) {
    findSlot(fence).ifPresent(_ -> slotsByOwner.remove(getOwner(fence)));
  }

  /** Drops the fences and tickets of {@code group}. */
  public synchronized void dropGroup(GroupId group) {
    slotsByOwner.keySet().removeIf(owner -> owner.getGroup() == group.value());
  }

  /** Returns the fence of {@code ownerNode}, or else ensures that no fence in flight is stored. */
  public synchronized Optional<Fence> findFenceOrDropTicket(GroupId group, int ownerNode) {
    Slot slot =
        slotsByOwner.computeIfPresent(
            createTicketRequest(group.value(), ownerNode),
            (_, current) -> current.fence().isPresent() ? current : null);
    return slot == null ? Optional.empty() : slot.fence();
  }

  public static FenceTicketRequest createTicketRequest(int group, int ownerNode) {
    return FenceTicketRequest.newBuilder().setGroup(group).setOwnerNode(ownerNode).build();
  }

  private Optional<Slot> findSlot(Fence fence) {
    return Optional.ofNullable(slotsByOwner.get(getOwner(fence)))
        .filter(slot -> fence.getHoldersList().contains(slot.ticket()));
  }

  private static FenceTicketRequest getOwner(Fence fence) {
    return createTicketRequest(fence.getGroup(), fence.getOwner().getNode());
  }

  private FdRepairException createDroppedError(Fence fence) {
    return new FdRepairException(
        ErrorCode.FENCED,
        "node %d has dropped the fence of node %d"
            .formatted(localNode, fence.getOwner().getNode()));
  }
}
