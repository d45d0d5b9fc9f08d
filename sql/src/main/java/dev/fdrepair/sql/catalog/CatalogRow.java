package dev.fdrepair.sql.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cells of a row of the catalog that differ from their columns' defaults. */
final class CatalogRow {
  private final Map<String, Object> cellsByColumn = new HashMap<>();

  /** A null {@code value} leaves the default. */
  @CanIgnoreReturnValue
  CatalogRow set(String column, @Nullable Object value) {
    if (value != null) {
      cellsByColumn.put(column, value);
    }
    return this;
  }

  @Nullable Object get(String column) {
    return cellsByColumn.get(column);
  }
}
