package dev.fdrepair.repair.screen;

import java.util.BitSet;
import java.util.function.IntConsumer;

/** Linked lists of sources that take memory only for the sources that have a successor. */
final class SourceLinks {
  private final RankedSet linkedSources;
  private final int[] successors;

  private SourceLinks(BitSet sources, int[] nextSources) {
    linkedSources = new RankedSet(sources);
    int[] members = linkedSources.listMembers();
    successors = Gather.selectInts(nextSources, members, members.length);
  }

  /** Keeps every list of {@link Entries#nextSources}. */
  static SourceLinks ofAllLists(int[] nextSources) {
    long[] words = new long[Math.ceilDiv(nextSources.length, Long.SIZE)];
    for (int source = 0; source < nextSources.length; source++) {
      int hasSuccessor = ~nextSources[source] >>> (Integer.SIZE - 1);
      words[source / Long.SIZE] |= (long) hasSuccessor << source;
    }
    return new SourceLinks(BitSet.valueOf(words), nextSources);
  }

  /** Keeps the lists that start at the non-negative elements of {@code firstSources}. */
  static SourceLinks ofLists(int[] firstSources, int[] nextSources) {
    var sources = new BitSet();
    for (int firstSource : firstSources) {
      if (firstSource >= 0) {
        Entries.visitSources(firstSource, nextSources, sources::set);
      }
    }
    return new SourceLinks(sources, nextSources);
  }

  void visitSources(int firstSource, IntConsumer visitor) {
    int source = firstSource;
    while (source != Entries.END_OF_LIST) {
      visitor.accept(source);
      source =
          linkedSources.contains(source)
              ? successors[linkedSources.getRank(source)]
              : Entries.END_OF_LIST;
    }
  }
}
