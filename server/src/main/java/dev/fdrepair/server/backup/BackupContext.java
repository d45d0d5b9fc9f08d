package dev.fdrepair.server.backup;

import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.membership.SplitScheduler;
import dev.fdrepair.server.time.LogicalClock;

/**
 * What the jobs need from their node.
 *
 * @param rowHashSecret the cluster's part of each table's row hash seed
 */
record BackupContext(
    Environment environment,
    Controller controller,
    LeaderRouter router,
    LogicalClock clock,
    SplitScheduler splitScheduler,
    TransferQueue queue,
    String clusterId,
    long rowHashSecret) {
  Scheduler scheduler() {
    return environment.scheduler();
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
