package dev.fdrepair.repair.count;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.CountMessage.PartialSummary;
import dev.fdrepair.repair.count.CountMessage.SplitUpdate;
import dev.fdrepair.repair.count.CountMessage.Update;
import dev.fdrepair.repair.count.CountMessage.ValueDelta;
import dev.fdrepair.repair.count.CountMessage.VariantDelta;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every worker's two roles for the split groups of one determinant. As a holder it keeps the
 * variants of its own rows and scatters their values. As a counter it adds up the values that hash
 * to it.
 */
final class SplitCounter {
  private final GroupingContext context;
  private final Map<Tuple, VariantGroup> localVariantsByKey = new HashMap<>();
  private final Map<Tuple, List<ValueHistogram>> histogramsByKey = new HashMap<>();
  private final Map<Tuple, List<ValueHistogram>> changedHistograms = new LinkedHashMap<>();

  SplitCounter(GroupingContext context) {
    this.context = context;
  }

  /** Applies an update of this worker's rows, and sends each value's change to its counter. */
  void scatterUpdate(Update update, long keyHash) {
    VariantGroup localVariants =
        localVariantsByKey.computeIfAbsent(update.key(), _ -> new VariantGroup());
    List<ValueHistogram> changes = createHistograms();
    for (VariantDelta delta : update.deltas()) {
      localVariants.addDelta(delta);
      @Nullable Value[] cells = delta.values().decodeCells(changes.size());
      for (int position = 0; position < cells.length; position++) {
        changes.get(position).addTally(cells[position], delta.tally());
      }
    }
    partitionValues(changes, keyHash)
        .forEach((counter, deltas) ->
            context.sendMessage(counter, new SplitUpdate(update.key(), deltas)));
  }

  void handleSplitUpdate(SplitUpdate update) {
    List<ValueHistogram> histograms =
        histogramsByKey.computeIfAbsent(update.key(), _ -> createHistograms());
    for (ValueDelta delta : update.deltas()) {
      histograms.get(delta.position()).addTally(delta.value(), delta.tally());
    }
    changedHistograms.put(update.key(), histograms);
  }

  /** Sends the owners a summary of each group that changed since the previous call. */
  void sendPartialSummaries() {
    changedHistograms.forEach((key, histograms) -> {
      byte[] summary =
          context
              .getSummaryCodec()
              .encodePart(summarizePart(histograms), context.getValueColumns());
      context.sendMessage(context.getOwner(context.hashKey(key)), new PartialSummary(key, summary));
    });
    changedHistograms.clear();
  }

  /** Returns the addresses of this worker's rows of a split group whose values are selected. */
  List<RowAddress> selectAddresses(Tuple key, Predicate<Tuple> isSelected) {
    VariantGroup localVariants = localVariantsByKey.get(key);
    return localVariants == null ? List.of() : localVariants.selectAddresses(isSelected);
  }

  private Map<Integer, List<ValueDelta>> partitionValues(
      List<ValueHistogram> changes, long keyHash) {
    Map<Integer, List<ValueDelta>> deltasByCounter = new TreeMap<>();
    int workerCount = context.getWorker().getWorkerCount();
    for (int position = 0; position < changes.size(); position++) {
      long columnHash = Hashes.combineHashes(keyHash, position);
      for (Map.Entry<@Nullable Value, Tally> change :
          changes.get(position).getTallies().entrySet()) {
        Tally tally = change.getValue();
        if (tally.rowCount() != 0 || tally.weight() != 0) {
          long valueHash = Hashes.combineHashes(columnHash, Objects.hashCode(change.getKey()));
          deltasByCounter
              .computeIfAbsent(
                  Hashes.getBucket(Hashes.mixBits(valueHash), workerCount), _ -> new ArrayList<>())
              .add(new ValueDelta(position, change.getKey(), tally));
        }
      }
    }
    return deltasByCounter;
  }

  /** Every row has one cell in the first column, so that column's parts add up to the group. */
  private GroupSummary summarizePart(List<ValueHistogram> histograms) {
    Tally total =
        histograms.getFirst().getTallies().values().stream()
            .reduce(context.getTallyFormat().createTally(0, 0), Tally::addTally);
    List<ColumnSummary> columns = new ArrayList<>();
    for (int column : context.getValueColumns()) {
      columns.add(histograms.get(columns.size()).summarizeColumn(column, context.getTallyFormat()));
    }
    return new GroupSummary(total.rowCount(), total.weight(), columns);
  }

  private List<ValueHistogram> createHistograms() {
    return Stream.generate(ValueHistogram::new).limit(context.getValueColumns().size()).toList();
  }
}
