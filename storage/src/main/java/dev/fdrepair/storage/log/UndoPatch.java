package dev.fdrepair.storage.log;

/**
 * An fsynced patch that reverts a pass.
 *
 * @param skippedCellCount the number of cells that stay, because they changed after the pass's
 *     marker
 */
public record UndoPatch(String fileName, long restoredCellCount, long skippedCellCount) {}
