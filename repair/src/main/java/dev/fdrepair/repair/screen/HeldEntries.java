package dev.fdrepair.repair.screen;

import java.util.function.IntConsumer;

/**
 * What a holder keeps of its {@link Entries} after the screen.
 *
 * @param ownerBounds the entries {@code [ownerBounds[w], ownerBounds[w + 1])} were sent to worker w
 */
record HeldEntries(int[] ownerBounds, int[] firstSources, int[] nextSources) {
  int getFirstSource(int owner, int ordinal) {
    return firstSources[ownerBounds[owner] + ordinal];
  }

  void visitSources(int owner, int ordinal, IntConsumer visitor) {
    Entries.visitSources(getFirstSource(owner, ordinal), nextSources, visitor);
  }
}
