package dev.fdrepair.storage.undo;

import java.util.List;
import java.util.Set;

/**
 * Which files of a committed load have been undone.
 *
 * @param undoIds the operations that have undone the load or one of its files
 * @param undoneFiles matters only if the load has not been undone as a whole
 */
public record LoadStatus(
    long operationId, List<Long> undoIds, boolean isUndone, Set<Integer> undoneFiles) {
  boolean isFileUndone(int file) {
    return isUndone || undoneFiles.contains(file);
  }
}
