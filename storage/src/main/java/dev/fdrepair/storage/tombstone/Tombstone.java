package dev.fdrepair.storage.tombstone;

import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.proto.StoredTombstone;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sequence values that a row had when it was deleted. A delete does not know the column by
 * which later loads are ordered, so it keeps every cell that has an order, and no other text.
 * Immutable.
 */
public record Tombstone(StoredTombstone stored) {
  /** How long after the delete, in logical time, a tombstone applies to the commit of a load. */
  public static final Duration RETENTION = Duration.ofDays(30);

  /** Creates the tombstone of a row that has {@code values}, in column order, at {@code time}. */
  public static Tombstone create(List<@Nullable Value> values, long time) {
    StoredTombstone.Builder stored = StoredTombstone.newBuilder().setTime(time);
    for (int column = 0; column < values.size(); column++) {
      Value value = values.get(column);
      if (value != null && isRetained(value)) {
        stored.addColumns(column).addValues(Messages.encodeValue(value));
      }
    }
    return new Tombstone(stored.build());
  }

  /** Whether a tombstone keeps {@code value}. */
  public static boolean isRetained(@Nullable Value value) {
    return value != null && SequenceValue.tryParseCommitted(value).isPresent();
  }

  /** Returns null if the cell was NULL or had no order. */
  public @Nullable Value getValue(int column) {
    int index = stored.getColumnsList().indexOf(column);
    return index < 0 ? null : Messages.decodeValue(stored.getValues(index));
  }

  /** Whether the tombstone applies to a load that commits at the logical {@code time}. */
  public boolean isInForce(long time) {
    return time - stored.getTime() <= RETENTION.toMillis();
  }
}
