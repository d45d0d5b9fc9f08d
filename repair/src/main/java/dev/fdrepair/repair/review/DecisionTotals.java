package dev.fdrepair.repair.review;

import com.google.common.collect.Comparators;
import dev.fdrepair.repair.table.EncodedDecision;
import dev.fdrepair.repair.table.PatchRewrites;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Comparator;

/**
 * The sums over some or all rewrites of one decision. The least confident of them is the
 * <em>representative</em>, whose rule, key and values describe the decision.
 *
 * @param damageMicros the expected damage in millionths, so that its sum is independent of order
 */
public record DecisionTotals(
    Representative representative,
    long damageMicros,
    long rewriteCount,
    long nulledCount,
    long overruledCount,
    long spreadCount,
    boolean isTie) {
  private static final double MICROS_PER_UNIT = 1e6;

  /** Orders the rewrites of a decision; {@code worker} only separates those with equal content. */
  public record Representative(float confidence, int contentHash, int worker) {
    static final Comparator<Representative> ORDER =
        Comparator.comparingDouble(Representative::confidence)
            .thenComparingInt(Representative::contentHash)
            .thenComparingInt(Representative::worker);

    static Representative of(EncodedDecision decision, int worker) {
      return new Representative(
          decision.confidence(), (int) decision.content().hashBytes(), worker);
    }
  }

  static DecisionTotals ofRewrite(
      PatchRewrites.Header rewrite, EncodedDecision decision, int worker) {
    return new DecisionTotals(
        Representative.of(decision, worker),
        getDamageMicros(decision),
        1,
        rewrite.setsNull() ? 1 : 0,
        rewrite.overrulesEdit() ? 1 : 0,
        rewrite.spreadsEdit() ? 1 : 0,
        decision.isTie());
  }

  static DecisionTotals ofWithheldCell(EncodedDecision decision, int worker) {
    return new DecisionTotals(
        Representative.of(decision, worker),
        getDamageMicros(decision),
        0,
        0,
        0,
        0,
        decision.isTie());
  }

  public float getConfidence() {
    return representative.confidence();
  }

  public float getExpectedDamage() {
    return (float) (damageMicros / MICROS_PER_UNIT);
  }

  DecisionTotals addTotals(DecisionTotals other) {
    return new DecisionTotals(
        Comparators.min(representative, other.representative, Representative.ORDER),
        damageMicros + other.damageMicros,
        rewriteCount + other.rewriteCount,
        nulledCount + other.nulledCount,
        overruledCount + other.overruledCount,
        spreadCount + other.spreadCount,
        isTie || other.isTie);
  }

  private static long getDamageMicros(EncodedDecision decision) {
    return Math.round(decision.expectedDamage() * MICROS_PER_UNIT);
  }

  void writeTo(MessageWriter writer) {
    writer.writeFixedLong(
        ((long) Float.floatToIntBits(getConfidence()) << Integer.SIZE)
            | Integer.toUnsignedLong(representative.contentHash()));
    writer.writeVarint(representative.worker());
    writer.writeVarint(damageMicros);
    writer.writeVarint(rewriteCount);
    writer.writeVarint(nulledCount);
    writer.writeVarint(overruledCount);
    writer.writeVarint(spreadCount);
    writer.writeBoolean(isTie);
  }

  static DecisionTotals readFrom(MessageReader reader) {
    long confidenceAndHash = reader.readFixedLong();
    var representative =
        new Representative(
            Float.intBitsToFloat((int) (confidenceAndHash >>> Integer.SIZE)),
            (int) confidenceAndHash,
            reader.readInt());
    return new DecisionTotals(
        representative,
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readBoolean());
  }
}
