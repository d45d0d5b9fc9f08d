package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.wire.ByteSlice;

/** Receives the tuples by which a pass's snapshot differs from an indexed one. */
@FunctionalInterface
public interface TupleChangeVisitor {
  /**
   * Receives one row's tuple. The arguments are valid during the call.
   *
   * @param aggregate negative for a removed tuple
   * @param row for an added tuple, its row in the pass's snapshot
   */
  void visitChange(ByteSlice key, ByteSlice values, long[] aggregate, int row);
}
