package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.VersionPin;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The leases that keep old table versions readable. They are soft state: a new leader assumes for
 * one lease duration that every version is pinned. A lost lease can fail a scan with
 * VERSION_EXPIRED, but cannot change its result. Thread-safe.
 */
public final class VersionPins {
  private static final long LEASE_NANOS = ControllerClient.PIN_LEASE_DURATION.toNanos();

  private final LongSupplier nanoClock;
  private final long startNanos;
  private final Map<VersionPin, Long> renewalNanos = new HashMap<>();

  VersionPins(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.startNanos = nanoClock.getAsLong();
  }

  /** Reads and pins a table's version in one step, so that no release can come between the two. */
  public synchronized TableDescriptor pinCurrentVersion(Supplier<Catalog> catalog, String name) {
    TableRecord record = catalog.get().getTable(name);
    TableDescriptor table = record.getTable();
    renewPin(
        VersionPin.newBuilder()
            .setTableId(table.getTableId())
            .setVersion(table.getVersion())
            .build());
    return table.toBuilder().setVersionStartTimeMillis(record.getVersionStartTimeMillis()).build();
  }

  synchronized void renewPin(VersionPin pin) {
    renewalNanos.put(pin, nanoClock.getAsLong());
  }

  /**
   * Returns what the shards must keep of {@code table}, which belongs to {@code catalog}. The
   * caller must then confirm its leadership, because a successor may have received the renewals.
   */
  public Retention computeRetention(Catalog catalog, TableRecord table) {
    boolean areAllPinsKnown = nanoClock.getAsLong() - startNanos >= LEASE_NANOS;
    return Retention.newBuilder()
        .setSequence(catalog.state().getPosition())
        .setIsRecovered(table.getRecoveryVersion() == 0 && table.getMissedPurgesCount() == 0)
        .addAllIndexedColumns(IndexedColumns.listColumns(table))
        .addAllGlobalIndexes(GlobalIndexes.listKeys(table.getTable()))
        .setOldestVersion(areAllPinsKnown ? table.getTable().getVersion() : 0)
        .addAllPinnedVersions(listPinnedVersions(table.getTable()))
        .addAllSnapshotOperationIds(new PassHistory(table).listRetainedOperationIds())
        .setOldestBackupOperationId(catalog.state().getBackup().getFinishedPosition())
        .setOldestLoggedOperationId(table.getOldestLoggedOperationId())
        .build();
  }

  private synchronized List<Long> listPinnedVersions(TableDescriptor table) {
    long now = nanoClock.getAsLong();

    renewalNanos.values().removeIf(nanos -> now - nanos > LEASE_NANOS);
    return renewalNanos.keySet().stream()
        .filter(pin -> pin.getTableId() == table.getTableId())
        .map(VersionPin::getVersion)
        .sorted()
        .toList();
  }
}
