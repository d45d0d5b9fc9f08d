package dev.fdrepair.workload.logistics;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.WorkloadParameters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Shipment lines joined with independent dimensions. Unlike the other workloads it has dense
 * integer keys that no rule determines, values that resemble each other, a conditional rule, no
 * unreliable source, and the errors of {@link EntryError}. Immutable.
 *
 * <p>The seed draws the sizes of the dimensions. The parameter {@code error-rate} is the share of
 * dirty rows; by default the seed draws it from [0.01, 0.1).
 */
public final class LogisticsWorkload implements Workload {
  private static final Schema SCHEMA =
      Schema.of(
          List.of(
              "id",
              "quantity",
              "shipment",
              "ship_date",
              "recipient",
              "recipient_name",
              "vat_number",
              "postcode",
              "town",
              "country",
              "currency",
              "sku",
              "description",
              "weight",
              "brand",
              "hazard_class",
              "vehicle",
              "plate",
              "depot",
              "depot_manager",
              "duty_rate"),
          List.of("id"),
          List.of());

  private static final String RULES =
      """
      shipment -> ship_date, recipient
      recipient -> recipient_name, vat_number, postcode, country
      country, postcode -> town
      country -> currency
      sku -> description, weight, brand, hazard_class
      vehicle -> plate, depot
      plate -> vehicle
      depot -> depot_manager
      brand -> duty_rate where country = 'Norway'
      """;

  private static final int MAX_ERRORS_PER_ROW = 5;
  private static final int FIRST_CORRUPTIBLE_COLUMN = SCHEMA.getColumnIndex("shipment");
  private static final List<String> COUNTRIES =
      List.of("Germany", "France", "Norway", "Sweden", "Austria", "Poland");
  private static final List<String> CURRENCIES = List.of("EUR", "EUR", "NOK", "SEK", "EUR", "PLN");
  private static final List<String> WORDS =
      List.of(
          "Alder", "Birch", "Brook", "Castle", "Copper", "Dale", "East", "Field", "Forge", "Glen",
          "Harbor", "Hill", "Iron", "Lake", "Mill", "North", "Oak", "Port", "River", "Stone",
          "Vale", "West", "Wood");

  private final long rowCount;
  private final long seed;
  private final double errorRate;
  private final long shipmentCount;
  private final long recipientCount;
  private final long skuCount;
  private final long vehicleCount;

  public LogisticsWorkload(WorkloadParameters parameters) {
    rowCount = parameters.getRowCount(Integer.MAX_VALUE);
    seed = Hashes.mixBits(parameters.getSeed());
    var random = new SplittableRandom(seed);
    errorRate = parameters.getFraction("error-rate", random.nextDouble(0.01, 0.1));
    shipmentCount = 1 + rowCount / random.nextInt(2, 9);
    recipientCount = 1 + shipmentCount / random.nextInt(1, 12);
    skuCount = 1 + rowCount / random.nextInt(3, 200);
    vehicleCount = random.nextInt(20, 2_000);
  }

  @Override
  public Schema getSchema() {
    return SCHEMA;
  }

  @Override
  public String getRulesText() {
    return RULES;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    row.setCells(createCells(id));
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    String[] cells = createCells(id);
    SplittableRandom random = createRandom("error", id);
    for (int count = 0; count < MAX_ERRORS_PER_ROW && random.nextDouble() < errorRate; count++) {
      int column = random.nextInt(FIRST_CORRUPTIBLE_COLUMN, cells.length);
      EntryError.drawError(random)
          .corruptCell(cells, column, createCells(random.nextLong(rowCount)), random);
    }
    row.setCells(cells);
  }

  private String[] createCells(long id) {
    SplittableRandom random = createRandom("line", id);
    List<Object> cells = new ArrayList<>(List.of(id, random.nextInt(1, 50)));
    addShipment(cells, random.nextLong(shipmentCount));
    int brand = addProduct(cells, drawSkewed(random, skuCount));
    addVehicle(cells, random.nextLong(vehicleCount));
    boolean hasFixedDuty = cells.contains("Norway");
    cells.add((hasFixedDuty ? createRandom("duty", brand) : random).nextInt(25) + "%");
    return cells.stream().map(Object::toString).toArray(String[]::new);
  }

  private void addShipment(List<Object> cells, long shipment) {
    SplittableRandom shipmentRandom = createRandom("shipment", shipment);
    long recipient = drawSkewed(shipmentRandom, recipientCount);
    String date = shipmentRandom.nextInt(1, 29) + "/" + shipmentRandom.nextInt(1, 13) + "/2026";
    SplittableRandom random = createRandom("recipient", recipient);
    int country = (int) drawSkewed(random, COUNTRIES.size());
    long postcode = 1_000 + drawSkewed(random, 400);
    String town = drawWords(createRandom("town", postcode / 4 * COUNTRIES.size() + country), 2);
    String vatNumber = random.nextInt(3) == 0 ? "" : "VAT " + random.nextInt(100_000_000);
    Collections.addAll(cells, shipment, date, recipient, drawWords(random, 3) + " Ltd", vatNumber);
    Collections.addAll(cells, postcode, town, COUNTRIES.get(country), CURRENCIES.get(country));
  }

  /** Returns the product's brand. */
  private int addProduct(List<Object> cells, long sku) {
    SplittableRandom family = createRandom("family", sku / 5);
    int brand = family.nextInt(WORDS.size());
    String description = drawWords(family, 3) + ", size " + sku % 5;
    String weight = createRandom("weight", sku).nextInt(1, 200) * 5 + " g";
    String hazardClass = family.nextInt(10) == 0 ? "class " + family.nextInt(1, 10) : "";
    Collections.addAll(cells, sku, description, weight, WORDS.get(brand) + " & Sons", hazardClass);
    return brand;
  }

  private void addVehicle(List<Object> cells, long vehicle) {
    int depot = createRandom("vehicle", vehicle).nextInt(WORDS.size());
    String plate = "TR-" + Long.toString(50_000 + vehicle * 7, 36).toUpperCase(Locale.ROOT);
    Collections.addAll(
        cells,
        vehicle,
        plate,
        WORDS.get(depot) + " depot",
        drawWords(createRandom("manager", depot), 2));
  }

  private SplittableRandom createRandom(String entity, long number) {
    return new SplittableRandom(
        Hashes.mixBits(Hashes.combineHashes(seed + entity.hashCode(), number)));
  }

  private static long drawSkewed(SplittableRandom random, long bound) {
    return (long) (bound * random.nextDouble() * random.nextDouble());
  }

  private static String drawWords(SplittableRandom random, int count) {
    return String.join(" ", random.ints(count, 0, WORDS.size()).mapToObj(WORDS::get).toList());
  }
}
