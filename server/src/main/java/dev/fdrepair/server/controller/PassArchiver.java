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
final class PassArchiver {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final int MIN_BATCH_SIZE = 100;

  /** Bounds a command after an upgrade, when the catalog has the table's whole history. */
  private static final int MAX_BATCH_SIZE = 100_000;

  private PassArchiver() {}

  /** The leader task. */
  static void archivePasses(Controller controller, Leadership leadership) {
    Cancellation cancellation = leadership.getCancellation();
    while (true) {
      cancellation.sleep(CHECK_INTERVAL);
      for (TableRecord table : controller.getLocalCatalog().listTables()) {
        if (isDue(table)) {
          ArchivePasses change =
              cancellation.await(
                  controller.readPasses(table.getTable().getName(), PassArchiver::writeArchive));
          List<String> newFiles = new ArrayList<>(Archive.listFileNames(change.getNewArchive()));
          newFiles.removeAll(Archive.listFileNames(change.getOldArchive()));
          cancellation.await(
              controller.executeCommand(
                  CatalogCommand.newBuilder().setArchivePasses(change), newFiles));
        }
      }
    }
  }

  private static boolean isDue(TableRecord table) {
    return new PassHistory(table).listArchivablePasses(MIN_BATCH_SIZE).size() == MIN_BATCH_SIZE
        || Archive.hasRecordsBefore(table.getPassArchive(), table.getDeletedBeforePass());
  }

  private static ArchivePasses writeArchive(PassArchive archive) {
    TableRecord table = archive.getTable();
    List<Pass> passes = new PassHistory(table).listArchivablePasses(MAX_BATCH_SIZE);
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
