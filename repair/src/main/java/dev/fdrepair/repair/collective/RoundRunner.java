package dev.fdrepair.repair.collective;

import dev.fdrepair.core.exchange.Exchange;

/** Runs the rounds of a collective operation, which may share them with another one. */
@FunctionalInterface
public interface RoundRunner {
  /** Returns a runner whose rounds carry nothing else. */
  static RoundRunner of(Exchange exchange) {
    return (outgoing, reductions) -> reductions.attachTo(exchange).apply(outgoing);
  }

  /** Runs {@link Exchange#exchangeAll} and {@code reductions} in one round. */
  byte[][] runRound(byte[][] outgoing, ReductionBatch reductions);
}
