package dev.fdrepair.sql.statement;

import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows for RETURNING: deleted ones as they were, and others as they become.
 *
 * @param columns those that RETURNING names. A row may have NULL in any other.
 */
record ReturnedRows(List<Integer> columns, List<List<@Nullable Value>> rows) {}
