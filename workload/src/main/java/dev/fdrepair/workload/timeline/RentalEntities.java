package dev.fdrepair.workload.timeline;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The ground truth of a car rental company. A rental joins a driver, a vehicle, a station and an
 * optional corporate account, which are drawn independently of each other.
 */
final class RentalEntities {
  static final int MAX_ENTITY_ROW_COUNT = 300;

  static final List<String> DRIVER_COLUMNS =
      List.of(
          "driver_no",
          "licence_no",
          "driver_name",
          "birth_date",
          "email",
          "phone",
          "street",
          "postcode",
          "city");
  static final List<String> VEHICLE_COLUMNS =
      List.of("plate", "vin", "colour", "inspection_due", "model_code", "make", "category");
  static final List<String> STATION_COLUMNS =
      List.of("station_code", "station_name", "station_phone");
  static final List<String> ACCOUNT_COLUMNS =
      List.of("account_no", "company", "vat_no", "discount");
  static final List<String> RULE_COLUMNS =
      Stream.of(DRIVER_COLUMNS, VEHICLE_COLUMNS, STATION_COLUMNS, ACCOUNT_COLUMNS)
          .flatMap(List::stream)
          .toList();
  static final List<String> COLUMNS =
      Stream.concat(Stream.of(Entity.KEY_COLUMN, "channel", "pickup_date"), RULE_COLUMNS.stream())
          .toList();
  static final List<String> IDENTIFIER_COLUMNS =
      List.of("driver_no", "licence_no", "plate", "vin", "account_no", "vat_no");

  /** The last rule follows from the rules on {@code plate} and {@code model_code}. */
  static final String RULES =
      """
      driver_no -> licence_no, driver_name, birth_date, email, phone, street, postcode
      licence_no -> driver_no
      postcode -> city
      plate -> vin, colour, inspection_due, model_code
      vin -> plate
      model_code -> make, category
      station_code -> station_name, station_phone
      account_no -> company, vat_no, discount
      plate -> make
      """;

  private static final double CORPORATE_SHARE = 0.35;
  private static final double NEW_DRIVER_PROBABILITY = 0.3;
  private static final String PHONE_PATTERN = "0### ### ####";
  private static final String PLATE_PATTERN = "??## ???";
  private static final List<String> COLOURS =
      List.of("white", "black", "grey", "silver", "blue", "red", "green");
  private static final List<String> CATEGORIES =
      List.of("compact", "economy", "estate", "SUV", "van", "premium");
  private static final List<String> DISCOUNTS = List.of("5", "10", "0", "12.5", "15", "20");

  private final Sampler random;
  private final List<Entity> postcodes = new ArrayList<>();
  private final List<Entity> models = new ArrayList<>();
  private final List<Entity> drivers = new ArrayList<>();
  private final List<Entity> vehicles = new ArrayList<>();
  private final List<Entity> stations = new ArrayList<>();
  private final List<Entity> accounts = new ArrayList<>();
  private final Entity noAccount = new Entity();
  private final List<Entity> initialRentals = new ArrayList<>();

  RentalEntities(int rowCount, Sampler random) {
    this.random = random;
    ACCOUNT_COLUMNS.forEach(column -> noAccount.setCell(column, ""));
    for (int index = 0; index < rowCount / 15; index++) {
      postcodes.add(
          new Entity()
              .setCell("postcode", random.drawUniqueCode("??# #??"))
              .setCell("city", random.drawName(rowCount / 100)));
    }
    for (int index = 0; index < rowCount / 200 + 20; index++) {
      models.add(
          new Entity()
              .setCell("model_code", random.drawUniqueCode("??-###"))
              .setCell("make", random.drawName(14))
              .setCell("category", random.drawSkewedItem(CATEGORIES)));
    }
    int corporateCount = (int) (rowCount * CORPORATE_SHARE);
    List<Entity> driverByRow = assignRows(rowCount, 1.1, 1, this::createDriver);
    List<Entity> vehicleByRow = assignRows(rowCount, 0.5, 1, this::createVehicle);
    List<Entity> stationByRow = assignRows(rowCount, 0.2, 30, this::createStation);
    List<Entity> accountByRow = assignRows(corporateCount, 0.5, 1, this::createAccount);
    for (int index = 0; index < rowCount; index++) {
      initialRentals.add(
          createRental(
              Map.of(
                  "driver", driverByRow.get(index),
                  "vehicle", vehicleByRow.get(index),
                  "station", stationByRow.get(index),
                  "account", index < corporateCount ? accountByRow.get(index) : noAccount)));
    }
  }

  /** Returns the rentals of the initial load, which have no id and no channel yet. */
  List<Entity> listInitialRentals() {
    return random.shuffleItems(initialRentals);
  }

  List<Entity> getDrivers() {
    return drivers;
  }

  List<Entity> getVehicles() {
    return vehicles;
  }

  /** Returns a further rental, which has no id and no channel yet. */
  Entity createRental() {
    boolean isNewDriver = random.drawBoolean(NEW_DRIVER_PROBABILITY);
    boolean isCorporate = random.drawBoolean(CORPORATE_SHARE);
    return createRental(
        Map.of(
            "driver",
            isNewDriver ? createDriver() : drawEntityWithCapacity(drivers),
            "vehicle",
            drawEntityWithCapacity(vehicles),
            "station",
            drawEntityWithCapacity(stations),
            "account",
            isCorporate ? drawEntityWithCapacity(accounts) : noAccount));
  }

