package dev.fdrepair.storage.merge;

import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The changes of a sweep whose keys are those of rows of one segment. Each is the number of an
 * {@link OverlayPart} and a row of that part. Confined to one thread at a time.
 */
final class SegmentChanges {
  private static final int ROW_BITS = Integer.bitCount(Segment.MAX_ROW_COUNT);
  private static final int PART_BITS = Long.SIZE - 1 - 2 * ROW_BITS;
  static final int MAX_PART_COUNT = 1 << PART_BITS;

  /** The deleted rows of a load's segment are those whose key is also in an earlier layer. */
  final TableSegment segment;

  /** Whether the segment belongs to a load of the sweep, so that its rows do not exist at first. */
  final boolean isLoaded;

  private final LongArrayList changes = new LongArrayList();

  SegmentChanges(TableSegment segment, boolean isLoaded) {
    this.segment = segment;
    this.isLoaded = isLoaded;
  }

  void addChange(int targetRow, int part, int partRow) {
    changes.add(((long) targetRow << (PART_BITS + ROW_BITS)) | ((long) part << ROW_BITS) | partRow);
  }

  void addChanges(int part, RowPairs pairs) {
    for (int pair = 0; pair < pairs.getCount(); pair++) {
      addChange(pairs.getTargetRow(pair), part, pairs.getSourceRow(pair));
    }
  }

  /** Orders the changes by target row, and those of one row as the log does. */
  void sortChanges() {
    Arrays.sort(changes.elements(), 0, changes.size());
  }

  int getCount() {
    return changes.size();
  }

  int getTargetRow(int index) {
    return (int) (changes.getLong(index) >>> (PART_BITS + ROW_BITS));
  }

  int getPart(int index) {
    return (int) (changes.getLong(index) >>> ROW_BITS) & (MAX_PART_COUNT - 1);
  }

  int getPartRow(int index) {
    return (int) changes.getLong(index) & Segment.MAX_ROW_COUNT;
  }

  boolean isFirstOfRow(int index) {
    return index == 0 || getTargetRow(index - 1) != getTargetRow(index);
  }
}
