package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/**
 * One replacement of a cell's value by a different value. A write or a load of the value that the
 * cell already has is no change, and neither is the insertion of its row.
 *
 * @param time the cluster's logical time in milliseconds, which is unrelated to wall clocks. All
 *     changes of one load or pass have the same time, but a spread edit has the time of its edit.
 * @param oldValue the replaced value; also NULL if that exceeds 512 bytes, and in an edit of format
 *     version 1
 */
public record CellChange(
    CellOrigin origin, long time, @Nullable Value oldValue, @Nullable Value newValue) {}
