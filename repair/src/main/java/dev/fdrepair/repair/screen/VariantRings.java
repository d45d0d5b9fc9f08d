package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Ranges;
import java.nio.IntBuffer;

/**
 * An owner's circular list of the entries of each variant, indexed by arrival.
 *
 * @param holderBounds the arrivals {@code [holderBounds[w], holderBounds[w + 1])} came from worker
 *     w
 */
record VariantRings(int[] holderBounds, IntBuffer nextArrivals) {
  /** Visits the given entry and all other entries of its variant. */
  void visitVariant(int holder, int ordinal, EntryVisitor visitor) {
    visitVariant(holderBounds[holder] + ordinal, visitor);
  }

  /** Returns an arrival from {@code holder} in the ring of {@code start}, or else {@code start}. */
  int findArrivalOrStart(int start, int holder) {
    int arrival = nextArrivals.get(start);
    while (arrival != start
        && (arrival < holderBounds[holder] || arrival >= holderBounds[holder + 1])) {
      arrival = nextArrivals.get(arrival);
    }
    return arrival;
  }

  void visitVariant(int firstArrival, EntryVisitor visitor) {
    int arrival = firstArrival;
    do {
      int holder = Ranges.findRange(holderBounds, arrival);
      visitor.visitEntry(holder, arrival - holderBounds[holder]);
      arrival = nextArrivals.get(arrival);
    } while (arrival != firstArrival);
  }
}
