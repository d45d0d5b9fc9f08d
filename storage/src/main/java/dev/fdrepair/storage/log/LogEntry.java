package dev.fdrepair.storage.log;

import dev.fdrepair.storage.patch.CellRewrite;

/**
 * One line of the rewrite log.
 *
 * @param superseded whether a client wrote the cell or deleted its row between the marker and the
 *     commit, so that the rewrite never reached the live table
 */
public record LogEntry(CellRewrite rewrite, boolean superseded) {}
