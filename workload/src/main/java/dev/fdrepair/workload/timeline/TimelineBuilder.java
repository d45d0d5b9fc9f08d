package dev.fdrepair.workload.timeline;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import dev.fdrepair.core.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/** A discrete-event simulation that records a {@link Timeline}. It contains no error model. */
final class TimelineBuilder {
  /** The length of a working day. Nights take no time. */
  static final int DAY_SECONDS = 8 * 3_600;

  private final Schema schema;
  private final Sampler random;
  private final List<Event> events = new ArrayList<>();
  private final List<Entity> rows = new ArrayList<>();
  private final List<List<String>> trueRows = new ArrayList<>();
  private final List<List<List<String>>> trueRowsByDayStart = new ArrayList<>();
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::timeSeconds).thenComparingLong(Task::sequenceNumber));
  private long timeSeconds;
  private long taskCount;

  private record Task(long timeSeconds, long sequenceNumber, Runnable action) {}

  TimelineBuilder(List<String> columnNames, Sampler random) {
    this.schema = Schema.of(columnNames, List.of(Entity.KEY_COLUMN), List.of());
    this.random = random;
  }

  List<Entity> getRows() {
    return rows;
  }

  /** Gives {@code row} the next id. The caller must then insert or load it. */
  Entity addRow(Entity row) {
    rows.add(row.setCell(Entity.KEY_COLUMN, Integer.toString(rows.size())));
    trueRows.add(List.of());
    recordTruth(row);
    return row;
  }

  /** Records the true cells of all rows of {@code entity}, after it has changed. */
  void recordTruth(Entity entity) {
    for (Entity row : entity.listRows()) {
      Map<String, String> joined = row.joinCells();
      List<String> cells =
          schema.columnNames().stream()
              .map(column -> Objects.requireNonNull(joined.get(column), column))
              .toList();
      trueRows.set(row.getRowId(), cells);
      events.add(new Event.TruthChange(row.getRowId(), cells));
    }
  }

  /** Returns a mutable copy of the current true values of {@code columns}. */
  Map<String, String> readTruth(Entity row, List<String> columns) {
    return selectCells(trueRows.get(row.getRowId()), columns);
  }

  /**
   * Like {@link #readTruth}, at the start of the day {@code ageDays} before today, or of the first
   * later day on which the row existed.
   */
  Map<String, String> readPastTruth(Entity row, List<String> columns, int ageDays) {
    return trueRowsByDayStart.stream()
        .skip(Math.max(0, trueRowsByDayStart.size() - 1 - ageDays))
        .filter(snapshot -> row.getRowId() < snapshot.size())
        .findFirst()
        .map(snapshot -> selectCells(snapshot.get(row.getRowId()), columns))
        .orElseGet(() -> readTruth(row, columns));
  }

  void addWrite(Event.Writer writer, Entity row, Map<String, String> cells, String cause) {
    events.add(new Event.Write(timeSeconds, writer, createUpdate(row, cells, cause)));
  }

  Event.RowUpdate createUpdate(Entity row, Map<String, String> cells, String cause) {
    ImmutableSortedMap.Builder<Integer, String> values = ImmutableSortedMap.naturalOrder();
    cells.forEach((column, value) -> values.put(schema.getColumnIndex(column), value));
    return new Event.RowUpdate(row.getRowId(), values.buildOrThrow(), cause);
  }

  void addLoad(List<Event.RowUpdate> updates) {
    if (!updates.isEmpty()) {
      events.add(new Event.Load(List.copyOf(updates)));
    }
  }

  /** An action that is due after the last day never runs. */
  void scheduleAction(long delaySeconds, Runnable action) {
    tasks.add(new Task(timeSeconds + delaySeconds, taskCount++, action));
  }

  /** Schedules {@code action} at random times of one day, {@code meanCount} times on average. */
  void scheduleDuringDay(double meanCount, Runnable action) {
    for (int count = (int) (meanCount + random.nextDouble()); count > 0; count--) {
      scheduleAction(random.nextInt(DAY_SECONDS), action);
    }
  }

  /** Runs the days that follow the initial load. */
  void runDays(int dayCount, Runnable dayScheduler, Runnable feedLoader) {
    events.add(new Event.NightEnd());
    for (long day = 1; day <= dayCount; day++) {
      trueRowsByDayStart.add(List.copyOf(trueRows));
      dayScheduler.run();
      while (!tasks.isEmpty() && tasks.element().timeSeconds() < day * DAY_SECONDS) {
        Task task = tasks.remove();
        timeSeconds = task.timeSeconds();
        task.action().run();
      }
      timeSeconds = day * DAY_SECONDS;
      feedLoader.run();
      events.add(new Event.NightEnd());
    }
  }

  Timeline buildTimeline(String rulesText, List<String> identifierColumns) {
    return new Timeline(
        schema,
        rulesText,
        identifierColumns.stream()
            .map(schema::getColumnIndex)
            .collect(ImmutableSet.toImmutableSet()),
        List.copyOf(events));
  }

  private Map<String, String> selectCells(List<String> cells, List<String> columns) {
    Map<String, String> selected = new LinkedHashMap<>();
    columns.forEach(column -> selected.put(column, cells.get(schema.getColumnIndex(column))));
    return selected;
  }
}
