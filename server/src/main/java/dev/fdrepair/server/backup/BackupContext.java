package dev.fdrepair.server.backup;

import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.ChangeBackupIdentity;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.membership.SplitScheduler;
import dev.fdrepair.server.time.LogicalClock;
import java.util.HexFormat;

/**
 * What the jobs need from their node.
 *
 * @param copyToken identifies the copy of the cluster in which this node has started, or is 0
 * @param rowHashSecret the cluster's part of each table's row hash seed
 */
record BackupContext(
    Environment environment,
    Controller controller,
    LeaderRouter router,
    LogicalClock clock,
    SplitScheduler splitScheduler,
    TransferQueue queue,
    String configuredClusterId,
    int copyToken,
    long rowHashSecret) {
  Scheduler scheduler() {
    return environment.scheduler();
  }

  /** Returns the id under which the cluster writes its backups. */
  String getClusterId() {
    return configuredClusterId
        + controller.getLocalCatalog().state().getBackup().getClusterIdSuffix();
  }

  /** Returns the command after which the cluster's backups have a new id. */
  BackupCommand.Builder createIdentityChange(int token) {
    String suffix =
        BackupListing.COPY_SEPARATOR + HexFormat.of().toHexDigits(environment.random().nextInt());
    return BackupCommand.newBuilder()
        .setChangeIdentity(
            ChangeBackupIdentity.newBuilder().setClusterIdSuffix(suffix).setCopyToken(token));
  }

  /**
   * Converts between the seed in this cluster's catalog and that of the table's stored row hashes,
   * so that a cluster with another secret can go on using them.
   */
  TableRecord toggleRowHashSecret(TableRecord table) {
    TableRecord.Builder converted = table.toBuilder();
    TableSchema.Builder schema = converted.getTableBuilder().getSchemaBuilder();
    schema.setRowHashSeed(schema.getRowHashSeed() ^ rowHashSecret);
    return converted.build();
  }
}
