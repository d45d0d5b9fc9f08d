package dev.fdrepair.workload.timeline;

import static dev.fdrepair.workload.timeline.TimelineBuilder.DAY_SECONDS;

import dev.fdrepair.workload.TextErrors;
import dev.fdrepair.workload.timeline.Event.Writer;
import java.util.List;
import java.util.Map;

/**
 * A telephone company's invoices. A call centre enters customers' changes, batch programs apply
 * changes of reference data, and {@link BillingFeeds} arrive at night. Rates are per row and day.
 */
final class BillingTimeline {
  private static final double CUSTOMER_CHANGE_RATE = 0.006;
  private static final double STATUS_CHANGE_RATE = 0.001;
  private static final double INSERT_RATE = 0.001;
  private static final double CORRECTION_RATE = 0.001;
  private static final double BATCHES_PER_DAY = 2;

  /** The probability that one write of a change has an entry error. */
  private static final double ENTRY_ERROR_PROBABILITY = 0.035;

  /** The probability that a change is misheard, so that all its writes have the same error. */
  private static final double REPEATED_ERROR_PROBABILITY = 0.008;

  private static final double WRONG_ROW_PROBABILITY = 0.012;

  private final int rowCount;
  private final Sampler random;
  private final TimelineBuilder builder;
  private final BillingEntities entities;
  private final BillingFeeds feeds;

  BillingTimeline(int rowCount, long seed) {
    this.rowCount = rowCount;
    random = new Sampler(seed);
    builder = new TimelineBuilder(BillingEntities.COLUMNS, random);
    entities = new BillingEntities(rowCount, random);
    feeds = new BillingFeeds(builder, entities, random);
  }

  Timeline generateDays(int dayCount) {
    while (builder.getRows().size() < rowCount) {
      addCustomerRows();
    }
    feeds.loadInitialRows();
    builder.runDays(dayCount, this::scheduleDay, feeds::loadNightlyFeeds);
    return builder.buildTimeline(BillingEntities.RULES, BillingEntities.IDENTIFIER_COLUMNS);
  }

  private void addCustomerRows() {
    Entity customer = entities.createCustomer();
    for (int contractCount = random.drawCount(1.6); contractCount > 0; contractCount--) {
      Entity contract = entities.createContract(customer);
      for (int invoiceCount = random.nextInt(1, 5); invoiceCount > 0; invoiceCount--) {
        var _ = builder.addRow(entities.createInvoice(contract));
      }
    }
  }

  private void scheduleDay() {
    builder.scheduleDuringDay(rowCount * CUSTOMER_CHANGE_RATE, this::enterCustomerChange);
    builder.scheduleDuringDay(rowCount * STATUS_CHANGE_RATE, this::enterStatus);
    builder.scheduleDuringDay(rowCount * INSERT_RATE, this::insertInvoice);
    builder.scheduleDuringDay(rowCount * CORRECTION_RATE, this::correctFeedError);
    builder.scheduleDuringDay(BATCHES_PER_DAY, this::startBatchUpdate);
  }

  /**
   * A clerk enters a change on one, some or all rows. Sometimes the rest follow within two days.
   */
  private void enterCustomerChange() {
    Change change = entities.changeCustomerData(drawRow().getReference("contract"));
    builder.recordTruth(change.entity());
    List<Entity> rows = random.shuffleItems(change.entity().listRows());
    int enteredRowCount =
        switch (random.drawWeightedIndex(40, 25, 35)) {
          case 0 -> 1;
          case 1 -> random.nextInt(Math.min(2, rows.size()), Math.max(3, rows.size()));
          default -> rows.size();
        };
    boolean omitsColumns = change.columns().size() > 1 && random.drawBoolean(0.25);
    List<String> columns =
        omitsColumns
            ? change.columns().subList(0, random.nextInt(1, change.columns().size()))
            : change.columns();
    String cause =
        describeEntry(enteredRowCount, rows.size()) + (omitsColumns ? ", some columns" : "");
    Map<String, String> misheardCells = builder.readTruth(rows.getFirst(), columns);
    misheardCells.computeIfPresent(columns.getFirst(), (_, text) -> addTypo(text));
    boolean isMisheard = random.drawBoolean(REPEATED_ERROR_PROBABILITY);
    boolean isCompletedLater = random.drawBoolean(0.25);
    long delaySeconds = 0;
    for (int index = 0; index < rows.size(); index++) {
      Entity row = rows.get(index);
      if (index == enteredRowCount) {
        if (!isCompletedLater) {
          break;
        }
        delaySeconds += random.nextInt(2 * DAY_SECONDS);
      }
      builder.scheduleAction(
          delaySeconds,
          isMisheard
              ? () -> builder.addWrite(Writer.STAFF, row, misheardCells, "staff repeated typo")
              : () -> enterCells(row, columns, cause));
      delaySeconds += random.nextInt(5, 40);
    }
  }

