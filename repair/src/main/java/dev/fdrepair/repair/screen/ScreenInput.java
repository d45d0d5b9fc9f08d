package dev.fdrepair.repair.screen;

import org.jspecify.annotations.Nullable;

/**
 * A projection and the rows to screen under it.
 *
 * @param representatives the origin of {@code sources}, or null if each row represents only itself
 */
record ScreenInput(
    Projection projection, RowSet sources, @Nullable Representatives representatives) {}
