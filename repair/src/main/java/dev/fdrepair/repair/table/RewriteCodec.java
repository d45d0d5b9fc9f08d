package dev.fdrepair.repair.table;

import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the causes of one table's rewrites, without their decisions. Only the same instance can
 * decode them. Thread-safe.
 */
final class RewriteCodec {
  /** Each rewrite repeats its explanation, and staging holds about ten copies of one rewrite. */
  private static final int MAX_TOP_VALUE_BYTES = 256 << 10;

  /** The fields of a cause that depend on no cell, so that a pass has few combinations of them. */
  record Kind(
      int ruleIndex,
      RewriteReason reason,
      String phrase,
      List<Integer> ruleIndexes,
      boolean isConfirmed,
      boolean spreadsEdit,
      @Nullable Value origin) {}

  private final Map<Kind, Integer> indexesByKind = new ConcurrentHashMap<>();
  private final List<Kind> kinds = new CopyOnWriteArrayList<>();

  void writeCause(RewriteCause cause, MessageWriter writer) {
    Explanation explanation = cause.explanation();
    var kind =
        new Kind(
            cause.ruleIndex(),
            cause.reason(),
            explanation.decision(),
            explanation.ruleIndexes(),
            cause.decision().isConfirmed(),
            cause.spreadEditTime() != 0,
            cause.origin());
    writeKindIndex(kind, writer);
    writer.writeFixedLong(cause.classId());
    writer.writeVarint(cause.spreadEditTime());
    writer.writeVarint(explanation.cellCount());
    List<ValueCount> topValues = explanation.topValues();
    writer.writeVarint(topValues.size());
    for (int i = 0; i < topValues.size(); i++) {
      writer.writeValue(abbreviateTopValue(topValues.get(i).value()));
      writer.writeVarint(topValues.get(i).count());
    }
  }

  RewriteCause readCause(ByteSlice cause, Decision decision) {
    MessageReader reader = cause.openReader();
    Kind kind = getKind(reader.readInt());
    long classId = reader.readFixedLong();
    long spreadEditTime = reader.readVarint();
    long cellCount = reader.readVarint();
    var topValues = new ValueCount[reader.readInt()];
    for (int i = 0; i < topValues.length; i++) {
      topValues[i] = new ValueCount(reader.readValue(), reader.readVarint());
    }
    var explanation =
        new Explanation(kind.phrase, kind.ruleIndexes, cellCount, Arrays.asList(topValues));
    return new RewriteCause(
        classId, kind.ruleIndex, kind.reason, explanation, decision, spreadEditTime, kind.origin);
  }

  private void writeKindIndex(Kind kind, MessageWriter writer) {
    Integer kindIndex = indexesByKind.get(kind);
    writer.writeVarint(kindIndex != null ? kindIndex : addKind(kind));
  }

  static int readKindIndex(ByteSlice cause) {
    return cause.openReader().readInt();
  }

  Kind getKind(int index) {
    return kinds.get(index);
  }

  private synchronized int addKind(Kind kind) {
    return indexesByKind.computeIfAbsent(
        kind,
        _ -> {
          kinds.add(kind);
          return kinds.size() - 1;
        });
  }

  private static @Nullable Value abbreviateTopValue(@Nullable Value value) {
    return value == null || value.getLength() <= MAX_TOP_VALUE_BYTES
        ? value
        : Value.of(Abbreviations.abbreviateText(value.toString(), Abbreviations.MAX_LABEL_LENGTH));
  }
}
