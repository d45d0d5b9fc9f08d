package dev.fdrepair.storage.tombstone;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.proto.StoredTombstone;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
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

  /**
   * Returns those of this tombstone and its {@linkplain #withEarlier earlier one} that apply to a
   * load that commits at the logical {@code time}.
   */
  public List<Tombstone> listInForce(long time) {
    return (stored.hasEarlier() ? Stream.of(stored, stored.getEarlier()) : Stream.of(stored))
        .filter(part -> time - part.getTime() <= RETENTION.toMillis())
        .map(Tombstone::new)
        .toList();
  }

  /** Marks the tombstone as that of a deletion with a sequence value of its own. */
  public Tombstone asConditional() {
    return new Tombstone(stored.toBuilder().setIsConditional(true).build());
  }

  /**
   * Returns this unconditional tombstone as the successor of {@code previous}. A deleted row's
   * cells can be older than a feed's earlier deletion of the key, which must still hide its late
   * events.
   */
  public Tombstone withEarlier(@Nullable Tombstone previous) {
    StoredTombstone.Builder result = stored.toBuilder().clearEarlier();
    if (previous != null && previous.stored.getIsConditional()) {
      result.setEarlier(previous.stored.toBuilder().clearRestoreTime());
    } else if (previous != null && previous.stored.hasEarlier()) {
      result.setEarlier(previous.stored.getEarlier());
    }
    return new Tombstone(result.build());
  }

  /** Whether this tombstone or its earlier one is that of a deletion at {@code time}. */
  public boolean includesDeletion(long time) {
    return stored.getTime() == time
        || (stored.hasEarlier() && stored.getEarlier().getTime() == time);
  }

  /**
   * Returns what an undo at {@code undoTime} stores for the key.
   *
   * @param deletionTime that of an {@linkplain #includesDeletion included} deletion to revert
   * @param replaced the tombstone that the key had before that deletion
   */
  public Tombstone revertDeletion(long deletionTime, @Nullable Tombstone replaced, long undoTime) {
    Tombstone result = stored.getTime() == deletionTime ? replaced : withEarlier(replaced);
    return new Tombstone(
        (result == null ? StoredTombstone.newBuilder() : result.stored.toBuilder())
            .setRestoreTime(undoTime)
            .build());
  }

  /**
   * Returns what an undo at {@code undoTime} stores for the key, if it applies this deletion
   * belatedly. {@code current} can be older or newer.
   */
  public Tombstone insertBefore(@Nullable Tombstone current, long undoTime) {
    Tombstone result = this;
    if (current != null && current.stored.getTime() > stored.getTime()) {
      boolean isLastConditional =
          stored.getIsConditional()
              && !current.stored.getIsConditional()
              && current.stored.getEarlier().getTime() < stored.getTime();
      result = isLastConditional ? current.withEarlier(this) : current;
    }
    return new Tombstone(result.stored.toBuilder().setRestoreTime(undoTime).build());
  }

  /** Whether this only hides the key's tombstones in older segments. */
  boolean isRemoved() {
    return stored.getTime() == 0 && stored.getRestoreTime() != 0;
  }

  /** A compaction expires by this time, so that no tombstone outlasts the one that hides it. */
  long getWriteTime() {
    return Math.max(stored.getTime(), stored.getRestoreTime());
  }

  /** Decodes the serialized {@link #stored} message. */
  public static Tombstone parseBytes(ByteString bytes) {
    try {
      return new Tombstone(StoredTombstone.parseFrom(bytes));
    } catch (InvalidProtocolBufferException failure) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, "a tombstone is malformed", failure);
    }
  }
}
