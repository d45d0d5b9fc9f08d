package dev.fdrepair.workload.timeline;

import static dev.fdrepair.workload.timeline.RentalEntities.COLUMNS;
import static dev.fdrepair.workload.timeline.RentalEntities.IDENTIFIER_COLUMNS;
import static dev.fdrepair.workload.timeline.RentalEntities.RULE_COLUMNS;
import static dev.fdrepair.workload.timeline.TimelineBuilder.DAY_SECONDS;

import dev.fdrepair.workload.TextErrors;
import dev.fdrepair.workload.timeline.Event.Writer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * A car rental company's agreements. Agents edit the rentals that they have open, a program copies
 * some changes to an entity's other rows, and {@link RentalFeeds} arrive at night. Rates are per
 * initial row and day.
 *
 * <p>This timeline is held out: use it for final figures, and never to tune the engine.
 */
final class RentalTimeline {
  private static final double CHANGE_RATE = 0.005;
  private static final double REASSIGNMENT_RATE = 0.0015;
  private static final double NEW_RENTAL_RATE = 0.004;
  private static final double RETURN_RATE = 0.006;
  private static final double MISTAKE_PROBABILITY = 0.06;
  private static final double CORRECTION_PROBABILITY = 0.25;
  private static final double INTERRUPTION_PROBABILITY = 0.2;
  private static final int MAX_MANUAL_ROW_COUNT = 6;

  private final int rowCount;
  private final Sampler random;
  private final TimelineBuilder builder;
  private final RentalEntities entities;

  RentalTimeline(int rowCount, long seed) {
    this.rowCount = rowCount;
    random = new Sampler(seed);
    builder = new TimelineBuilder(COLUMNS, random);
    entities = new RentalEntities(rowCount, random);
  }

  Timeline generateDays(int dayCount) {
    var feeds = new RentalFeeds(builder, entities, random, rowCount);
    feeds.loadInitialRows();
    builder.runDays(dayCount, this::scheduleDay, feeds::loadNightlyFeeds);
    return builder.buildTimeline(RentalEntities.RULES, IDENTIFIER_COLUMNS);
  }

  static List<Entity> listNewestRowsFirst(Entity entity) {
    return entity.listRows().stream()
        .sorted(Comparator.comparingInt(Entity::getRowId).reversed())
        .toList();
  }

  private void scheduleDay() {
    builder.scheduleDuringDay(rowCount * CHANGE_RATE, this::enterChange);
    builder.scheduleDuringDay(rowCount * REASSIGNMENT_RATE, this::enterReassignment);
    builder.scheduleDuringDay(rowCount * NEW_RENTAL_RATE, this::insertRental);
    builder.scheduleDuringDay(rowCount * RETURN_RATE, this::enterReturn);
  }

  /**
   * An agent enters a change on the newest row, or on a few rows, or on the newest row after which
   * a program updates the others.
   */
  private void enterChange() {
    Change change = entities.changeMasterData();
    builder.recordTruth(change.entity());
    List<Entity> rows = listNewestRowsFirst(change.entity());
    int method = random.drawWeightedIndex(35, 25, 40);
    int manualRowCount = Math.min(rows.size(), method == 1 ? MAX_MANUAL_ROW_COUNT : 1);
    for (int index = 0; index < manualRowCount; index++) {
      Entity row = rows.get(index);
      builder.scheduleAction(40L * index, () -> editRow(row, change.columns()));
    }
    if (method == 2) {
      scheduleSynchronization(rows.subList(manualRowCount, rows.size()), change.columns());
    }
  }

  /** The program starts within ten minutes. If it is interrupted, it never resumes. */
  private void scheduleSynchronization(List<Entity> rows, List<String> columns) {
    int updatedCount =
        random.drawBoolean(INTERRUPTION_PROBABILITY)
            ? random.nextInt(rows.size() + 1)
            : rows.size();
    builder.scheduleAction(
        random.nextInt(60, 600),
        () -> {
          for (Entity row : rows.subList(0, updatedCount)) {
            builder.addWrite(Writer.BATCH, row, builder.readTruth(row, columns), "synchronization");
          }
        });
  }

  /** An agent enters all columns of the new vehicle or account, or only its key. */
  private void enterReassignment() {
    Change change = entities.reassignRental(random.drawItem(builder.getRows()));
    builder.recordTruth(change.entity());
    List<String> columns = change.columns();
    editRow(change.entity(), random.drawBoolean(0.6) ? columns : columns.subList(0, 1));
  }

  private void insertRental() {
    Entity row = builder.addRow(entities.createRental().setCell("channel", "counter"));
    Map<String, String> cells = builder.readTruth(row, COLUMNS);
    String cause =
        random.drawBoolean(MISTAKE_PROBABILITY)
            ? addMistake(row, cells, random.drawItem(RULE_COLUMNS))
            : "insert";
    builder.addWrite(Writer.INSERT, row, cells, cause);
  }

  /** At a vehicle's return, an agent types one value again, although nothing has changed. */
  private void enterReturn() {
    String column = random.drawItem(List.of("plate", "station_code", "phone", "email", "colour"));
    editRow(random.drawItem(builder.getRows()), List.of(column));
  }

  private void editRow(Entity row, List<String> columns) {
    Map<String, String> cells = builder.readTruth(row, columns);
    String cause = "agent";
    if (random.drawBoolean(MISTAKE_PROBABILITY)) {
      cause = addMistake(row, cells, random.drawItem(columns));
      if (random.drawBoolean(CORRECTION_PROBABILITY)) {
        List<String> writtenColumns = List.copyOf(cells.keySet());
        builder.scheduleAction(
            random.nextInt(30, 2 * DAY_SECONDS),
            () ->
                builder.addWrite(
                    Writer.STAFF, row, builder.readTruth(row, writtenColumns), "agent correction"));
      }
    }
    builder.addWrite(Writer.STAFF, row, cells, cause);
  }

  /** Modifies {@code cells}, and returns the type of the mistake. */
  private String addMistake(Entity row, Map<String, String> cells, String column) {
    Entity otherRow = random.drawItem(builder.getRows());
    return switch (random.drawWeightedIndex(9, 4, 4, 2, 1)) {
      case 0 -> {
        cells.put(column, TextErrors.addTypo(row.getCell(column), random));
        yield "agent typo";
      }
      case 1 -> {
        cells.put(column, otherRow.getCell(column));
        yield "agent value of another rental";
      }
      case 2 -> {
        String keyColumn = random.drawItem(List.of("driver_no", "licence_no", "plate"));
        cells.put(keyColumn, otherRow.getCell(keyColumn));
        yield "agent key of another rental";
      }
      case 3 -> {
        cells.put(column, "");
        yield "agent blank";
      }
      default -> {
        cells.put(column, random.drawItem(List.of("tbc", "n/a", "see notes")));
        yield "agent placeholder";
      }
    };
  }
}
