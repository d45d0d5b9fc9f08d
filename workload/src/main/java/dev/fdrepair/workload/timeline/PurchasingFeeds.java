package dev.fdrepair.workload.timeline;

import static dev.fdrepair.workload.timeline.PurchasingEntities.COLUMNS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.fdrepair.workload.timeline.Event.RowUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The loads of {@link PurchasingTimeline}. Each nightly feed has its own subset of the columns. */
final class PurchasingFeeds {
  private static final double MIGRATION_ERROR_PROBABILITY = 0.012;
  private static final int MAX_LEGACY_LENGTH = 18;
  private static final List<String> CATALOG_COLUMNS =
      List.of("id", "part_no", "barcode", "description", "price", "lead_days");
  private static final List<String> INVOICE_COLUMNS =
      List.of("id", "order_no", "order_date", "vat_no", "supplier_name", "iban", "terms");
  private static final List<String> WAREHOUSE_COLUMNS =
      List.of("id", "dock", "site", "buyer", "supplier_name", "barcode", "description", "unit");

  private final TimelineBuilder builder;
  private final PurchasingEntities entities;
  private final Sampler random;
  private List<RowUpdate> previousInvoices = List.of();

  PurchasingFeeds(TimelineBuilder builder, PurchasingEntities entities, Sampler random) {
    this.builder = builder;
    this.entities = entities;
    this.random = random;
  }

  void loadInitialRows() {
    builder.addLoad(builder.getRows().stream().map(this::migrateRow).toList());
  }

  void loadNightlyFeeds() {
    builder.addLoad(
        drawEntities(0.004, this::drawOrder).flatMap(this::exportWarehouseOrder).toList());
    builder.addLoad(
        drawEntities(0.001, entities::drawSupplier).flatMap(this::exportCatalog).toList());
    if (random.drawBoolean(0.3)) {
      builder.addLoad(
          previousInvoices.stream()
              .map(old -> new RowUpdate(old.rowId(), old.valuesByColumn(), "invoice file resent"))
              .toList());
    }
    previousInvoices = drawEntities(0.006, this::drawOrder).flatMap(this::scanInvoice).toList();
    builder.addLoad(previousInvoices);
  }

  private RowUpdate migrateRow(Entity row) {
    Map<String, String> cells = builder.readTruth(row, COLUMNS);
    if (random.drawBoolean(MIGRATION_ERROR_PROBABILITY)) {
      int index = random.nextInt(COLUMNS.indexOf("order_no"), COLUMNS.size() - 1);
      String column = COLUMNS.get(index);
      String nextColumn = COLUMNS.get(index + 1);
      Entity previousRow = builder.getRows().get(Math.max(0, row.getRowId() - 1));
      cells.putAll(
          switch (random.nextInt(4)) {
            case 0 -> Map.of(column, row.getCell(nextColumn), nextColumn, row.getCell(column));
            case 1 -> Map.of(column, previousRow.getCell(column));
            case 2 -> Map.of(column, "#N/A");
            default -> Map.of(column, misreadCharacter(row.getCell(column)));
          });
    }
    return builder.createUpdate(row, cells, "migration");
  }

  /** A supplier's price list has new prices, and has sometimes passed through a spreadsheet. */
  private Stream<RowUpdate> exportCatalog(Entity supplier) {
    List<Entity> offers =
        supplier.listRows().stream().map(row -> row.getReference("offer")).distinct().toList();
    for (Entity offer : offers) {
      if (random.nextBoolean()) {
        builder.recordTruth(entities.changePrice(offer).entity());
      }
    }
    boolean isFromSpreadsheet = random.drawBoolean(0.15);
    List<RowUpdate> updates = new ArrayList<>();
    for (Entity row : supplier.listRows()) {
      // The import skips the oldest third of the orders.
      if (row.getRowId() >= builder.getRows().size() / 3) {
        Map<String, String> cells = builder.readTruth(row, CATALOG_COLUMNS);
        if (isFromSpreadsheet) {
          cells.put("part_no", row.getCell("part_no").replaceFirst("^0+", ""));
          cells.put("price", row.getCell("price").replace('.', ','));
        }
        updates.add(builder.createUpdate(row, cells, "catalog from a spreadsheet"));
      }
    }
    return updates.stream();
  }

  /** Character recognition reads an invoice's header once for the lines that it covers. */
  private Stream<RowUpdate> scanInvoice(Entity order) {
    String column = random.drawItem(INVOICE_COLUMNS.subList(1, INVOICE_COLUMNS.size()));
    String value =
        switch (random.drawWeightedIndex(82, 12, 6)) {
          case 0 -> order.getCell(column);
          case 1 -> misreadCharacter(order.getCell(column));
          default -> "UNREADABLE";
        };
    return drawDeliveredLines(order)
        .map(row -> {
          Map<String, String> cells = builder.readTruth(row, INVOICE_COLUMNS);
          cells.put(column, value);
          return builder.createUpdate(row, cells, "invoice misread");
        });
  }

  /** The warehouses' copies are two days old, and some of their systems alter text. */
  private Stream<RowUpdate> exportWarehouseOrder(Entity order) {
    int system = Math.floorMod(order.getCell("dock").hashCode(), 10);
    return drawDeliveredLines(order)
        .map(row -> {
          Map<String, String> cells = builder.readPastTruth(row, WAREHOUSE_COLUMNS, 2);
          String cause = convertCells(cells, system);
          return builder.createUpdate(row, cells, cause);
        });
  }

  /** Modifies {@code cells} as warehouse system {@code system} does, and returns the error type. */
  private static String convertCells(Map<String, String> cells, int system) {
    return switch (system) {
      case 0 -> {
        cells.replaceAll((_, text) -> Ascii.truncate(text, MAX_LEGACY_LENGTH, ""));
        yield "warehouse truncation";
      }
      case 1 -> {
        cells.replaceAll((_, text) -> new String(text.getBytes(UTF_8), ISO_8859_1));
        yield "warehouse encoding";
      }
      case 2 -> {
        cells.putAll(Map.of("unit", "pc", "barcode", "0000000000000"));
        yield "warehouse default values";
      }
      default -> "warehouse stale copy";
    };
  }

  /** Half of the deliveries and invoices cover only some lines of their order. */
  private Stream<Entity> drawDeliveredLines(Entity order) {
    List<Entity> lines = random.shuffleItems(order.listRows());
    return lines.stream()
        .limit(random.nextBoolean() ? lines.size() : random.nextInt(1, lines.size() + 1));
  }

  private String misreadCharacter(String text) {
    String originals = "0123456789aeilno";
    String substitutes = "O7Z8A6513goc1Im0";
    var result = new StringBuilder(text);
    int index = random.nextInt(text.length());
    int match = originals.indexOf(text.charAt(index));
    result.setCharAt(index, match < 0 ? '~' : substitutes.charAt(match));
    return result.toString();
  }

  private Stream<Entity> drawEntities(double countPerRow, Supplier<Entity> sampler) {
    long count = (long) Math.ceil(builder.getRows().size() * countPerRow);
    return Stream.generate(sampler).limit(count).distinct();
  }

  private Entity drawOrder() {
    return random.drawItem(builder.getRows()).getReference("order");
  }
}
