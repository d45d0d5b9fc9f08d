package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/**
 * Identifies one group.
 *
 * @param values one value for each of the grouping's key columns
 */
public record GroupKey(Grouping grouping, List<Value> values) {
  public GroupKey {
    values = List.copyOf(values);
  }

  public static GroupKey readFrom(MessageReader reader, Grouping grouping) {
    var values = new Value[grouping.getKeyColumns().size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = reader.readNonNullValue();
    }
    return new GroupKey(grouping, List.of(values));
  }

  /** Writes the values, but not the grouping. */
  public void writeTo(MessageWriter writer) {
    for (int i = 0; i < values.size(); i++) {
      writer.writeValue(values.get(i));
    }
  }
}