  /** Changes one fact. The entities of a type are equally likely, whatever their row counts. */
  Change changeMasterData() {
    Entity driver = random.drawItem(drivers);
    Entity account = random.drawItem(accounts);
    return switch (random.drawWeightedIndex(30, 24, 18, 6, 6, 5, 6, 3, 2)) {
      case 0 -> {
        driver.setCell("street", drawStreet()).setReference("postcode", drawPostcode());
        yield new Change(driver, "street", "postcode", "city");
      }
      case 1 -> changeCell(driver, "phone", random.drawUniqueCode(PHONE_PATTERN));
      case 2 -> changeCell(driver, "email", drawEmail(driver.getCell("driver_name")));
      case 3 -> changeCell(driver, "driver_name", drawPersonName());
      case 4 ->
          changeCell(random.drawItem(vehicles), "plate", random.drawUniqueCode(PLATE_PATTERN));
      case 5 -> changeCell(random.drawItem(vehicles), "colour", random.drawItem(COLOURS));
      case 6 -> changeCell(account, "discount", random.drawItem(DISCOUNTS));
      case 7 -> changeCell(account, "company", drawCompanyName());
      default ->
          changeCell(
              random.drawItem(stations), "station_phone", random.drawUniqueCode(PHONE_PATTERN));
    };
  }

  /** Gives {@code rental} another vehicle, or bills it to another account. */
  Change reassignRental(Entity rental) {
    return random.drawBoolean(0.7)
        ? new Change(
            rental.setReference("vehicle", drawEntityWithCapacity(vehicles)), VEHICLE_COLUMNS)
        : new Change(
            rental.setReference("account", drawEntityWithCapacity(accounts)), ACCOUNT_COLUMNS);
  }

  private static Change changeCell(Entity entity, String column, String value) {
    return new Change(entity.setCell(column, value), column);
  }

  /**
   * Returns one entity for each of {@code rowCount} rows, in random order. The row counts of the
   * entities have a Pareto distribution, truncated at {@link #MAX_ENTITY_ROW_COUNT}.
   */
  private List<Entity> assignRows(
      int rowCount, double paretoShape, int minRowCount, Supplier<Entity> factory) {
    List<Entity> entityByRow = new ArrayList<>();
    while (entityByRow.size() < rowCount) {
      double size = Math.floor(minRowCount * Math.pow(1 - random.nextDouble(), -1 / paretoShape));
      if (size <= MAX_ENTITY_ROW_COUNT) {
        Entity entity = factory.get();
        for (int count = 0; count < size && entityByRow.size() < rowCount; count++) {
          entityByRow.add(entity);
        }
      }
    }
    return random.shuffleItems(entityByRow);
  }

  /** Falls back on a full entity only if a few draws find no other, as in a very long timeline. */
  private Entity drawEntityWithCapacity(List<Entity> entities) {
    Entity entity = random.drawItem(entities);
    for (int retry = 0; retry < 20 && entity.listRows().size() >= MAX_ENTITY_ROW_COUNT; retry++) {
      entity = random.drawItem(entities);
    }
    return entity;
  }

  private Entity createRental(Map<String, Entity> entitiesByRole) {
    Entity rental = new Entity().setCell("pickup_date", random.drawDate(2024, 2027));
    entitiesByRole.forEach(rental::setReference);
    return rental;
  }

  /** Driver numbers are consecutive, so a mistyped one usually belongs to another driver. */
  private Entity createDriver() {
    String name = drawPersonName();
    drivers.add(
        new Entity()
            .setCell("driver_no", "D" + (410_000 + drivers.size()))
            .setCell("licence_no", random.drawUniqueCode("?????######??"))
            .setCell("driver_name", name)
            .setCell("birth_date", random.drawDate(1950, 2004))
            .setCell("email", drawEmail(name))
            .setCell("phone", random.drawUniqueCode(PHONE_PATTERN))
            .setCell("street", drawStreet())
            .setReference("postcode", drawPostcode()));
    return drivers.getLast();
  }

  private Entity createVehicle() {
    vehicles.add(
        new Entity()
            .setCell("plate", random.drawUniqueCode(PLATE_PATTERN))
            .setCell("vin", random.drawUniqueCode("W??ZZZ#?Z?#######"))
            .setCell("colour", random.drawSkewedItem(COLOURS))
            .setCell("inspection_due", random.drawDate(2027, 2028))
            .setReference("model", random.drawSkewedItem(models)));
    return vehicles.getLast();
  }

  private Entity createStation() {
    String suffix = random.drawItem(List.of(" Airport", " Central", " Station", " North"));
    stations.add(
        new Entity()
            .setCell("station_code", random.drawUniqueCode("???#"))
            .setCell("station_name", drawPostcode().getCell("city") + suffix)
            .setCell("station_phone", random.drawUniqueCode(PHONE_PATTERN)));
    return stations.getLast();
  }

  private Entity createAccount() {
    accounts.add(
        new Entity()
            .setCell("account_no", random.drawUniqueCode("CA-######"))
            .setCell("company", drawCompanyName())
            .setCell("vat_no", random.drawUniqueCode("GB#########"))
            .setCell("discount", random.drawSkewedItem(DISCOUNTS)));
    return accounts.getLast();
  }

  private Entity drawPostcode() {
    return random.drawSkewedItem(postcodes);
  }

  private String drawPersonName() {
    return random.drawName(400) + " " + random.drawName(6_000);
  }

  private String drawCompanyName() {
    return random.drawName(9_000) + random.drawItem(List.of(" Ltd", " plc", " & Co", " Group"));
  }

  private String drawStreet() {
    String type = random.drawItem(List.of(" Road", " Street", " Lane", " Close"));
    return random.nextInt(1, 180) + " " + random.drawName(2_500) + type;
  }

  private String drawEmail(String name) {
    String domain = random.drawSkewedItem(List.of("mail.example", "post.example", "web.example"));
    return name.toLowerCase(Locale.ROOT).replace(' ', '.') + random.drawCode("##@") + domain;
  }
}
