package dev.fdrepair.repair.table;

import dev.fdrepair.core.table.Decision;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import org.jspecify.annotations.Nullable;

/**
 * The encoded causes and decisions of a table's changes, each numbered in order. All of them can
 * spill. Any thread may read it while none changes it, and use its codec at any time.
 */
final class CauseStore {
  private final RewriteCodec codec = new RewriteCodec();
  private final SpillableStringList decisions;
  private final SpillableStringList causes;

  /** For each cause, the index of its decision above that of its kind. */
  private final SpillableLongList headers;

  private final MessageWriter writer = new MessageWriter();
  private @Nullable RewriteCause lastCause;
  private int lastCauseIndex;

  CauseStore(SlabPool pool) {
    decisions = new SpillableStringList(pool);
    causes = new SpillableStringList(pool);
    headers = new SpillableLongList(pool);
  }

  RewriteCodec getCodec() {
    return codec;
  }

  /** Returns the index of {@code cause}, which consecutive calls with an equal cause share. */
  int addCause(RewriteCause cause) {
    if (!cause.equals(lastCause)) {
      writer.clear();
      EncodedDecision.writeDecision(cause.decision(), /* isSingleRow= */ false, writer);
      int decisionIndex = addDecision(writer.asSlice());
      writer.clear();
      codec.writeCause(cause, writer);
      lastCauseIndex = addCause(writer.asSlice(), decisionIndex);
      lastCause = cause;
    }
    return lastCauseIndex;
  }

  /** Returns the index of the encoded {@code cause}. */
  int addCause(ByteSlice cause, int decisionIndex) {
    causes.addString(cause);
    headers.addInts(decisionIndex, RewriteCodec.readKindIndex(cause));
    return causes.getSize() - 1;
  }

  /** Returns the index of the encoded {@code decision}. */
  int addDecision(ByteSlice decision) {
    decisions.addString(decision);
    return decisions.getSize() - 1;
  }

  RewriteCodec.Kind getKind(int causeIndex) {
    return codec.getKind(headers.getLowInt(causeIndex));
  }

  EncodedDecision getDecision(int causeIndex) {
    return EncodedDecision.readFrom(decisions.getString(headers.getHighInt(causeIndex)));
  }

  /** Decodes a cause, and gives it {@code decision}. */
  RewriteCause decodeCause(int causeIndex, Decision decision) {
    return codec.readCause(causes.getString(causeIndex), decision);
  }
}
