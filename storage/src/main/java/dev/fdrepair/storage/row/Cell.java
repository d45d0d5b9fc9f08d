package dev.fdrepair.storage.row;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** The value that a row write gives to one column. */
public record Cell(int column, @Nullable Value value) {
  public int getByteCount() {
    return value == null ? 0 : value.getLength();
  }
}
