package dev.fdrepair.workload.timeline;

import static dev.fdrepair.workload.timeline.PurchasingEntities.COLUMNS;
import static dev.fdrepair.workload.timeline.TimelineBuilder.DAY_SECONDS;

import dev.fdrepair.workload.TextErrors;
import dev.fdrepair.workload.timeline.Event.Writer;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A manufacturer's purchase orders. Buyers edit them in a form that saves whole rows, or in a grid
 * that saves single cells; scripts update master data site by site; {@link PurchasingFeeds} arrive
 * at night. No column names a row's source. Rates are per row and day.
 *
 * <p>This timeline is held out: use it for final figures, and never to tune the engine.
 */
final class PurchasingTimeline {
  private static final double CHANGE_RATE = 0.005;
  private static final double NEW_ORDER_RATE = 0.0008;
  private static final double SCRIPTS_PER_DAY = 5;
  private static final double FORM_ERROR_PROBABILITY = 0.05;
  private static final double GRID_VALUE_ERROR_PROBABILITY = 0.025;
  private static final double GRID_OVERRUN_PROBABILITY = 0.07;
  private static final int MAX_ROWS_PER_CHANGE = 15;

  private final int rowCount;
  private final Sampler random;
  private final TimelineBuilder builder;
  private final PurchasingEntities entities;

  PurchasingTimeline(int rowCount, long seed) {
    this.rowCount = rowCount;
    random = new Sampler(seed);
    builder = new TimelineBuilder(COLUMNS, random);
    entities = new PurchasingEntities(rowCount, random);
  }

  Timeline generateDays(int dayCount) {
    while (builder.getRows().size() < rowCount) {
      entities.createOrderLines().forEach(builder::addRow);
    }
    var feeds = new PurchasingFeeds(builder, entities, random);
    feeds.loadInitialRows();
    builder.runDays(dayCount, this::scheduleDay, feeds::loadNightlyFeeds);
    return builder.buildTimeline(PurchasingEntities.RULES, PurchasingEntities.IDENTIFIER_COLUMNS);
  }

  private void scheduleDay() {
    builder.scheduleDuringDay(rowCount * CHANGE_RATE, this::enterChange);
    builder.scheduleDuringDay(rowCount * NEW_ORDER_RATE, this::insertOrder);
    builder.scheduleDuringDay(SCRIPTS_PER_DAY, this::runScript);
  }

  /** A buyer enters a change on the newest line, on the newer lines, or on all of them. */
  private void enterChange() {
    Change change = entities.changeOrderData(random.drawItem(builder.getRows()));
    builder.recordTruth(change.entity());
    List<Entity> rows =
        change.entity().listRows().stream()
            .sorted((first, second) -> Integer.compare(second.getRowId(), first.getRowId()))
            .limit(MAX_ROWS_PER_CHANGE)
            .toList();
    if (rows.isEmpty()) {
      return;
    }
    int enteredRowCount =
        List.of(1, Math.ceilDiv(rows.size(), 2), rows.size())
            .get(random.drawWeightedIndex(3, 3, 4));
    if (random.drawBoolean(0.6)) {
      enterInForm(rows.subList(0, enteredRowCount), change.columns());
    } else {
      enterInGrid(rows.subList(0, enteredRowCount), change.columns());
    }
  }

  private void enterInForm(List<Entity> rows, List<String> columns) {
    long delaySeconds = 0;
    for (Entity row : rows) {
      builder.scheduleAction(delaySeconds, () -> saveForm(row, columns));
      delaySeconds += random.nextInt(15, 120);
    }
  }

  private void saveForm(Entity row, List<String> columns) {
    Map<String, String> cells = builder.readTruth(row, columns);
    String cause =
        random.drawBoolean(FORM_ERROR_PROBABILITY)
            ? addFormError(row, cells, random.drawItem(columns))
            : "form";
    builder.addWrite(Writer.STAFF_FORM, row, cells, cause);
  }

