package dev.fdrepair.repair.count;

import dev.fdrepair.repair.count.CountMessage.VariantDelta;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group at its resolver. Nearly all groups have a few variants, and are kept as the encoded log
 * of their deltas: one array in place of some twenty objects that the collector would copy and that
 * every access would fetch from memory. A larger group is kept as objects.
 */
final class StoredGroup {
  private static final int MAX_LOG_BYTES = 1_024;
  private static final byte[] EMPTY_LOG = {};

  private final Tuple key;
  private byte[] deltaLog = EMPTY_LOG;
  private @Nullable VariantGroup largeGroup;
  private @Nullable SplitGroup splitGroup;
  private boolean isSuspect;

  StoredGroup(Tuple key) {
    this.key = key;
  }

  Tuple getKey() {
    return key;
  }

  boolean isSuspect() {
    return isSuspect;
  }

  void setSuspect(boolean suspect) {
    isSuspect = suspect;
  }

  void addDeltas(List<VariantDelta> deltas, MessageCodec codec) {
    if (largeGroup != null) {
      deltas.forEach(largeGroup::addDelta);
      return;
    }
    var writer = new MessageWriter();
    writer.writeRawBytes(deltaLog, 0, deltaLog.length);
    deltas.forEach(delta -> codec.writeVariantDelta(writer, delta));
    deltaLog = writer.toByteArray();
    if (deltaLog.length > MAX_LOG_BYTES) {
      largeGroup = replayLog(codec);
      deltaLog = EMPTY_LOG;
    }
  }

  void replacePart(int worker, GroupSummary part) {
    if (splitGroup == null) {
      splitGroup = new SplitGroup();
    }
    splitGroup.replacePart(worker, part);
  }

  ResolvedGroup loadGroup(MessageCodec codec) {
    if (splitGroup != null) {
      return splitGroup;
    }
    return largeGroup == null ? replayLog(codec) : largeGroup;
  }

  private VariantGroup replayLog(MessageCodec codec) {
    var group = new VariantGroup();
    var reader = new MessageReader(deltaLog);
    while (reader.hasRemaining()) {
      group.addDelta(codec.readVariantDelta(reader));
    }
    return group;
  }
}
