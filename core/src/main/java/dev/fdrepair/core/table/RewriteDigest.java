package dev.fdrepair.core.table;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CellHistory} keeps of the rewrites since the last edit or load, when it cannot
 * retain those changes. Immutable.
 *
 * @param replacedHashes the hash of the written value if a pass has replaced it, and then those of
 *     the last replaced values of passes
 * @param isRepeatedLoad see {@link CellHistory#isRepeatedLoad}
 */
public record RewriteDigest(List<Long> replacedHashes, boolean isRepeatedLoad) {
  public RewriteDigest {
    replacedHashes = List.copyOf(replacedHashes);
  }

  RewriteDigest withRewrite(@Nullable Value replacedValue) {
    List<Long> hashes = new ArrayList<>(replacedHashes);
    hashes.add(hashValue(replacedValue));
    if (hashes.size() > CellHistory.RETAINED_CHANGE_COUNT + 1) {
      hashes.remove(1);
    }
    return new RewriteDigest(hashes, isRepeatedLoad);
  }

  RewriteDigest withLoad(@Nullable Value loadedValue) {
    return new RewriteDigest(List.of(), replacedHashes.contains(hashValue(loadedValue)));
  }

  RewriteDigest withUndo(@Nullable Value currentValue, @Nullable Value restoredValue) {
    int index = replacedHashes.lastIndexOf(hashValue(restoredValue));
    return index < 0
        ? withRewrite(currentValue)
        : new RewriteDigest(replacedHashes.subList(0, index), isRepeatedLoad);
  }

  boolean isRewriteOf(@Nullable Value writtenValue) {
    return replacedHashes.indexOf(hashValue(writtenValue)) == 0;
  }

  /** The hash of a value is odd, so it differs from that of NULL. */
  public static long hashValue(@Nullable Value value) {
    return value == null ? 0 : Hashes.hashStable(value.getBytes(), 0, value.getLength()) | 1;
  }
}
