package dev.fdrepair.server.metrics;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.ListPassesRequest;
import dev.fdrepair.client.admin.proto.PassList;
import dev.fdrepair.client.backup.BackupClient;
import dev.fdrepair.client.backup.proto.ClusterBackupStatus;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.List;

/** Blocking reads from the controller's leader, with a timeout that is shorter than a scrape's. */
record ControllerQueries(FdRepairClient client) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  ClusterStatus getClusterStatus() {
    return callLeader(AdminMethods.GET_CLUSTER_STATUS, Empty.getDefaultInstance());
  }

  List<TableDescriptor> listTables() {
    return callLeader(ControllerMethods.LIST_TABLES, Empty.getDefaultInstance()).getTablesList();
  }

  ClusterBackupStatus getBackupStatus() {
    return callLeader(BackupClient.GET_STATUS, Empty.getDefaultInstance());
  }

  PassList listPasses(String table) {
    return callLeader(
        AdminMethods.LIST_PASSES, ListPassesRequest.newBuilder().setTable(table).build());
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      Method<Q, R> method, Q request) {
    return client
        .getEnvironment()
        .scheduler()
        .await(client.getControllerClient().callLeader(method, request, TIMEOUT));
  }
}
