package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/** A split group at its owner: the summaries of disjoint sets of values, one for each worker. */
final class SplitGroup {
  private final SummaryFormat format;
  private final Int2ObjectMap<byte[]> partsByWorker = new Int2ObjectOpenHashMap<>();

  SplitGroup(SummaryFormat format) {
    this.format = format;
  }

  /**
   * Returns the body of a {@link MessageType#PARTIAL_SUMMARY}. Every row has one cell in the first
   * column, so that column's parts add up to the group.
   */
  static ByteSlice encodePart(SummaryFormat format, List<ValueHistogram> histograms) {
    ValueHistogram first = histograms.getFirst();
    long rowCount = 0;
    long weight = 0;
    for (int index = 0; index < first.getSize(); index++) {
      rowCount += first.getTally(index).rowCount();
      weight += first.getTally(index).weight();
    }
    var body = new MessageWriter();
    format.writeCounts(body, rowCount, weight);
    for (int position = 0; position < histograms.size(); position++) {
      var details = new MessageWriter();
      format.writeDetails(
          details, histograms.get(position).summarizeColumn(format.getColumns().get(position)));
      body.writeByteString(details.asSlice());
    }
    return body.asSlice();
  }

  void replacePart(int worker, ByteSlice part) {
    partsByWorker.put(worker, part.toByteArray());
  }

  /** Returns the encoded summary of the whole group. */
  ByteSlice mergeParts() {
    List<MessageReader> parts = partsByWorker.values().stream().map(MessageReader::new).toList();
    long rowCount = 0;
    long weight = 0;
    for (MessageReader part : parts) {
      long partRowCount = part.readVarint();
      rowCount += partRowCount;
      weight += format.readWeight(part, partRowCount);
    }
    var writer = new SummaryWriter(format);
    for (int column : format.getColumns()) {
      var columnParts =
          parts.stream().map(part -> format.readDetails(part.readSlice().openReader(), column));
      writer.addColumn(mergeColumn(column, columnParts.toList()));
    }
    return writer.finishSummary(rowCount, weight);
  }

  private static ColumnSummary mergeColumn(int column, List<ColumnSummary> parts) {
    return new ColumnSummary(
        column,
        parts.stream().mapToLong(ColumnSummary::nullRowCount).sum(),
        parts.stream().mapToLong(ColumnSummary::nullWeight).sum(),
        parts.stream().mapToLong(ColumnSummary::distinctCount).sum(),
        parts.stream()
            .flatMap(part -> part.topValues().stream())
            .sorted(ValueTally.RANK_ORDER)
            .limit(ColumnSummary.TOP_VALUE_COUNT)
            .toList(),
        parts.stream()
            .flatMap(part -> Stream.ofNullable(part.preferred()))
            .min(PreferredValue.RANK_ORDER)
            .orElse(null));
  }
}
