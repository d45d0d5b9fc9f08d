package dev.fdrepair.formats;

import static java.util.Objects.requireNonNullElse;

import dev.fdrepair.formats.io.FileTypes;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files of an input that are named like the parts of an export. */
public final class ExportParts {
  private static final Pattern PART_NAME =
      Pattern.compile("part-(\\d{5})(?:-of-(\\d{5}))?\\.(csv|parquet)(\\.gz)?");

  private final BitSet shards = new BitSet();
  private int declaredShardCount;
  private boolean hasOtherFiles;

  public ExportParts(Iterable<Path> files) {
    for (Path file : files) {
      Matcher part = PART_NAME.matcher(FileTypes.getFileName(file));
      if (part.matches()) {
        shards.set(Integer.parseInt(part.group(1)));
        declaredShardCount =
            Math.max(declaredShardCount, Integer.parseInt(requireNonNullElse(part.group(2), "0")));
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

  /** Describes the parts that the names count but the input lacks. */
  public Optional<String> describeMissingParts() {
    int missingCount = declaredShardCount - shards.get(0, declaredShardCount).cardinality();
    return missingCount == 0
        ? Optional.empty()
        : Optional.of(
            "the input lacks %d of the %d parts of an export, such as %s"
                .formatted(
                    missingCount,
                    declaredShardCount,
                    formatName(shards.nextClearBit(0), declaredShardCount)));
  }
}
