package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.VariantDirectory;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The variants {@code [firstVariant, endVariant)} of a directory, which share one prefix. */
record Suspect(int firstVariant, int endVariant) {
  /** The assumed size of a key with its values. Only the ratios between estimates matter. */
  private static final long TUPLE_BYTES = 64;

  /** A repaired row sends its old and its new tuple. */
  private static final long UPDATE_BYTES = 2 * TUPLE_BYTES;

  /** The lookups and updates that other rows address to a group grow with its size. */
  private static final long REQUEST_BYTES_PER_ROW = 1;

  static List<Suspect> listSuspects(VariantDirectory directory) {
    List<Suspect> suspects = new ArrayList<>();
    int variantCount = directory.getVariantCount();
    int first = 0;
    for (int end = 1; end <= variantCount; end++) {
      if (end == variantCount || directory.getPrefix(end) != directory.getPrefix(first)) {
        if (end - first > 1) {
          suspects.add(new Suspect(first, end));
        }
        first = end;
      }
    }
    return suspects;
  }

  /**
   * Estimates this group's traffic over the whole pass. The resolver needs each variant once, from
   * any of its holders. The holders of the minority variants will repair them. Their updates, and
   * all other requests, take no hop from the resolver, one hop to the owner, and otherwise two
   * hops.
   */
  ResolverAssignment.Group estimateTraffic(VariantDirectory directory, int owner) {
    int majority = findMajorityVariant(directory);
    var localBytes = new Int2LongOpenHashMap();
    var updateBytes = new Int2LongOpenHashMap(2);
    for (int variant = firstVariant; variant < endVariant; variant++) {
      directory.visitEntries(variant, (holder, _) -> localBytes.addTo(holder, TUPLE_BYTES));
      if (variant != majority) {
        directory.visitEntries(variant, (holder, _) -> updateBytes.addTo(holder, UPDATE_BYTES));
      }
    }
    long forwardedBytes = REQUEST_BYTES_PER_ROW * directory.getTally(majority).rowCount();
    for (var update : updateBytes.int2LongEntrySet()) {
      localBytes.addTo(update.getIntKey(), 2 * update.getLongValue());
      forwardedBytes += update.getLongValue();
    }
    localBytes.addTo(owner, forwardedBytes - updateBytes.get(owner));
    return new ResolverAssignment.Group(
        TUPLE_BYTES * (endVariant - firstVariant) + 2 * forwardedBytes,
        localBytes.keySet().toIntArray(),
        localBytes.values().toLongArray());
  }

  private int findMajorityVariant(VariantDirectory directory) {
    int majority = firstVariant;
    for (int variant = firstVariant + 1; variant < endVariant; variant++) {
      if (directory.getTally(variant).rowCount() > directory.getTally(majority).rowCount()) {
        majority = variant;
      }
    }
    return majority;
  }
}
