package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.spill.SpillableLongList;
import org.jspecify.annotations.Nullable;

/**
 * The input of one {@link KeyIndex}.
 *
 * @param findsDuplicates whether the index is keyed by the whole tuple
 * @param representatives the origin of the sources, or null if they are all rows
 * @param sourceMeasures for each measure of {@code aggregateFormat} its value by source, or null if
 *     that is always 1
 */
record IndexSpec(
    Grouping grouping,
    AggregateFormat aggregateFormat,
    KeyStatistics statistics,
    boolean findsDuplicates,
    Sources sources,
    @Nullable Representatives representatives,
    @Nullable SpillableLongList[] sourceMeasures) {

  long getSourceMeasure(int measure, int source) {
    SpillableLongList values = sourceMeasures[measure];
    return values == null ? 1 : values.get(source);
  }
}
