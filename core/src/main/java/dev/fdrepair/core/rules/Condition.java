package dev.fdrepair.core.rules;

import dev.fdrepair.core.Value;

/** Matches the rows whose cell in {@code column} equals {@code value}. NULL matches nothing. */
public record Condition(int column, Value value) {}
