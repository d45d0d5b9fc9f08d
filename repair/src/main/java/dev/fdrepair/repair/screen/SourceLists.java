package dev.fdrepair.repair.screen;

import dev.fdrepair.core.env.ScratchSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.IntBuffer;
import java.util.function.IntConsumer;

/** The sources of each entry, which is what a holder keeps of its {@link Entries}. Thread-safe. */
final class SourceLists {
  /** For each entry its only source, or else the complement of an offset in {@code lists}. */
  private final IntBuffer heads;

  /** The sources of the entries that have several. The last one of each list is complemented. */
  private final IntBuffer lists;

  private final DominantSources dominantSources;

  /**
   * Consumes the sources of {@code entries}, which came from the projection of {@code scan}.
   *
   * @param space where the arrays stay
   */
  SourceLists(Entries entries, RowScan scan, ScratchSpace space) {
    IntArrayList sources =
        moveSourcesToLists(entries.getFirstSources(), entries.getFurtherSources());
    heads = space.storeInts(entries.getFirstSources(), entries.getSize());
    lists = space.storeInts(sources.elements(), sources.size());
    dominantSources = new DominantSources(entries, scan);
  }

  int getFirstSource(int entry) {
    int head = heads.get(entry);
    return head >= 0 ? head : lists.get(~head);
  }

  void visitSources(int entry, IntConsumer visitor) {
    int head = heads.get(entry);
    if (dominantSources.containsEntry(entry)) {
      dominantSources.visitSources(entry, visitor);
    } else if (head >= 0) {
      visitor.accept(head);
    } else {
      int offset = ~head;
      for (; lists.get(offset) >= 0; offset++) {
        visitor.accept(lists.get(offset));
      }
      visitor.accept(~lists.get(offset));
    }
  }

  /** Returns the lists, and turns {@code firstSources} into the heads. */
  private static IntArrayList moveSourcesToLists(int[] firstSources, LongArrayList pairs) {
    var sources = new IntArrayList(2 * pairs.size());
    int next = 0;
    while (next < pairs.size()) {
      int entry = Entries.unpackEntry(pairs.getLong(next));
      int source = firstSources[entry];
      firstSources[entry] = ~sources.size();
      for (; next < pairs.size() && Entries.unpackEntry(pairs.getLong(next)) == entry; next++) {
        sources.add(source);
        source = (int) pairs.getLong(next);
      }
      sources.add(~source);
    }
    return sources;
  }
}
