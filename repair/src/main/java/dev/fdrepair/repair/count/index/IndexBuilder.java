package dev.fdrepair.repair.count.index;

import com.google.common.collect.Maps;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStore;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Plans, scans and exchanges the indexes of a full pass. The pass task owns it. */
public final class IndexBuilder {
  private static final int ROWS_PER_MEASURE_TASK = 1 << 16;

  private final CountContext context;
  private final Sources allRows;
  private final SpillableStore recordStore;
  private final SpillableStore indexStore;
  private final StepTimer timer;
  private final IndexRounds rounds;

  /** The weights and recencies of all rows, by their measure in an aggregate of all columns. */
  private final Map<Integer, SpillableLongList> rowMeasures = new HashMap<>();

  private IndexBuilder(CountContext context, long maxHeapBytes) {
    this.context = context;
    allRows = new Sources(context.getSnapshot(), null);
    recordStore = new SpillableStore(context.slabs());
    timer = new StepTimer(context);
    indexStore = new SpillableStore(context.slabs(), maxHeapBytes);
    rounds = new IndexRounds(context, recordStore, indexStore, timer);
  }

  /** Returns the index of each of {@code groupings}, which have the same trusts. Collective. */
  public static Map<Grouping, KeyIndex> buildIndexes(
      CountContext context, List<Grouping> groupings) {
    // The indexes stay for the whole pass, so they must leave heap for the later phases.
    return buildIndexes(
        context, groupings, context.isTableLarge() ? 0 : context.options().memoryBudgetBytes() / 2);
  }

  /** Spills all but {@code maxHeapBytes} of the indexes. */
  static Map<Grouping, KeyIndex> buildIndexes(
      CountContext context, List<Grouping> groupings, long maxHeapBytes) {
    if (groupings.isEmpty()) {
      return Map.of();
    }
    Map<Grouping, KeyIndex> indexes = new HashMap<>();
    // A large table spills in any case, and its arrays that cannot spill need the heap.
    context.slabs().setOverdraft(!context.isTableLarge());
    for (KeyIndex index :
        new IndexBuilder(context, maxHeapBytes)
            .buildIndexes(estimateStatistics(context, groupings))) {
      indexes.put(index.getSpec().grouping(), index);
    }
    context.slabs().setOverdraft(false);
    context.slabs().discardFreeSlabs();
    return indexes;
  }

  /** Collective. */
  private static Map<Grouping, KeyStatistics> estimateStatistics(
      CountContext context, List<Grouping> groupings) {
    return context.isTableSparse()
        ? Maps.toMap(groupings, _ -> new KeyStatistics(context.tableRowCount(), IntSet.of()))
        : new KeySample(context).estimateStatistics(groupings);
  }

  /** Deduplicates the closures beside the other groupings, and then indexes their members. */
  private List<KeyIndex> buildIndexes(Map<Grouping, KeyStatistics> statistics) {
    timer.finishStep("sample");
    List<DependencyClosure> closures =
        context.isTableSparse() ? List.of() : DependencyClosure.chooseClosures(context, statistics);
    List<IndexSpec> specs = new ArrayList<>();
    Map<Grouping, KeyStatistics> others = new LinkedHashMap<>(statistics);
    for (DependencyClosure closure : closures) {
      specs.add(
          createSpec(
              closure.getDuplicateGrouping(),
              new KeyStatistics(context.tableRowCount(), IntSet.of()),
              true));
      closure.members().forEach(others::remove);
    }
    others.forEach((grouping, keys) -> specs.add(createSpec(grouping, keys, false)));
    List<KeyIndex> firstIndexes =
        rounds.buildIndexes(FingerprintScan.scanSources(context, specs, recordStore, indexStore));
    List<Representatives> representatives =
        rounds.drainRepresentatives(firstIndexes.subList(0, closures.size()));

    timer.finishStep("representatives");
    timer.logSteps("all rows");
    if (context.isTableLarge()) {
      context.slabs().discardFreeSlabs();
    }

    List<ScanOutput> memberOutputs = new ArrayList<>();
    for (int i = 0; i < closures.size(); i++) {
      Representatives rows = representatives.get(i);
      List<IndexSpec> memberSpecs =
          closures.get(i).members().stream()
              .map(member ->
                  rows.createSpec(
                      member, createFormat(member), Objects.requireNonNull(statistics.get(member))))
              .toList();
      memberOutputs.addAll(
          FingerprintScan.scanSources(context, memberSpecs, recordStore, indexStore));
    }
    List<KeyIndex> indexes = new ArrayList<>(firstIndexes.subList(closures.size(), specs.size()));
    if (!closures.isEmpty()) {
      indexes.addAll(rounds.buildIndexes(memberOutputs));
      timer.logSteps("the representatives");
    }
    return indexes;
  }

  private AggregateFormat createFormat(Grouping grouping) {
    return new AggregateFormat(context.table().getRuleSet(), grouping);
  }

  private IndexSpec createSpec(
      Grouping grouping, KeyStatistics statistics, boolean findsDuplicates) {
    AggregateFormat format = createFormat(grouping);
    AggregateFormat widestFormat =
        createFormat(
            grouping.withValueColumns(
                IntStream.range(0, context.table().getSchema().getColumnCount()).boxed().toList()));
    var measures = new SpillableLongList[format.getWidth()];
    for (int measure = AggregateFormat.ROW_COUNT + 1; measure < measures.length; measure++) {
      measures[measure] =
          rowMeasures.computeIfAbsent(
              format.mapMeasure(measure, widestFormat), index -> measureRows(widestFormat, index));
    }
    return new IndexSpec(grouping, format, statistics, findsDuplicates, allRows, null, measures);
  }

  private SpillableLongList measureRows(AggregateFormat format, int measure) {
    var values = new SpillableLongList(context.slabs(), allRows.getCount());
    List<Sources.Range> ranges = allRows.listRanges(ROWS_PER_MEASURE_TASK);
    values.fillElements(writer ->
        context
            .scheduler()
            .runInParallel(
                ranges.size(),
                index -> {
                  for (int row = ranges.get(index).start(); row < ranges.get(index).end(); row++) {
                    writer.setElement(row, format.measureRow(measure, context.table(), row));
                  }
                }));
    return values;
  }
}
