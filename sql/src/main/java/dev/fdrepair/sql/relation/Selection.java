package dev.fdrepair.sql.relation;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The rows that a WHERE clause selects.
 *
 * @param isKeyOnly whether {@code filter} lists values of each key column and tests nothing else
 */
public record Selection(Filter filter, boolean isKeyOnly) {
  /** Returns the distinct keys that the selected rows can have, if the filter lists few enough. */
  public Optional<List<Key>> findKeys(Schema schema) {
    List<List<Value>> valuesByColumn = new ArrayList<>();
    long keyCount = 1;
    for (int column : schema.keyColumns()) {
      Optional<List<Value>> values =
          filter
              .findPossibleValues(schema.getColumnName(column))
              .map(list -> ImmutableSet.copyOf(list).asList());
      if (values.isEmpty() || keyCount * values.get().size() > RowLimits.MAX_KEYS_PER_REQUEST) {
        return Optional.empty();
      }
      keyCount *= values.get().size();
      valuesByColumn.add(values.get());
    }
    return Optional.of(
        List.copyOf(Lists.transform(Lists.cartesianProduct(valuesByColumn), Key::new)));
  }
}
