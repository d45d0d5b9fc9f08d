package dev.fdrepair.repair.screen;

import java.util.function.IntConsumer;

/**
 * The sources of the entries that a holder has sent to each owner.
 *
 * @param ownerBounds the entries {@code [ownerBounds[w], ownerBounds[w + 1])} were sent to worker w
 */
record HeldEntries(int[] ownerBounds, SourceLists sourceLists) {
  int getFirstSource(int owner, int ordinal) {
    return sourceLists.getFirstSource(ownerBounds[owner] + ordinal);
  }

  void visitSources(int owner, int ordinal, IntConsumer visitor) {
    sourceLists.visitSources(ownerBounds[owner] + ordinal, visitor);
  }
}
