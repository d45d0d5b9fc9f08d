package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** A value, or NULL, with the number of cells that have it. */
public record ValueCount(@Nullable Value value, long count) {}