  /** Modifies {@code cells}, and returns the type of the error. */
  private String addFormError(Entity row, Map<String, String> cells, String column) {
    return switch (random.drawWeightedIndex(5, 2, 2, 1)) {
      case 0 -> {
        cells.put(column, mistypeValue(row.getCell(column)));
        yield "form mistyped value";
      }
      case 1 -> {
        String list = random.drawItem(List.of("unit", "terms", "currency", "dock", "buyer"));
        cells.put(list, random.drawItem(builder.getRows()).getCell(list));
        yield "form accidental list selection";
      }
      case 2 -> {
        List<String> lookupColumns =
            random.drawItem(
                List.of(
                    List.of("supplier_no", "supplier_name"), List.of("part_no", "description")));
        cells.putAll(builder.readTruth(random.drawItem(builder.getRows()), lookupColumns));
        yield "form wrong autocompletion";
      }
      default -> {
        cells.put(column, row.getCell(column) + random.drawItem(List.of(" ??", " (confirm)")));
        yield "form note in a value";
      }
    };
  }

  /** The buyer fills each column down, and may omit later columns or select too many rows. */
  private void enterInGrid(List<Entity> rows, List<String> columns) {
    int columnCount = random.drawBoolean(0.3) ? 1 : columns.size();
    for (int index = 0; index < columnCount; index++) {
      String column = columns.get(index);
      builder.scheduleAction(20L * index, () -> fillColumn(rows, column));
    }
  }

  private void fillColumn(List<Entity> rows, String column) {
    String trueValue = rows.getFirst().getCell(column);
    boolean isMistyped = random.drawBoolean(GRID_VALUE_ERROR_PROBABILITY);
    Map<String, String> cell = Map.of(column, isMistyped ? mistypeValue(trueValue) : trueValue);
    for (Entity row : rows) {
      builder.addWrite(Writer.STAFF, row, cell, isMistyped ? "grid mistyped value" : "grid");
    }
    if (random.drawBoolean(GRID_OVERRUN_PROBABILITY)) {
      int endId = rows.getLast().getRowId();
      for (Entity row :
          builder.getRows().subList(Math.max(0, endId - random.drawCount(2)), endId)) {
        builder.addWrite(Writer.STAFF, row, cell, "grid selection too long");
      }
    }
  }

  private String mistypeValue(String value) {
    String variant =
        switch (random.nextInt(4)) {
          case 0 -> value.replace(".", "");
          case 1 -> value.toLowerCase(Locale.ROOT);
          case 2 -> value + " ";
          default -> value;
        };
    return variant.equals(value) ? TextErrors.addTypo(value, random) : variant;
  }

  /** Half of the new orders copy the offer's cells from a printout of an earlier line. */
  private void insertOrder() {
    boolean isCopy = random.nextBoolean();
    List<Entity> lines = entities.createOrderLines();
    List<String> offerColumns = COLUMNS.subList(COLUMNS.indexOf("supplier_no"), COLUMNS.size());
    for (Entity line : lines) {
      Map<String, String> cells = builder.readTruth(builder.addRow(line), COLUMNS);
      if (isCopy) {
        Entity template = line.getReference("offer").listRows().getFirst();
        cells.putAll(builder.readPastTruth(template, offerColumns, 3));
      }
      builder.addWrite(Writer.INSERT, line, cells, "insert from an old line");
    }
  }

  /** Each site runs the script at its own time: today, tomorrow or never. */
  private void runScript() {
    Change change = entities.changeMasterData();
    builder.recordTruth(change.entity());
    List<Entity> rows = change.entity().listRows();
    for (String site : rows.stream().map(row -> row.getCell("site")).distinct().toList()) {
      int delayDays = random.drawWeightedIndex(65, 25, 10);
      List<Entity> siteRows =
          rows.stream().filter(row -> row.getCell("site").equals(site)).toList();
      if (delayDays < 2) {
        builder.scheduleAction(
            (long) delayDays * DAY_SECONDS + random.nextInt(600),
            () -> updateRows(siteRows, change.columns()));
      }
    }
  }

  private void updateRows(List<Entity> rows, List<String> columns) {
    for (Entity row : rows) {
      builder.addWrite(Writer.BATCH, row, builder.readTruth(row, columns), "script");
    }
  }
}
