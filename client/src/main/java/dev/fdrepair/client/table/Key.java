package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import java.util.List;

/** A row's primary key: one value per key column, in key order. */
public record Key(List<Value> values) {
  public Key {
    values = List.copyOf(values);
  }

  public static Key of(String... cells) {
    return of(List.of(cells));
  }

  public static Key of(List<String> cells) {
    return new Key(Lists.transform(cells, Value::of));
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
