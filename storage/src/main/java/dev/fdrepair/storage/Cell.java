package dev.fdrepair.storage;

import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** The value that a row write gives to one column. */
public record Cell(int column, @Nullable Value value) {
  int getByteCount() {
    return value == null ? 0 : value.getLength();
  }
}
