package dev.fdrepair.server.controller;

import com.google.common.collect.Lists;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.server.controller.proto.ArchivePasses;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.storage.archive.Archive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves old passes from the catalog to {@link PassArchive} files, which bounds the controller's
 * heap and checkpoints. A scheduled pass that changed nothing is dropped instead.
 */
public final class PassArchiver {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  /** The smallest batch, as a share of the recent passes. */
  private static final double MIN_BATCH_SHARE = 0.1;

  /** Bounds a command after an upgrade, when the catalog has the table's whole history. */
  private static final int MAX_BATCH_SIZE = 100_000;

  private final Controller controller;
  private final int recentPassCount;

  public PassArchiver(Controller controller, int recentPassCount) {
    this.controller = controller;
    this.recentPassCount = recentPassCount;
  }

  /** The leader task. */
  public void archivePasses(Leadership leadership) {
    Cancellation cancellation = leadership.getCancellation();
    while (true) {
      cancellation.sleep(CHECK_INTERVAL);
      for (TableRecord table : controller.getLocalCatalog().listTables()) {
        if (isDue(table)) {
          ArchivePasses change =
              cancellation.await(
                  controller.readPasses(
                      table.getTable().getName(),
                      table.getTable().getTableId(),
                      this::writeArchive));
          List<String> newFiles = new ArrayList<>(Archive.listFileNames(change.getNewArchive()));
          newFiles.removeAll(Archive.listFileNames(change.getOldArchive()));
          cancellation.await(
              controller.executeCommand(
                  CatalogCommand.newBuilder().setArchivePasses(change), newFiles));
        }
      }
    }
  }

  private boolean isDue(TableRecord table) {
    return listBatch(table).size() >= MIN_BATCH_SHARE * recentPassCount
        || Archive.hasRecordsBefore(table.getPassArchive(), table.getDeletedBeforePass());
  }

  /** Returns the oldest passes that no command can change and no later pass depends on. */
  private List<Pass> listBatch(TableRecord table) {
    return table.getPassesList().stream()
        .takeWhile(pass -> pass.getNumber() <= table.getLastPassNumber() - recentPassCount)
        .filter(pass ->
            !pass.getSnapshotRetained()
                && !pass.getCountsPending()
                && pass.getNumber() != table.getLastCommittedRepair())
        .limit(MAX_BATCH_SIZE)
        .toList();
  }

  private ArchivePasses writeArchive(PassArchive archive) {
    TableRecord table = archive.getTable();
    List<Pass> passes = listBatch(table);
    return ArchivePasses.newBuilder()
        .setTable(table.getTable().getName())
        .setTableId(table.getTable().getTableId())
        .addAllPassNumbers(Lists.transform(passes, Pass::getNumber))
        .setOldArchive(table.getPassArchive())
        .setNewArchive(archive.writeArchive(passes.stream().filter(PassArchiver::isKept).toList()))
        .build();
  }

  private static boolean isKept(Pass pass) {
    return !pass.getScheduled() || PassHistory.hasChangedCells(pass);
  }
}
