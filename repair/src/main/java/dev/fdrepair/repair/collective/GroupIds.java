package dev.fdrepair.repair.collective;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;

/** Encodes a group as the key of a {@link Reduction}. */
public final class GroupIds {
  private GroupIds() {}

  /** Returns bytes that are equal exactly if the rule index and all key values are. */
  public static Value encodeGroup(int ruleIndex, List<Value> key) {
    var writer = new MessageWriter();
    writer.writeVarint(ruleIndex);
    key.forEach(writer::writeValue);
    return Value.wrap(writer.toByteArray());
  }
}
