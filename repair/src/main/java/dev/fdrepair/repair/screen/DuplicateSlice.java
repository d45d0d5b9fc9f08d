package dev.fdrepair.repair.screen;

/**
 * What one worker keeps of the screen for duplicates in one {@link KeySlice}.
 *
 * @param leaders the worker's entries that lead their variants; complemented if there is no
 *     follower
 * @param variantTallies by entry, the tally of a leader's variant
 */
record DuplicateSlice(
    HeldEntries heldEntries, VariantRings rings, int[] leaders, TallyArray variantTallies) {
  static DuplicateSlice ofScreen(ScreenRounds screen, ScreenMemory memory) {
    return new DuplicateSlice(
        screen.createHeldEntries(memory),
        screen.getOwnedVariants().createRings(memory),
        listLeaders(screen.getEntries(), screen.getVariantTallies()),
        screen.getVariantTallies());
  }

  /** Removes the complement from {@code leader}, if it has one. */
  static int getEntry(int leader) {
    return leader ^ (leader >> (Integer.SIZE - 1));
  }

  int getRow(int leader) {
    return heldEntries.sourceLists().getFirstSource(getEntry(leader));
  }

  private static int[] listLeaders(Entries entries, TallyArray variantTallies) {
    int leaderCount = 0;
    for (int entry = 0; entry < entries.getSize(); entry++) {
      leaderCount += Bits.countIfNonZero(variantTallies.getRowCount(entry));
    }
    int[] leaders = new int[leaderCount];
    for (int entry = 0, count = 0; count < leaderCount; entry++) {
      long variantRowCount = variantTallies.getRowCount(entry);
      long followerRowCount = variantRowCount - entries.getTallies().getRowCount(entry);
      leaders[count] = entry ^ (Bits.countIfNonZero(followerRowCount) - 1);
      count += Bits.countIfNonZero(variantRowCount);
    }
    return leaders;
  }
}
