package dev.fdrepair.server.shard.state;

import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.table.proto.GlobalIndexRequest;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.shard.proto.AnnouncedCommand;
import dev.fdrepair.server.shard.proto.Announcement;
import dev.fdrepair.server.shard.proto.ShardCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends a replica's {@link Announcements} to the global indexes, while it leads. A write is
 * acknowledged only after that. Thread-safe.
 *
 * <p>An announcement follows its write. So a global index's leader either receives it, or was
 * elected after the write and reads the value when it builds its part.
 */
public final class Announcer {
  public static final Method<GlobalIndexRequest, Empty> ADD_VALUES =
      Method.of("globalIndex.addValues", Role.NODE, GlobalIndexRequest.parser(), Empty.parser());

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final ShardReplica replica;
  private final AtomicBoolean isCheckScheduled = new AtomicBoolean();
  private final Map<Long, CompletableFuture<?>> deliveriesByPosition = new ConcurrentHashMap<>();

  Announcer(Scheduler scheduler, ControllerClient controller, ShardReplica replica) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.replica = replica;
  }

  /**
   * Completes once the global indexes have the values of the write at {@code position}, or fails
   * with TIMEOUT.
   */
  CompletableFuture<?> announceWrite(long position) {
    Announcement announcement = replica.getAnnouncements().findAnnouncement(position);
    if (announcement == null) {
      return CompletableFuture.completedFuture(true);
    }
    var delivery = new CompletableFuture<Boolean>();
    CompletableFuture<?> earlierDelivery = deliveriesByPosition.putIfAbsent(position, delivery);
    if (earlierDelivery != null) {
      return earlierDelivery;
    }
    Futures.onCompletion(
        CompletableFuture.completedFuture(announcement).thenCompose(this::sendValues),
        (_, failure) -> {
          if (failure == null) {
            delivery.complete(true);
          } else {
            deliveriesByPosition.remove(position);
            delivery.completeExceptionally(
                new FdRepairException(
                    ErrorCode.TIMEOUT,
                    "an index lacks the written values: " + failure.getMessage(),
                    failure));
          }
        });
    return delivery;
  }

  void scheduleCheck() {
    if (!isCheckScheduled.getAndSet(true)) {
      scheduler.schedule(CHECK_INTERVAL, this::checkAnnouncements);
    }
  }

  private void checkAnnouncements() {
    isCheckScheduled.set(false);
    Announcements announcements = replica.getAnnouncements();
    deliveriesByPosition
        .keySet()
        .removeIf(position -> announcements.findAnnouncement(position) == null);
    if (announcements.isEmpty() || replica.isClosed()) {
      return;
    }
    scheduleCheck();
    if (replica.getGroup().getStatus().isLeader()) {
      List<Long> deliveredPositions =
          announcements.listAnnouncements().stream()
              .map(Announcement::getPosition)
              .filter(position -> announceWrite(position).state() == Future.State.SUCCESS)
              .toList();
      if (!deliveredPositions.isEmpty()) {
        var _ =
            replica.proposeCommand(
                ShardCommand.newBuilder()
                    .setAnnounced(
                        AnnouncedCommand.newBuilder().addAllPositions(deliveredPositions)),
                List.of());
      }
    }
  }

  private CompletableFuture<List<Empty>> sendValues(Announcement announcement) {
    List<CompletableFuture<Empty>> responses = new ArrayList<>();
    for (Announcement.Values values : announcement.getValuesList()) {
      int partCount = GlobalIndexes.getPartCount(values.getKey(), controller.getShardMap());
      if (partCount == 0) {
        continue;
      }
      GlobalIndexes.groupHashes(values.getHashesList(), partCount)
          .forEach((shard, hashes) -> {
            var request =
                GlobalIndexRequest.newBuilder()
                    .setShard(shard)
                    .setSourceShard(replica.getGroup().getId().value())
                    .setView(ShardReplica.selectLiveTable(announcement.getTableId()))
                    .setKey(values.getKey())
                    .addAllHashes(hashes);
            responses.add(
                controller
                    .getRouter()
                    .callLeader(shard, ADD_VALUES, request.build(), CALL_TIMEOUT));
          });
    }
    return Futures.collectResults(responses);
  }
}
