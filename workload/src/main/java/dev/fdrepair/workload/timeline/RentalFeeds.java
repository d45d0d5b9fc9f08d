package dev.fdrepair.workload.timeline;

import static dev.fdrepair.workload.timeline.RentalEntities.COLUMNS;
import static dev.fdrepair.workload.timeline.RentalEntities.IDENTIFIER_COLUMNS;
import static dev.fdrepair.workload.timeline.RentalEntities.RULE_COLUMNS;

import dev.fdrepair.workload.TextErrors;
import dev.fdrepair.workload.timeline.Event.RowUpdate;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The loads of {@link RentalTimeline}. Rates are per initial row and night. */
final class RentalFeeds {
  private static final double BROKER_SHARE = 0.015;
  private static final double ROW_ERROR_PROBABILITY = 0.025;
  private static final double COPIED_RECORD_PROBABILITY = 0.008;
  private static final double BROKER_BOOKING_RATE = 0.002;
  private static final double INSPECTION_RATE = 0.0004;
  private static final double CONTACT_EXPORT_RATE = 0.02;
  private static final double WORKSHOP_ERROR_PROBABILITY = 0.12;
  private static final int CONTACT_EXPORT_AGE_DAYS = 2;
  private static final DateTimeFormatter BROKER_DATE_FORMAT =
      DateTimeFormatter.ofPattern("dd/MM/uuuu", Locale.ROOT);

  private final TimelineBuilder builder;
  private final RentalEntities entities;
  private final Sampler random;
  private final int rowCount;

  RentalFeeds(TimelineBuilder builder, RentalEntities entities, Sampler random, int rowCount) {
    this.builder = builder;
    this.entities = entities;
    this.random = random;
    this.rowCount = rowCount;
  }

  void loadInitialRows() {
    List<Entity> rentals = entities.listInitialRentals();
    for (Entity rental : rentals) {
      String ownChannel = random.drawBoolean(0.6) ? "web" : "counter";
      builder.addRow(
          rental.setCell("channel", random.drawBoolean(BROKER_SHARE) ? "broker" : ownChannel));
    }
    Map<Entity, Map<String, String>> copiedKeysByRow = new HashMap<>();
    copyKeys(entities.getDrivers(), List.of("driver_no", "licence_no"), copiedKeysByRow);
    copyKeys(entities.getVehicles(), List.of("plate", "vin"), copiedKeysByRow);
    builder.addLoad(
        rentals.stream()
            .map(row -> createFullRow(row, copiedKeysByRow.getOrDefault(row, Map.of())))
            .toList());
  }

  void loadNightlyFeeds() {
    loadBrokerBookings();
    loadWorkshopRecords();
    loadContactExport();
  }

  /**
   * Models a record that was created as a copy of another one, with one key left unchanged: all
   * rows of the entity have the key of the other entity.
   */
  private void copyKeys(
      List<Entity> candidates,
      List<String> keyColumns,
      Map<Entity, Map<String, String>> copiedKeysByRow) {
    for (Entity entity : candidates) {
      if (random.drawBoolean(COPIED_RECORD_PROBABILITY)) {
        String column = random.drawItem(keyColumns);
        String key = random.drawItem(candidates).getCell(column);
        for (Entity row : entity.listRows()) {
          copiedKeysByRow.computeIfAbsent(row, _ -> new HashMap<>()).put(column, key);
        }
      }
    }
  }

  private RowUpdate createFullRow(Entity row, Map<String, String> copiedKeys) {
    Map<String, String> cells = builder.readTruth(row, COLUMNS);
    String cause = "load";
    if (row.getCell("channel").equals("broker")) {
      applyBrokerFormat(row, cells);
      cause = "broker format";
    }
    if (!copiedKeys.isEmpty()) {
      cells.putAll(copiedKeys);
      cause = "key of a copied record";
    } else if (random.drawBoolean(ROW_ERROR_PROBABILITY)) {
      cause = addRowError(row, cells);
    }
    return builder.createUpdate(row, cells, cause);
  }

