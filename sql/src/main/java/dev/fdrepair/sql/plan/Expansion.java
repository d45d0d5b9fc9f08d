package dev.fdrepair.sql.plan;

import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.Datum;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reserves memory for what a statement grows by while it is bound: folded constants, fetched
 * values, and the copies of repeated operands and of derived tables' columns. Not thread-safe.
 */
final class Expansion {
  /**
   * A unit of {@link Term#weight} is 32 characters, of which translating makes about four copies.
   */
  private static final long HEAP_BYTES_PER_WEIGHT = 128;

  private static final long MIN_RESERVED_WEIGHT = 512;

  /** A function folds a constant into at most a few times its length before this applies. */
  private static final long MAX_CONSTANT_LENGTH = 8 << 20;

  private final Supplier<MemoryAccount> memory;

  /** The weight of the terms so far, in which a term replaces its operands unless it is lighter. */
  private long weight;

  /** The part that the client's messages, or earlier reservations, cover. */
  private long paidWeight;

  Expansion(Supplier<MemoryAccount> memory, List<Datum> parameters) {
    this.memory = memory;
    for (Datum parameter : parameters) {
      paidWeight += new Term.Constant(parameter).weight();
    }
  }

  long getWeight() {
    return weight;
  }

  /** {@code earlierWeight} is {@link #getWeight} before the operands of {@code term} were bound. */
  void addTerm(Term term, long earlierWeight, boolean isLiteral) {
    if (term instanceof Term.Constant constant) {
      RowLimits.checkLimit(
          "the length of a computed constant", constant.datum().getLength(), MAX_CONSTANT_LENGTH);
    }
    weight = Math.max(weight, earlierWeight + term.weight());
    paidWeight += isLiteral ? term.weight() : 1;
    if (weight - paidWeight >= MIN_RESERVED_WEIGHT) {
      memory.get().reserveBytes(HEAP_BYTES_PER_WEIGHT * (weight - paidWeight));
      paidWeight = weight;
    }
  }
}
