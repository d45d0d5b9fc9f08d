package dev.fdrepair.repair.screen;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.repair.screen.RowAddress.Kind;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * One worker's part of the distributed index that a screen leaves: as an owner, from prefixes to
 * entries, and as a holder, from entries to snapshot rows. Immutable.
 */
public final class ProjectionIndex {
  private final KeySpace keySpace;
  private final ScreenInput input;
  private final LongSet withheldKeyHashes;
  private final int prefixBitCount;
  private final HeldEntries heldEntries;
  private final VariantDirectory directory;

  ProjectionIndex(KeySpace keySpace, ScreenRounds screen, ScreenMemory memory) {
    this.keySpace = keySpace;
    input = screen.getInput();
    withheldKeyHashes = screen.getWithheldKeyHashes();
    prefixBitCount = screen.getFormat().prefixBitCount();
    heldEntries = screen.createHeldEntries(memory);
    directory = screen.getOwnedVariants().createDirectory(memory);
  }

  public Projection getProjection() {
    return input.projection();
  }

  /** Returns the part of the screened keys that this index has. */
  public KeySlice getSlice() {
    return input.slice();
  }

  /** Returns the hashes of the heavy keys, which the index lacks. They are equal on all workers. */
  public LongSet getWithheldKeyHashes() {
    return withheldKeyHashes;
  }

  public VariantDirectory getDirectory() {
    return directory;
  }

  public int getPrefix(long keyHash) {
    return keySpace.getPrefix(keyHash, prefixBitCount);
  }

  /** Returns a row that has the tuple of an entry that this worker sent to {@code owner}. */
  public int getRow(int owner, int ordinal) {
    return input.sources().rows().getRow(heldEntries.getFirstSource(owner, ordinal));
  }

  /** Resolves one step of an address whose worker is this one. */
  public void resolveAddress(RowAddress address, RowAddress.Visitor visitor) {
    switch (address.kind()) {
      case VARIANT -> visitEntries(address, visitor);
      case ENTRY ->
          heldEntries.visitSources(
              address.peer(), address.index(), source -> visitSource(source, visitor));
      case DUPLICATE_VARIANT ->
          requireNonNull(input.sources().representatives()).visitFollowers(address, visitor);
      case DUPLICATE_ENTRY ->
          requireNonNull(input.sources().representatives()).visitFollowerRows(address, visitor);
      case ROW -> visitor.visitRow(address.index());
      case ROW_LIST -> throw new IllegalArgumentException("an index cannot resolve " + address);
    }
  }

  private void visitEntries(RowAddress variant, RowAddress.Visitor visitor) {
    directory
        .getRings()
        .visitVariant(
            variant.peer(),
            variant.index(),
            (holder, ordinal) ->
                visitor.visitAddress(
                    new RowAddress(Kind.ENTRY, holder, variant.worker(), ordinal)));
  }

  private void visitSource(int source, RowAddress.Visitor visitor) {
    Representatives representatives = input.sources().representatives();
    if (representatives == null) {
      visitor.visitRow(input.sources().rows().getRow(source));
    } else {
      representatives.visitRepresentedRows(source, visitor);
    }
  }
}