  private static String describeEntry(int enteredRowCount, int entityRowCount) {
    if (enteredRowCount >= entityRowCount) {
      return "staff change on all rows";
    }
    return enteredRowCount == 1 ? "staff change on one row" : "staff change on some rows";
  }

  /** Writes the true values of {@code columns}, unless the clerk makes a mistake. */
  private void enterCells(Entity row, List<String> columns, String cause) {
    Map<String, String> cells = builder.readTruth(row, columns);
    if (random.drawBoolean(WRONG_ROW_PROBABILITY)) {
      builder.addWrite(Writer.STAFF, drawRow(), cells, "staff wrong row");
    } else if (random.drawBoolean(ENTRY_ERROR_PROBABILITY)) {
      String errorType = addEntryError(cells, random.drawItem(columns));
      builder.addWrite(Writer.STAFF, row, cells, errorType);
      if (random.drawBoolean(0.2)) {
        builder.scheduleAction(
            random.nextInt(10, 3_600), () -> enterCells(row, columns, "staff correction"));
      }
    } else {
      builder.addWrite(Writer.STAFF, row, cells, cause);
    }
  }

  /** Modifies {@code cells}, and returns the type of the error. */
  private String addEntryError(Map<String, String> cells, String column) {
    return switch (random.drawWeightedIndex(50, 20, 10, 10, 10)) {
      case 0 -> {
        cells.computeIfPresent(column, (_, text) -> addTypo(text));
        yield "staff typo";
      }
      case 1 -> {
        cells.put(column, drawRow().getCell(column));
        yield "staff other valid value";
      }
      case 2 -> {
        cells.put(column, random.drawItem(List.of("", "", "n/a", "TBD")));
        yield "staff blank or placeholder";
      }
      case 3 -> {
        String value = String.valueOf(cells.remove(column));
        cells.put(BillingEntities.COLUMNS.get(BillingEntities.COLUMNS.indexOf(column) - 1), value);
        yield "staff wrong column";
      }
      default -> {
        String identifier = random.drawItem(List.of("customer_no", "contract_no"));
        cells.put(identifier, drawRow().getCell(identifier));
        yield "staff pasted identifier";
      }
    };
  }

  private void enterStatus() {
    Entity row = drawRow().setCell("status", entities.drawStatus());
    builder.recordTruth(row);
    enterCells(row, List.of("status"), "staff status change");
  }

  private void insertInvoice() {
    Entity row = builder.addRow(entities.createInvoice(drawRow().getReference("contract")));
    builder.addWrite(Writer.INSERT, row, builder.readTruth(row, BillingEntities.COLUMNS), "insert");
  }

  /** A customer reports an error on an invoice. */
  private void correctFeedError() {
    feeds
        .pollDeliveredError()
        .ifPresent(error -> enterCells(error.row(), error.columns(), "staff correction"));
  }

  /** Half of the batch updates stop at a random row, and resume on the next day. */
  private void startBatchUpdate() {
    Change change = entities.changeReferenceData();
    builder.recordTruth(change.entity());
    List<Entity> rows = change.entity().listRows();
    boolean isInterrupted = random.nextBoolean();
    double firstDayRowCount = rows.size() * (isInterrupted ? random.nextDouble(0.15, 0.85) : 1);
    String cause = isInterrupted ? "batch over two days" : "batch";
    for (int index = 0; index < rows.size(); index++) {
      Entity row = rows.get(index);
      builder.scheduleAction(
          index / 10 + (index < firstDayRowCount ? 0L : DAY_SECONDS),
          () ->
              builder.addWrite(Writer.BATCH, row, builder.readTruth(row, change.columns()), cause));
    }
  }

  private String addTypo(String text) {
    return TextErrors.addTypo(text, random);
  }

  private Entity drawRow() {
    return random.drawItem(builder.getRows());
  }
}
