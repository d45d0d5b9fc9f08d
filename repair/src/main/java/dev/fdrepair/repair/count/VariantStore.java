package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.ByteStringList;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Groups as their distinct tuples of values, each with a tally and the addresses of its rows.
 * Groups and variants are int ids into a few primitive arrays, so the garbage collector has nothing
 * to trace. An empty variant is not removed. Not thread-safe.
 */
final class VariantStore {
  static final int NO_GROUP = ByteStringInterner.ABSENT;

  private final ByteStringInterner keys = new ByteStringInterner();
  private final ByteStringInterner valueTuples = new ByteStringInterner();
  private final LinkedLists variantsByGroup = new LinkedLists();
  private final TallyList tallies;

  /** A superset for each variant: the holder of an address skips the rows that have left it. */
  private final LinkedLists addressesByVariant = new LinkedLists();

  private final ByteStringList addresses = new ByteStringList();

  VariantStore(TallyFormat format) {

    tallies = new TallyList(format);
  }

  int getGroupCount() {
    return keys.getSize();
  }

  /** Returns the group of {@code key}, or {@link #NO_GROUP}. */
  int findGroup(ByteSlice key) {
    return keys.findId(key);
  }

  int findOrAddGroup(ByteSlice key) {
    return keys.internString(key);
  }

  ByteSlice getKey(int group) {
    return keys.getString(group);
  }

  ByteSlice getValues(int variant) {
    return valueTuples.getString(variant);
  }

  /** Returns the tallies, indexed by variant. */
  TallyList getTallies() {
    return tallies;
  }

  /** Replaces the content of {@code variants} with those of {@code group}, also the empty ones. */
  void listVariants(int group, IntArrayList variants) {
    variants.clear();
    for (int variant = variantsByGroup.getFirst(group);
        variant != LinkedLists.END;
        variant = variantsByGroup.getNext(variant)) {
      variants.add(variant);
    }
  }

  /** Like {@link #listVariants}, but only those that have rows. No update may be in transit. */
  void listOccupiedVariants(int group, IntArrayList variants) {
    listVariants(group, variants);
    int occupiedCount = 0;
    for (int i = 0; i < variants.size(); i++) {
      long rowCount = tallies.getRowCount(variants.getInt(i));
      checkState(rowCount >= 0, "a variant has the negative row count %s", rowCount);
      if (rowCount > 0) {
        variants.set(occupiedCount++, variants.getInt(i));
      }
    }
    variants.size(occupiedCount);
  }

  /** Adds {@code tally} to the variant of {@code group} with these values, and returns it. */
  int addTally(int group, ByteSlice values, Tally tally) {
    int variant = valueTuples.internString(group, values);
    if (variant == variantsByGroup.getElementCount()) {
      variantsByGroup.addElement(group);
    }
    tallies.addTally(variant, tally);
    return variant;
  }

  /** Applies the current delta of {@code update}. */
  void addDelta(int group, UpdateReader update) {
    int variant = addTally(group, update.getValues(), update.getTally());
    if (update.getAddress().getLength() > 0) {
      addressesByVariant.addElement(variant);
      addresses.addString(update.getAddress());
    }
  }

  /** Appends the encoded addresses of {@code variant} to {@code writer}. */
  void writeAddresses(int variant, MessageWriter writer) {
    for (int index = addressesByVariant.getFirst(variant);
        index != LinkedLists.END;
        index = addressesByVariant.getNext(index)) {
      writer.writeRawBytes(addresses.getString(index));
    }
  }

  void clear() {
    keys.clear();
    valueTuples.clear();
    variantsByGroup.clear();
    tallies.clear();
    addressesByVariant.clear();
    addresses.clear();
  }
}
