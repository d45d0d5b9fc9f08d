package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** One effective call of {@link WorkingTable#setValue}, with the value that it replaced. */
public record CellChange(int row, int column, @Nullable Value previousValue) {}
