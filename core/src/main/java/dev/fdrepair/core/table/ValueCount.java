package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** A value, or NULL, with its weighted number of votes. */
public record ValueCount(@Nullable Value value, long count) {}
