package dev.fdrepair.storage.row;

import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row that has been found, which takes time in proportion to all of its cells in overlays. It is
 * valid only during the call that receives it, and its values are verified when that call returns.
 */
@FunctionalInterface
public interface RowCells {
  List<@Nullable Value> getValues(List<Integer> columns);
}
