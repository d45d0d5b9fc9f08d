package dev.fdrepair.storage.load;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.column.CodedColumn;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link DuplicatePolicy} to all rows of one load by marking the losing rows as deleted.
 * Earlier segments are searched through their key indexes, and their source tags are in mapped
 * files, so the heap does not grow with the load. Thread-safe.
 */
final class DuplicateResolver {
  /** About 1% of the rows are false positives after ten segments. */
  private static final int FILTER_WORDS_PER_SEGMENT_ROW = 2;

  private final DuplicatePolicy policy;
  private final OptionalInt ifNewerColumn;
  private final List<TaggedSegment> segments = new ArrayList<>();

  /** Spares most rows the search. The first segment determines its size. */
  private @Nullable KeyHashFilter addedKeys;

  DuplicateResolver(LoadOptions options) {

    this.policy = options.duplicatePolicy();
    this.ifNewerColumn = options.ifNewerColumn();
  }

  synchronized List<TaggedSegment> getSegments() {
    return List.copyOf(segments);
  }

  /** Returns the rows of {@code builder} that lose against another of its rows. */
  BitSet resolveWithinSegment(SegmentBuilder builder, long[] keyHashes, LongList sourceTags) {
    if (builder.hasUniqueKeyColumn()) {
      return new BitSet();
    }
    var winners =
        new Int2IntOpenCustomHashMap(keyHashes.length, new KeyEquality(builder, keyHashes));
    winners.defaultReturnValue(Segment.NO_ROW);
    var losingRows = new BitSet();
    Supplier<CodedColumn> timestamps =
        Suppliers.memoize(() -> builder.codeColumn(ifNewerColumn.orElseThrow()));
    for (int row = 0; row < keyHashes.length; row++) {
      int otherRow = winners.putIfAbsent(row, row);
      if (otherRow == Segment.NO_ROW) {
        continue;
      }
      List<Value> key = builder.getKeyValues(row);
      int timeOrder =
          ifNewerColumn.isEmpty()
              ? 0
              : compareTimestamps(
                  key, timestamps.get().getValue(row), timestamps.get().getValue(otherRow));
      if (isWinner(key, timeOrder, sourceTags.getLong(row), sourceTags.getLong(otherRow))) {
        losingRows.set(winners.put(row, row));
      } else {
        losingRows.set(row);
      }
    }
    return losingRows;
  }

  /** Resolves the live rows of {@code added} against those of all earlier segments. */
  void addSegment(TaggedSegment added, long[] keyHashes) {
    List<TaggedSegment> earlierSegments;
    int[] candidateRows;
    synchronized (this) {
      if (addedKeys == null) {
        addedKeys = new KeyHashFilter(FILTER_WORDS_PER_SEGMENT_ROW * keyHashes.length);
      }
      candidateRows = addedKeys.addHashes(keyHashes).stream().toArray();
      earlierSegments = List.copyOf(segments);
      segments.add(added);
    }
    // The filter saturates in a load of many segments, so the probes must be cheap too.
    long[] candidateHashes = IntStream.of(candidateRows).mapToLong(row -> keyHashes[row]).toArray();
    for (TaggedSegment earlier : earlierSegments) {
      earlier
          .rows()
          .segment()
          .visitCandidateRows(
              candidateHashes,
              candidateHashes.length,
              (index, earlierRow) -> resolveRow(added, candidateRows[index], earlier, earlierRow));
    }
  }

  private synchronized void resolveRow(
      TaggedSegment added, int row, TaggedSegment earlier, int earlierRow) {
    Segment addedSegment = added.rows().segment();
    Segment earlierSegment = earlier.rows().segment();
    if (added.rows().deletedRows().get(row)
        || earlier.rows().deletedRows().get(earlierRow)
        || !earlierSegment.hasKey(earlierRow, addedSegment.getKey(row))) {
      return;
    }
    List<Value> key = addedSegment.getKey(row).values();
    int timeOrder =
        ifNewerColumn.isEmpty()
            ? 0
            : compareTimestamps(
                key,
                addedSegment.getColumn(ifNewerColumn.getAsInt()).getValue(row),
                earlierSegment.getColumn(ifNewerColumn.getAsInt()).getValue(earlierRow));
    if (isWinner(key, timeOrder, added.getSourceTag(row), earlier.getSourceTag(earlierRow))) {
      earlier.rows().deletedRows().set(earlierRow);
    } else {
      added.rows().deletedRows().set(row);
    }
  }

  static int compareTimestamps(List<Value> key, @Nullable Value first, @Nullable Value second) {
    return IfNewerCondition.compareCells(() -> key, first, second, "another input row");
  }

  private boolean isWinner(List<Value> key, int timeOrder, long sourceTag, long otherSourceTag) {
    return switch (policy) {
      case ERROR -> throw new DuplicateKeyException(key, sourceTag, otherSourceTag);
      case FIRST -> timeOrder != 0 ? timeOrder > 0 : sourceTag < otherSourceTag;
      case DISJOINT, LAST, NEWEST -> timeOrder != 0 ? timeOrder > 0 : sourceTag >= otherSourceTag;
    };
  }

  /** Compares row indexes by the rows' keys. */
  private record KeyEquality(SegmentBuilder builder, long[] keyHashes) implements IntHash.Strategy {
    @Override
    public int hashCode(int row) {
      return (int) keyHashes[row];
    }

    @Override
    public boolean equals(int firstRow, int secondRow) {
      return keyHashes[firstRow] == keyHashes[secondRow]
          && builder.haveSameKey(firstRow, secondRow);
    }
  }
}
