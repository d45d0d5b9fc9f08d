package dev.fdrepair.formats;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import dev.fdrepair.formats.io.FileTypes;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The files of an input that are named like the parts of an export. */
public final class ExportParts {
  private static final Pattern PART_NAME =
      Pattern.compile("part-(\\d{5})(?:-of-(\\d{5}))?\\.(csv|parquet)(\\.gz)?");

  private final BitSet shards = new BitSet();
  private final Map<Integer, Multiset<Integer>> shardsByDeclaredCount = new TreeMap<>();
  private int declaredShardCount;
  private boolean hasOtherFiles;

  public ExportParts(Iterable<Path> files) {
    for (Path file : ImmutableSet.copyOf(files)) {
      Matcher part = PART_NAME.matcher(FileTypes.getFileName(file));
      if (part.matches()) {
        int shard = Integer.parseInt(part.group(1));
        int shardCount = Integer.parseInt(requireNonNullElse(part.group(2), "0"));
        shards.set(shard);
        declaredShardCount = Math.max(declaredShardCount, shardCount);
        if (shardCount > 0) {
          shardsByDeclaredCount
              .computeIfAbsent(shardCount, _ -> HashMultiset.create())
              .add(shard % shardCount);
        }
      } else {
        hasOtherFiles = true;
      }
    }
    // Other tools number their parts from 1.
    if (declaredShardCount > 0 && shards.get(declaredShardCount)) {
      shards.set(0);
    }
  }

  /** Returns the name, without an extension, of a part that may be apart from the others. */
  public static String formatName(int shard, int shardCount) {
    return String.format(Locale.ROOT, "part-%05d-of-%05d", shard, shardCount);
  }

  /** {@code defaultShardCount} applies if the names have no count. */
  public boolean isComplete(int defaultShardCount) {
    int shardCount = declaredShardCount > 0 ? declaredShardCount : defaultShardCount;
    return !hasOtherFiles && shards.cardinality() == shardCount && shards.length() == shardCount;
  }

  /**
   * Describes the parts that the names count but the input lacks. An input of several exports has
   * each part equally often.
   */
  public Optional<String> describeMissingParts() {
    for (Map.Entry<Integer, Multiset<Integer>> export : shardsByDeclaredCount.entrySet()) {
      int shardCount = export.getKey();
      Multiset<Integer> parts = export.getValue();
      int copyCount = parts.elementSet().stream().mapToInt(parts::count).max().orElseThrow();
      int[] missingShards =
          IntStream.range(0, shardCount).filter(shard -> parts.count(shard) < copyCount).toArray();
      if (missingShards.length > 0) {
        return Optional.of(
            "the input lacks %d of the %d parts of an export, such as %s"
                .formatted(
                    missingShards.length, shardCount, formatName(missingShards[0], shardCount)));
      }
    }
    return Optional.empty();
  }
}
