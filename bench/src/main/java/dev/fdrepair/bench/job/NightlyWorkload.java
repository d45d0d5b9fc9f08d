package dev.fdrepair.bench.job;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A workload after the feeds of some nights. Those of one night are disjoint, and the same rows
 * recur after 20 nights. The ids are divided into blocks, and each feed has one random row of each
 * block, so that together they have 5% of the rows. A feed sets {@code updated_at} in each. A feed
 * with an even index has all columns, and also:
 *
 * <ul>
 *   <li>changes some rows for real. Such a row takes from another one all columns that some rules
 *       connect, as when an invoice moves to another policy, and so agrees with its new groups;
 *   <li>inserts rows, each with the cells of an existing one.
 * </ul>
 *
 * <p>Each of these affects 0.1% of the rows. Immutable.
 */
final class NightlyWorkload implements Workload {
  static final int TABLE_ROWS_PER_FEED_ROW = 20;
  static final String UPDATE_TIME_COLUMN = "updated_at";

  private static final int TABLE_ROWS_PER_INSERT = 1_000;

  /** Half of the feeds' rows are in a feed with all columns. */
  private static final int FULL_FEED_ROWS_PER_CHANGE = 25;

  private static final LocalDate FIRST_DATE = LocalDate.of(2030, 1, 1);
  private static final int MERGE_SECONDS = 3_600;
  private static final List<String> TIMES_OF_DAY =
      IntStream.range(0, MERGE_SECONDS)
          .mapToObj(second ->
              "T" + DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofSecondOfDay(second)) + "Z")
          .toList();

  // The nodes generate the feeds during the timed merge, so a row should allocate little.
  private static final ThreadLocal<RowBuffer> OWN_CELLS = ThreadLocal.withInitial(RowBuffer::new);
  private static final ThreadLocal<RowBuffer> OTHER_CELLS = ThreadLocal.withInitial(RowBuffer::new);

  private final Workload day;
  private final int feedCount;
  private final int lastNight;
  private final List<String> dates;
  private final int updateTimeColumn;
  private final List<Set<Integer>> connectedColumns;

  /** {@code nightCount} nights have passed, and {@link #visitIds} visits the rows of the last. */
  NightlyWorkload(Workload day, int feedCount, int nightCount) {
    lastNight = nightCount - 1;
    dates =
        Stream.iterate(FIRST_DATE, date -> date.plusDays(1))
            .limit(nightCount)
            .map(LocalDate::toString)
            .toList();
    this.day = day;
    this.feedCount = feedCount;
    updateTimeColumn = day.getSchema().columnNames().indexOf(UPDATE_TIME_COLUMN);
    connectedColumns = findConnectedColumns(day.parseRules().rules());
  }

  static boolean hasAllColumns(int feed) {
    return feed % 2 == 0;
  }

  @Override
  public Schema getSchema() {
    return day.getSchema();
  }

  @Override
  public String getRulesText() {
    return day.getRulesText();
  }

  @Override
  public long getRowCount() {
    return day.getRowCount() + (lastNight + 1) * getInsertsPerNight();
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    generateRow(id, row, day::generateCleanRow);
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    generateRow(id, row, day::generateDirtyRow);
  }

  int getFeedCount() {
    return feedCount;
  }

  long getBlockCount() {
    return Math.ceilDiv(day.getRowCount(), getBlockSize());
  }

  /** Visits the ids that {@code feed} has in {@code block}. */
  void visitIds(int feed, long block, LongConsumer visitor) {
    long id =
        block * getBlockSize()
            + (getRotation(block)
                    + (long) feed * TABLE_ROWS_PER_FEED_ROW
                    + lastNight % TABLE_ROWS_PER_FEED_ROW)
                % getBlockSize();
    if (id < day.getRowCount()) {
      visitor.accept(id);
    }
    int fullFeedCount = Math.ceilDiv(feedCount, 2);
    for (long insert = getFirstInsert(block); insert < getFirstInsert(block + 1); insert++) {
      if (2 * (insert % fullFeedCount) == feed) {
        visitor.accept(day.getRowCount() + lastNight * getInsertsPerNight() + insert);
      }
    }
  }

  private long getFirstInsert(long block) {
    return Math.min(day.getRowCount(), block * getBlockSize()) / TABLE_ROWS_PER_INSERT;
  }

  private long getBlockSize() {
    return (long) feedCount * TABLE_ROWS_PER_FEED_ROW;
  }

  private static long getRotation(long block) {
    return Hashes.mixBits(block) >>> Integer.SIZE;
  }

  private long getInsertsPerNight() {
    return day.getRowCount() / TABLE_ROWS_PER_INSERT;
  }

  private void generateRow(long id, RowBuffer row, BiConsumer<Long, RowBuffer> generator) {
    boolean isInserted = id >= day.getRowCount();
    long offset = Math.floorMod(id - getRotation(id / getBlockSize()), getBlockSize());
    int feed = (int) (offset / TABLE_ROWS_PER_FEED_ROW);
    long night =
        isInserted
            ? (id - day.getRowCount()) / getInsertsPerNight()
            : lastNight - Math.floorMod(lastNight - offset, TABLE_ROWS_PER_FEED_ROW);
    if (night < 0) {
      generator.accept(id, row);
      return;
    }
    long hash = Hashes.mixBits(~id) >>> 1;
    long otherId = hash % day.getRowCount();
    RowBuffer ownCells = OWN_CELLS.get();
    generator.accept(isInserted ? otherId : id, ownCells);
    RowBuffer otherCells = OTHER_CELLS.get();
    Set<Integer> changedColumns = Set.of();
    long choice = Hashes.mixBits(hash) >>> 1;
    if (!isInserted && hasAllColumns(feed) && choice % FULL_FEED_ROWS_PER_CHANGE == 0) {
      generator.accept(otherId, otherCells);
      changedColumns =
          connectedColumns.get(
              (int) (choice / FULL_FEED_ROWS_PER_CHANGE % connectedColumns.size()));
    }
    row.clear();
    row.appendDecimal(id, 1).endCell();
    for (int column = 1; column < ownCells.getCellCount(); column = row.getCellCount()) {
      if (column == updateTimeColumn) {
        row.appendAscii(dates.get((int) night))
            .appendAscii(TIMES_OF_DAY.get((int) (hash % MERGE_SECONDS)))
            .endCell();
      } else if (changedColumns.isEmpty()) {
        int endColumn = column < updateTimeColumn ? updateTimeColumn : ownCells.getCellCount();
        row.appendCells(ownCells, column, endColumn - column);
      } else {
        row.appendCells(changedColumns.contains(column) ? otherCells : ownCells, column, 1);
      }
    }
  }

  private static List<Set<Integer>> findConnectedColumns(List<Rule> rules) {
    MutableGraph<Integer> graph = GraphBuilder.undirected().allowsSelfLoops(true).build();
    for (Rule rule : rules) {
      rule.determinant().forEach(column -> graph.putEdge(column, rule.dependent()));
      rule.conditions().forEach(condition -> graph.putEdge(condition.column(), rule.dependent()));
    }
    List<Set<Integer>> components = new ArrayList<>();
    for (int column : graph.nodes()) {
      if (components.stream().noneMatch(component -> component.contains(column))) {
        components.add(Graphs.reachableNodes(graph, column));
      }
    }
    return components;
  }
}
