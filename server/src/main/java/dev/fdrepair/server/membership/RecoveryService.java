package dev.fdrepair.server.membership;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import dev.fdrepair.client.recovery.proto.DeclareLostRequest;
import dev.fdrepair.rpc.Dispatcher;
import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.client.recovery.proto.InvalidateDisksRequest;
import java.util.List;
import dev.fdrepair.client.recovery.proto.NodeLogs;
import dev.fdrepair.server.controller.proto.NodeStart;
import dev.fdrepair.server.raft.RaftService;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.server.controller.proto.ShardMapCommand;

/** Serves {@link RecoveryClient}. Only the invalidation of disks needs the controller. */
record RecoveryService(RaftService raft, ShardMapView view, ShardMapWriter writer) {
  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(RecoveryClient.READ_LOGS, _ -> readLogs());
    dispatcher.register(RecoveryClient.DECLARE_LOST, this::declareLost);
    dispatcher.register(RecoveryClient.INVALIDATE_DISKS, this::invalidateDisks);
  }

  private CompletableFuture<NodeLogs> readLogs() {
    return raft.describeLogs()
        .thenApply(logs ->
            NodeLogs.newBuilder()
                .addAllReplicas(logs)
                .setShardMap(view.getControllerClient().getShardMap().getChanges())
                .build());
  }

  private CompletableFuture<Empty> declareLost(DeclareLostRequest request) {
    view.declareLost(request.getLostNodesList());
    return raft.declareLost(request).thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> invalidateDisks(InvalidateDisksRequest request) {
    List<CompletableFuture<ShardMapChanges>> commands = new ArrayList<>();
    request
        .getStartNumbersMap()
        .forEach((nodeId, startNumber) -> {
          if (view.getControllerClient().getShardMap().listNodes().contains(nodeId)) {
            commands.add(
                writer.executeCommand(
                    ShardMapCommand.newBuilder()
                        .setRecordStart(
                            NodeStart.newBuilder().setNodeId(nodeId).setStartNumber(startNumber))));
          }
        });
    return Futures.collectResults(commands).thenApply(_ -> Empty.getDefaultInstance());
  }
}
