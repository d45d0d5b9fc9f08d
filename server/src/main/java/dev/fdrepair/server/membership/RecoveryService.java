package dev.fdrepair.server.membership;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.proto.DeclareLostRequest;
import dev.fdrepair.client.recovery.proto.NodeLogs;
import dev.fdrepair.client.recovery.proto.Promotion;
import dev.fdrepair.client.recovery.proto.TableNames;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.RaftService;
import dev.fdrepair.server.shard.proto.ShardCommand;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Serves {@link RecoveryClient} without the controller, and later has that record each promotion.
 */
record RecoveryService(
    Scheduler scheduler,
    RaftService raft,
    Controller controller,
    ShardMapView view,
    ShardMapWriter writer) {
  private static final Method<GroupPlacement, ShardMapChanges> RECORD_PROMOTION =
      Method.of(
          "recovery.recordPromotion", Role.NODE, GroupPlacement.parser(), ShardMapChanges.parser());
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  void registerHandlers(Dispatcher dispatcher) {

    dispatcher.register(RecoveryClient.READ_LOGS, _ -> readLogs());
    dispatcher.register(RecoveryClient.DECLARE_LOST, this::declareLost);
    dispatcher.register(RecoveryClient.LIST_UNRECOVERED_TABLES, _ -> listUnrecoveredTables());
    dispatcher.register(RECORD_PROMOTION, this::writePromotion);
  }

  /**
   * Completes the promotions that a restart has interrupted. Called after the groups are
   * registered.
   */
  void recordPromotions() {
    raft.getPlacements().forEach(this::recordPromotion);
  }

  /** A node whose disk is slow says so in time, because a silent one may be taken as lost. */
  private CompletableFuture<NodeLogs> readLogs() {
    return scheduler
        .withTimeout(raft.describeLogs(), READ_TIMEOUT, "reading its logs")
        .exceptionally(failure -> {
          throw new FdRepairException(
              ErrorCode.FAILED_PRECONDITION, FdRepairException.from(failure).getMessage(), failure);
        })
        .thenApply(logs -> {
          ShardMap shardMap = view.getControllerClient().getShardMap();
          NodeLogs.Builder response =
              NodeLogs.newBuilder().addAllReplicas(logs).setShardMap(shardMap.getChanges());
          if (view.isUnconfirmedCopy()) {
            // No survivor may have seen the starts of the copy's original.
            response.getReplicasBuilderList().forEach(log -> log.setStartNumber(-1));
          }
          raft.getPlacements()
              .forEach((group, placement) -> {
                int promotionCount =
                    Math.max(placement.getPromotionCount(), getRecordedPromotionCount(group));
                if (promotionCount > 0) {
                  response.putPromotionCounts(group, promotionCount);
                }
              });
          return response.build();
        });
  }

  private CompletableFuture<TableNames> listUnrecoveredTables() {
    return controller
        .readCatalog()
        .thenApply(catalog ->
            TableNames.newBuilder()
                .setMayLackTables(catalog.state().hasPromotions())
                .addAllAdoptedNames(
                    catalog.listTables().stream()
                        .map(TableRecord::getTable)
                        .filter(table ->
                            catalog.state().getAdoptedTableIdsList().contains(table.getTableId())
                                && table.getRulesVersion() == 0)
                        .map(TableDescriptor::getName)
                        .toList())
                .addAllNames(
                    catalog.listTables().stream()
                        .filter(table ->
                            table.getRecoveryVersion() > 0 || table.getMissedPurgesCount() > 0)
                        .map(table -> table.getTable().getName())
                        .toList())
                .build());
  }

  private CompletableFuture<Empty> declareLost(DeclareLostRequest request) {
    Set<Integer> lostNodes = Set.copyOf(request.getLostNodesList());
    view.getControllerClient().updateShardMap(request.getShardMap());
    view.declareLost(lostNodes);
    return Futures.collectResults(
            request.getPromotionsList().stream()
                .map(promotion -> promoteReplica(promotion, request.getShardMap()))
                .toList())
        .thenCompose(_ -> raft.declareLost(lostNodes))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<?> promoteReplica(Promotion promotion, ShardMapChanges newestMap) {
    int group = promotion.getGroup();
    if (!raft.getPlacements().containsKey(group)
        && group < view.getControllerClient().getShardMap().getGroupCount()) {
      // The request's map has just brought the groups of a split, which another thread registers.
      var delay = new CompletableFuture<Boolean>();
      scheduler.schedule(RETRY_DELAY, () -> delay.complete(true));
      return delay.thenCompose(_ -> promoteReplica(promotion, newestMap));
    }
    return raft.promoteReplica(
            promotion,
            group == ShardMap.CONTROLLER_GROUP
                ? controller.encodePromotionCommand(newestMap)
                : encodeShardPromotion(promotion))
        .thenRun(() -> recordPromotion(group, requireNonNull(raft.getPlacements().get(group))));
  }

  private static ByteString encodeShardPromotion(Promotion promotion) {
    return promotion.getKeepsLog() && Release.getActiveVersion().tracksCommittedColumns()
        ? ShardCommand.newBuilder()
            .setFormatVersion(FormatVersion.SHARD_STATE.getCurrent())
            .setPromoted(true)
            .build()
            .toByteString()
        : ByteString.EMPTY;
  }

  /** Repeats until the map has the promotion. No map may name a promoted controller's node yet. */
  private void recordPromotion(int group, Placement placement) {
    if (placement.getPromotionCount() <= getRecordedPromotionCount(group)) {
      return;
    }
    ControllerClient client = view.getControllerClient();
    GroupPlacement message = Placements.toMessage(group, placement);
    Futures.onCompletion(
        CompletableFuture.completedFuture(message)
            .thenCompose(this::writePromotion)
            .exceptionallyCompose(_ -> client.callLeader(RECORD_PROMOTION, message))
            .thenCompose(view.getFile()::saveChanges),
        (_, _) -> scheduler.schedule(RETRY_DELAY, () -> recordPromotion(group, placement)));
  }

  private CompletableFuture<ShardMapChanges> writePromotion(GroupPlacement placement) {
    return writer.executeCommand(ShardMapCommand.newBuilder().setRecordPromotion(placement));
  }

  private int getRecordedPromotionCount(int group) {
    // A node of an abandoned history can have groups that the leader's map lacks.
    ShardMap shardMap = view.getControllerClient().getShardMap();
    return group < shardMap.getGroupCount()
        ? Placements.getPlacement(shardMap, group).getPromotionCount()
        : 0;
  }
}
