package dev.fdrepair.server.controller;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.server.controller.proto.ArchivePasses;
import dev.fdrepair.server.controller.proto.ArchiveRules;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.storage.archive.Archive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Moves old passes from the catalog to {@link PassArchive} files, which bounds the controller's
 * heap and checkpoints. A scheduled pass that changed nothing is dropped instead. Recent passes and
 * replaced rules are archived too, if they exceed their table's share of the catalog.
 */
public final class PassArchiver {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  /** The smallest batch, as a share of the recent passes. */
  private static final double MIN_BATCH_SHARE = 0.1;

  /** Bounds a command after an upgrade, when the catalog has the table's whole history. */
  private static final int MAX_BATCH_SIZE = 100_000;

  private static final int SHARED_PASS_BYTES = 1 << 20;
  private static final int SHARED_RULES_BYTES = 256 << 10;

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
      List<TableRecord> tables =
          controller.getLocalCatalog().listTables().stream()
              .filter(table -> table.getRulesCount() > 0)
              .toList();
      for (TableRecord table : tables) {
        int maxPassBytes = SHARED_PASS_BYTES / tables.size();
        int maxRulesBytes = SHARED_RULES_BYTES / tables.size();
        if (isDue(table, maxPassBytes)) {
          executeChange(table, archive -> writeArchive(archive, maxPassBytes), cancellation);
        }
        if (countExcessRules(table, maxRulesBytes) > 0) {
          executeChange(table, archive -> writeRulesArchive(archive, maxRulesBytes), cancellation);
        }
      }
      cancellation.sleep(CHECK_INTERVAL);
    }
  }

  private void executeChange(
      TableRecord table,
      Function<PassArchive, CatalogCommand.Builder> writer,
      Cancellation cancellation) {
    CatalogCommand.Builder command =
        cancellation.await(
            controller.readPasses(
                table.getTable().getName(), table.getTable().getTableId(), writer));
    cancellation.await(
        controller.executeCommand(
            command, listNewFiles(command.getArchivePasses(), command.getArchiveRules())));
  }

  static List<String> listNewFiles(ArchivePasses passes, ArchiveRules rules) {
    List<String> newFiles = new ArrayList<>();
    Stream.of(passes.getNewArchive(), passes.getNewExpiringArchive(), rules.getNewArchive())
        .map(Archive::listFileNames)
        .forEach(newFiles::addAll);
    Stream.of(passes.getOldArchive(), passes.getOldExpiringArchive(), rules.getOldArchive())
        .map(Archive::listFileNames)
        .forEach(newFiles::removeAll);
    return newFiles;
  }

  /** Returns the size of the passes and rules that can be archived without a further pass. */
  static long countArchivableBytes(TableRecord table) {
    return Stream.concat(
            listArchivablePasses(table, 1).stream(),
            table.getRulesList().stream().limit(Math.max(0, table.getRulesCount() - 1)))
        .mapToLong(record -> record.getSerializedSize())
        .sum();
  }

  private boolean isDue(TableRecord table, int maxBytes) {
    List<Pass> batch = listBatch(table, maxBytes);
    int minBatchSize = (int) Math.ceil(MIN_BATCH_SHARE * recentPassCount);
    int firstRecentPass = getFirstRecentPass(table);
    return batch.size() >= minBatchSize
        || countExcessRecords(listArchivablePasses(table, getFirstRecentPass(table)), maxBytes) > 0
        || (table.getFirstRecentPass() > 0
            && firstRecentPass - table.getFirstRecentPass() >= minBatchSize)
        || Archive.hasRecordsBefore(table.getPassArchive(), table.getDeletedBeforePass())
        || Archive.hasRecordsBefore(table.getExpiringPassArchive(), table.getDeletedBeforePass());
  }

  private int getFirstRecentPass(TableRecord table) {
    return Math.max(1, table.getLastPassNumber() - recentPassCount + 1);
  }

  private List<Pass> listBatch(TableRecord table, int maxBytes) {
    List<Pass> passes = listArchivablePasses(table, getFirstRecentPass(table));
    long oldCount =
        passes.stream().filter(pass -> pass.getNumber() < getFirstRecentPass(table)).count();
    return passes.stream()
        .limit(Math.max(oldCount, countExcessRecords(passes, maxBytes)))
        .limit(MAX_BATCH_SIZE)
        .toList();
  }

  /** Returns the passes that no command can change and no later pass depends on. */
  private static List<Pass> listArchivablePasses(TableRecord table, int firstRecentPass) {
    // The schedulers read the last two passes, and the last pass of a kind.
    Map<List<Object>, Integer> lastNumbersByKind = new HashMap<>();
    for (Pass pass : table.getPassesList()) {
      lastNumbersByKind.put(
          List.of(PassKind.of(pass), pass.getState(), pass.getScheduled()), pass.getNumber());
    }
    return table.getPassesList().stream()
        .filter(pass ->
            !pass.getSnapshotRetained()
                && !pass.getCountsPending()
                && pass.getNumber() != table.getLastCommittedRepair()
                && pass.getNumber() < table.getLastPassNumber() - 1
                && (pass.getNumber() < firstRecentPass
                    || !lastNumbersByKind.containsValue(pass.getNumber())))
        .toList();
  }

  /**
   * If {@code records} exceed {@code maxBytes}, returns how many of the first must go to leave half
   * of that.
   */
  private static int countExcessRecords(List<? extends MessageLite> records, int maxBytes) {
    long byteCount = records.stream().mapToLong(MessageLite::getSerializedSize).sum();
    long targetBytes = byteCount > maxBytes ? maxBytes / 2 : byteCount;
    int count = 0;
    while (byteCount > targetBytes) {
      byteCount -= records.get(count++).getSerializedSize();
    }
    return count;
  }

  private static int countExcessRules(TableRecord table, int maxBytes) {
    return countExcessRecords(table.getRulesList().subList(0, table.getRulesCount() - 1), maxBytes);
  }

  private CatalogCommand.Builder writeArchive(PassArchive archive, int maxBytes) {
    TableRecord table = archive.getTable();
    List<Pass> passes = listBatch(table, maxBytes);
    int firstRecentPass = getFirstRecentPass(table);
    return CatalogCommand.newBuilder()
        .setArchivePasses(
            archive
                .createChange()
                .addAllPassNumbers(Lists.transform(passes, Pass::getNumber))
                .setFirstRecentPass(firstRecentPass)
                .setNewArchive(
                    archive.writeArchive(passes.stream().filter(PassArchiver::isKept).toList()))
                .setNewExpiringArchive(
                    archive.writeExpiringArchive(
                        passes.stream().filter(pass -> !isKept(pass)).toList(), firstRecentPass)));
  }

  /** No repair can commit under replaced rules, so their records are final. */
  private static CatalogCommand.Builder writeRulesArchive(PassArchive archive, int maxBytes) {
    TableRecord table = archive.getTable();
    int count = countExcessRules(table, maxBytes);
    return CatalogCommand.newBuilder()
        .setArchiveRules(
            ArchiveRules.newBuilder()
                .setTable(table.getTable().getName())
                .setTableId(table.getTable().getTableId())
                .setLastVersion(table.getRules(count).getRules().getVersion() - 1)
                .setOldArchive(table.getRulesArchive())
                .setNewArchive(
                    archive
                        .getRules()
                        .writeArchive(
                            new PassHistory(table).listRulesRecords().subList(0, count))));
  }

  private static boolean isKept(Pass pass) {
    return !pass.getScheduled() || PassHistory.hasChangedCells(pass);
  }
}
