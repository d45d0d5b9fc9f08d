package dev.fdrepair.repair.screen;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * What a holder keeps of its {@link Entries} after the screen.
 *
 * <p>Under a key with few values nearly every row belongs to a <em>dominant</em> entry: a large one
 * that is the largest of its key. Those rows are hardly ever asked for, so their lists are not
 * kept.
 *
 * @param ownerBounds the entries {@code [ownerBounds[w], ownerBounds[w + 1])} were sent to worker w
 * @param firstSources each entry's first source; complemented if {@code links} lacks its list
 * @param allLinks computes the lists of all entries
 */
record HeldEntries(
    int[] ownerBounds, int[] firstSources, SourceLinks links, Supplier<SourceLinks> allLinks) {
  private static final int MIN_DOMINANT_ROW_COUNT = 48;
  private static final int MIN_SOURCES_PER_ENTRY = 8;

  /** Keeps every entry's list, given in {@code links}. */
  static HeldEntries withAllLists(EntryHolder holder, SourceLinks links) {
    return new HeldEntries(
        holder.getOwnerBounds(), copyFirstSources(holder.getEntries()), links, () -> links);
  }

  /** Drops the dominant entries' lists, which {@code aggregation} computes again if it must. */
  static HeldEntries withSmallLists(EntryHolder holder, Supplier<Entries> aggregation) {
    Entries entries = holder.getEntries();
    if (entries.size() > entries.nextSources().length / MIN_SOURCES_PER_ENTRY) {
      return withAllLists(holder, SourceLinks.ofAllLists(entries.nextSources()));
    }
    int[] firstSources = copyFirstSources(entries);
    complementDominantEntries(entries, firstSources);
    return new HeldEntries(
        holder.getOwnerBounds(),
        firstSources,
        SourceLinks.ofLists(firstSources, entries.nextSources()),
        Suppliers.memoize(() -> SourceLinks.ofAllLists(aggregation.get().nextSources())));
  }

  int getFirstSource(int owner, int ordinal) {
    int firstSource = firstSources[ownerBounds[owner] + ordinal];
    return firstSource < 0 ? ~firstSource : firstSource;
  }

  void visitSources(int owner, int ordinal, IntConsumer visitor) {
    boolean hasList = firstSources[ownerBounds[owner] + ordinal] >= 0;
    (hasList ? links : allLinks.get()).visitSources(getFirstSource(owner, ordinal), visitor);
  }

  private static int[] copyFirstSources(Entries entries) {
    return Arrays.copyOf(entries.firstSources(), entries.size());
  }

  private static void complementDominantEntries(Entries entries, int[] firstSources) {
    TallyArray tallies = entries.tallies();
    int largest = 0;
    for (int entry = 1; entry <= entries.size(); entry++) {
      boolean endsKey =
          entry == entries.size() || entries.getKeyHash(entry) != entries.getKeyHash(largest);
      if (endsKey && tallies.getRowCount(largest) >= MIN_DOMINANT_ROW_COUNT) {
        firstSources[largest] = ~firstSources[largest];
      }
      if (endsKey || tallies.getRowCount(entry) > tallies.getRowCount(largest)) {
        largest = entry;
      }
    }
  }
}
