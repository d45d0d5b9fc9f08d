package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Computes the summaries of the groups of one {@link VariantStore}. Not thread-safe. */
final class GroupSummarizer {
  private final VariantStore store;
  private final SummaryFormat format;
  private final boolean hasRecencies;
  private final SummaryWriter writer;
  private final ValueHistogram histogram;

  // The variants of the current group, each with a reader at its cell of the current column.
  private final IntArrayList variants = new IntArrayList();
  private final List<MessageReader> cellReaders = new ArrayList<>();

  GroupSummarizer(GroupingContext context, VariantStore store) {
    this.store = store;
    format = context.getSummaryFormat();
    hasRecencies = !context.getTallyFormat().getPreferredColumns().isEmpty();
    writer = new SummaryWriter(format);
    histogram = new ValueHistogram(context.getTallyFormat());
  }

  /** Returns the encoded summary of the group that consists of {@code groupVariants}. */
  ByteSlice summarizeVariants(IntArrayList groupVariants) {
    TallyList tallies = store.getTallies();
    long rowCount = 0;
    long weight = 0;
    for (int i = 0; i < groupVariants.size(); i++) {
      int variant = groupVariants.getInt(i);
      // A variant without rows still holds the recencies of its snapshot cells.
      if (tallies.getRowCount(variant) != 0 || hasRecencies) {
        rowCount += tallies.getRowCount(variant);
        weight += tallies.getWeight(variant);
        variants.add(variant);
        cellReaders.add(store.getValues(variant).openReader());
      }
    }
    for (int position = 0; position < format.getColumns().size(); position++) {
      int column = format.getColumns().get(position);
      if (rowCount == 0) {
        writer.addColumn(ColumnSummary.ofUniform(column, null, 0, 0));
      } else {
        addColumn(column);
      }
    }
    variants.clear();
    cellReaders.clear();
    return writer.finishSummary(rowCount, weight);
  }

  private void addColumn(int column) {
    if (format.isDetailed(column, !isNextColumnUniform())) {
      histogram.clear();
      for (int i = 0; i < variants.size(); i++) {
        histogram.addTally(
            cellReaders.get(i).readEncodedValue(), store.getTallies().getTally(variants.getInt(i)));
      }
      writer.addColumn(histogram.summarizeColumn(column));
    } else {
      ByteSlice value = cellReaders.getFirst().peekEncodedValue();
      writer.addUniformColumn(value);
      for (int i = 0; i < variants.size(); i++) {
        cellReaders.get(i).skipBytes(value.getLength());
      }
    }
  }

  private boolean isNextColumnUniform() {
    ByteSlice firstValue = cellReaders.getFirst().peekEncodedValue();
    for (int i = 1; i < variants.size(); i++) {
      if (!cellReaders.get(i).peekEncodedValue().hasSameBytes(firstValue)) {
        return false;
      }
    }
    return true;
  }
}