  private static void applyBrokerFormat(Entity row, Map<String, String> cells) {
    cells.put("driver_name", row.getCell("driver_name").toUpperCase(Locale.ROOT));
    cells.put("city", row.getCell("city").toUpperCase(Locale.ROOT));
    cells.put("phone", "+44" + row.getCell("phone").substring(1).replace(" ", ""));
    cells.put("birth_date", LocalDate.parse(row.getCell("birth_date")).format(BROKER_DATE_FORMAT));
  }

  /** Modifies {@code cells}, and returns the type of the error. */
  private String addRowError(Entity row, Map<String, String> cells) {
    String column =
        random.drawItem(
            RULE_COLUMNS.stream().filter(name -> !row.getCell(name).isEmpty()).toList());
    Entity otherRow = random.drawItem(builder.getRows());
    return switch (random.drawWeightedIndex(4, 2, 2, 2)) {
      case 0 -> {
        cells.put(column, TextErrors.addTypo(row.getCell(column), random));
        yield "loaded typo";
      }
      case 1 -> {
        cells.put(column, "");
        yield "loaded blank";
      }
      case 2 -> {
        cells.put(column, otherRow.getCell(column));
        yield "loaded value of another row";
      }
      default -> {
        String keyColumn = random.drawItem(IDENTIFIER_COLUMNS);
        cells.put(keyColumn, otherRow.getCell(keyColumn));
        yield "loaded key of another row";
      }
    };
  }

  private void loadBrokerBookings() {
    List<RowUpdate> updates = new ArrayList<>();
    for (int count = 0; count < rowCount * BROKER_BOOKING_RATE; count++) {
      Entity row = builder.addRow(entities.createRental().setCell("channel", "broker"));
      updates.add(createFullRow(row, Map.of()));
    }
    builder.addLoad(updates);
  }

  /**
   * The workshop sends the new due date of each inspected vehicle for all or the newer half of its
   * rows. Sometimes it files the date under another vehicle.
   */
  private void loadWorkshopRecords() {
    List<RowUpdate> updates = new ArrayList<>();
    List<Entity> vehicles = random.shuffleItems(entities.getVehicles());
    for (Entity vehicle : vehicles.subList(0, (int) Math.ceil(rowCount * INSPECTION_RATE))) {
      String dueDate = random.drawDate(2028, 2029);
      boolean isMisfiled = random.drawBoolean(WORKSHOP_ERROR_PROBABILITY);
      if (!isMisfiled) {
        builder.recordTruth(vehicle.setCell("inspection_due", dueDate));
      }
      List<Entity> rows = RentalTimeline.listNewestRowsFirst(vehicle);
      int sentCount = random.drawBoolean(0.7) ? rows.size() : Math.ceilDiv(rows.size(), 2);
      for (Entity row : rows.subList(0, sentCount)) {
        updates.add(
            builder.createUpdate(
                row,
                Map.of(
                    Entity.KEY_COLUMN, row.getCell(Entity.KEY_COLUMN), "inspection_due", dueDate),
                isMisfiled ? "workshop date of another vehicle" : "workshop"));
      }
    }
    builder.addLoad(updates);
  }

  /** The marketing system returns the contact data of random rows, as it was two days ago. */
  private void loadContactExport() {
    List<String> columns =
        List.of(Entity.KEY_COLUMN, "email", "phone", "street", "postcode", "city");
    builder.addLoad(
        random.shuffleItems(builder.getRows()).stream()
            .limit((long) (rowCount * CONTACT_EXPORT_RATE))
            .map(row ->
                builder.createUpdate(
                    row,
                    builder.readPastTruth(row, columns, CONTACT_EXPORT_AGE_DAYS),
                    "stale contact export"))
            .toList());
  }
}
