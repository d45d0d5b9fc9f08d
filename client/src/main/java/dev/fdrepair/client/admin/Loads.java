package dev.fdrepair.client.admin;

import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.load.proto.LoadUndo;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.stream.IntStream;

/** Finds the loads and the files that a user names. */
public final class Loads {
  private Loads() {}

  /** Returns the load with {@code number}, or throws NOT_FOUND. */
  public static LoadRecord getLoad(String table, LoadHistory history, int number) {
    return history.getLoadsList().stream()
        .filter(load -> load.getNumber() == number)
        .findAny()
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.NOT_FOUND,
                "the history of table \"%s\" has no load %d; `loads` lists it"
                    .formatted(table, number)));
  }

  /** Returns the index of the one file whose path is {@code name} or ends with its elements. */
  public static int findFile(LoadRecord load, String name) {
    int exactIndex = load.getFilesList().indexOf(name);
    int[] indexes =
        exactIndex >= 0
            ? new int[] {exactIndex}
            : IntStream.range(0, load.getFilesCount())
                .filter(index ->
                    load.getFiles(index).endsWith("/" + name)
                        || name.endsWith("/" + load.getFiles(index)))
                .toArray();
    if (indexes.length != 1) {
      throw new FdRepairException(
          indexes.length == 0 ? ErrorCode.NOT_FOUND : ErrorCode.INVALID_INPUT,
          "load %d has %d recorded files named '%s'; `loads --json` lists their paths"
              .formatted(load.getNumber(), indexes.length, name));
    }
    return indexes[0];
  }

  /** Whether the load has been undone, as a whole or file by file. */
  public static boolean isUndone(LoadRecord load) {
    return load.getUndosList().stream().anyMatch(undo -> undo.getFile().isEmpty())
        || load.getUndosCount() >= Math.max(1, load.getFileCount());
  }

  /** Sets what the shards need to know about the history, for the undo of {@code load}. */
  public static void describeHistory(LoadHistory history, LoadRecord load, LoadUndo.Builder undo) {
    undo.clearLoads()
        .setHasDuplicates(load.getCounts().getDuplicates() > 0)
        .setIsLastFile(load.getUndosCount() + 1 == load.getFileCount());
    for (LoadRecord later : history.getLoadsList()) {
      if (later.getNumber() < load.getNumber()) {
        continue;
      }
      LoadUndo.Load.Builder status =
          undo.addLoadsBuilder()
              .setOperationId(later.getOperationId())
              .setIsUndone(isUndone(later));
      for (LoadRecord.Undo earlier : later.getUndosList()) {
        status.addUndoIds(earlier.getOperationId());
        if (!status.getIsUndone()) {
          status.addUndoneFiles(
              earlier.hasFileIndex()
                  ? earlier.getFileIndex()
                  : later.getFilesList().indexOf(earlier.getFile()));
        }
      }
    }
  }

  /** Names a load, or one of its files unless {@code file} is empty. */
  public static String describeLoad(int number, String file) {
    return (file.isEmpty() ? "" : file + " of ") + "load " + number;
  }
}
