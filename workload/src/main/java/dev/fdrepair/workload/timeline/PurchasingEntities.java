package dev.fdrepair.workload.timeline;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The ground truth of {@link PurchasingTimeline}: lines of purchase orders. A line refers to its
 * order and to an offer, which is one supplier's terms for one part.
 */
final class PurchasingEntities {
  static final List<String> COLUMNS =
      List.of(
          """
          id quantity order_no order_date buyer buyer_phone cost_center dock site supplier_no
          vat_no supplier_name iban terms supplier_city country currency part_no barcode
          description unit commodity tariff_code price lead_days\
          """
              .split("\\s+"));
  static final List<String> IDENTIFIER_COLUMNS =
      List.of("order_no", "supplier_no", "vat_no", "iban", "part_no", "barcode");
  static final String RULES =
      """
      order_no -> order_date, buyer, dock, supplier_no
      buyer -> buyer_phone, cost_center
      dock -> site
      supplier_no -> vat_no, supplier_name, iban, terms, supplier_city, country
      vat_no -> supplier_no
      country -> currency
      part_no -> barcode, description, unit, commodity
      barcode -> part_no
      commodity -> tariff_code
      supplier_no, part_no -> price, lead_days
      """;

  private static final List<String> COUNTRIES =
      List.of("DE EUR", "CZ CZK", "FR EUR", "PL PLN", "IT EUR", "CH CHF", "SE SEK", "AT EUR");
  private static final List<String> TERMS = List.of("net 30", "net 60", "net 45", "2/10 net 30");

  private static final int INITIAL_COUNT = 26;

  private final Multiset<String> buyerSurnames = HashMultiset.create();
  private final Sampler random;
  private final List<Entity> countries;
  private final List<Entity> commodities;
  private final List<Entity> parts;
  private final List<Entity> suppliers;
  private final List<Entity> buyers;
  private final List<Entity> docks;
  private final Map<Entity, List<Entity>> offersBySupplier = new HashMap<>();
  private long lastOrderNumber = 4_500_010_000L;

  PurchasingEntities(int rowCount, Sampler random) {
    this.random = random;
    countries = COUNTRIES.stream().map(PurchasingEntities::createCountry).toList();
    commodities = Stream.generate(this::createCommodity).limit(rowCount / 70).toList();
    parts = Stream.generate(this::createPart).limit(rowCount / 5).toList();
    suppliers = Stream.generate(this::createSupplier).limit(rowCount / 18).toList();
    buyers = Stream.generate(this::createBuyer).limit(rowCount / 130).toList();
    docks = Stream.generate(this::createDock).limit(30).toList();
  }

  /** Returns the lines of a new order. */
  List<Entity> createOrderLines() {
    Entity supplier = random.drawSkewedItem(suppliers);
    Entity order =
        new Entity()
            .setCell("order_no", Long.toString(++lastOrderNumber))
            .setCell("order_date", random.drawDate(2025, 2027))
            .setReference("supplier", supplier)
            .setReference("buyer", random.drawItem(buyers))
            .setReference("dock", random.drawSkewedItem(docks));
    List<Entity> offers = offersBySupplier.computeIfAbsent(supplier, this::createOffers);
    List<Entity> lines = new ArrayList<>();
    for (int count = random.drawCount(3.5); count > 0; count--) {
      lines.add(
          new Entity()
              .setCell("quantity", drawCount())
              .setReference("order", order)
              .setReference("offer", random.drawItem(offers)));
    }
    return lines;
  }

  /** Changes something that a buyer learns while working on {@code line}. */
  Change changeOrderData(Entity line) {
    Entity order = line.getReference("order");
    Entity offer = line.getReference("offer");
    Entity part = offer.getReference("part");
    return switch (random.drawWeightedIndex(25, 20, 15, 15, 8, 8, 4, 5)) {
      case 0 -> new Change(line.setCell("quantity", drawCount()), "quantity");
      case 1 -> new Change(order.setReference("dock", random.drawItem(docks)), "dock", "site");
      case 2 -> {
        order.setReference("buyer", random.drawItem(buyers));
        yield new Change(order, "buyer", "buyer_phone", "cost_center");
      }
      case 3 -> changePrice(offer);
      case 4 -> new Change(offer.setCell("lead_days", drawCount()), "lead_days");
      case 5 -> {
        String description = part.getCell("description") + random.drawCode(" rev ?");
        yield new Change(part.setCell("description", description), "description");
      }
      case 6 -> {
        part.setReference("commodity", random.drawItem(commodities));
        yield new Change(part, "commodity", "tariff_code");
      }
      default -> changeSupplier();
    };
  }

  Change changeMasterData() {
    return switch (random.drawWeightedIndex(6, 2, 1)) {
      case 0 -> changeSupplier();
      case 1 -> {
        Entity commodity = random.drawItem(commodities);
        yield new Change(commodity.setCell("tariff_code", drawTariffCode()), "tariff_code");
      }
      default -> {
        Entity buyer = random.drawItem(buyers);
        yield new Change(buyer.setCell("cost_center", drawCostCenter()), "cost_center");
      }
    };
  }

  Change changePrice(Entity offer) {
    int price = (int) Double.parseDouble(offer.getCell("price"));
    return new Change(
        offer.setCell("price", random.drawAmount(price, price + price / 10 + 2)), "price");
  }

  Entity drawSupplier() {
    return random.drawItem(suppliers);
  }

  private Change changeSupplier() {
    Entity supplier = drawSupplier();
    return switch (random.nextInt(3)) {
      case 0 -> new Change(supplier.setCell("iban", drawIban(supplier)), "iban");
      case 1 -> new Change(supplier.setCell("terms", random.drawItem(TERMS)), "terms");
      default -> {
        supplier
            .setCell("supplier_name", drawSupplierName())
            .setCell("vat_no", drawVatNumber(supplier));
        yield new Change(supplier, "supplier_name", "vat_no");
      }
    };
  }

  private static Entity createCountry(String codeAndCurrency) {
    return new Entity()
        .setCell("country", codeAndCurrency.substring(0, 2))
        .setCell("currency", codeAndCurrency.substring(3));
  }

  private Entity createCommodity() {
    return new Entity()
        .setCell("commodity", random.drawUniqueCode("??-###"))
        .setCell("tariff_code", drawTariffCode());
  }

  private Entity createPart() {
    String kind = random.drawItem(List.of("Hex bolt", "Bearing", "Gasket", "Cable Ø", "Bracket"));
    return new Entity()
        .setCell("part_no", random.drawUniqueCode("0#######"))
        .setCell("barcode", random.drawUniqueCode("40###########"))
        .setCell("description", kind + random.drawCode(" #x## ") + random.drawName(700))
        .setCell("unit", random.drawSkewedItem(List.of("pc", "box", "m", "kg")))
        .setReference("commodity", random.drawSkewedItem(commodities));
  }

  private Entity createSupplier() {
    Entity supplier = new Entity().setReference("country", random.drawSkewedItem(countries));
    return supplier
        .setCell("supplier_no", random.drawUniqueCode("00######"))
        .setCell("vat_no", drawVatNumber(supplier))
        .setCell("supplier_name", drawSupplierName())
        .setCell("iban", drawIban(supplier))
        .setCell("terms", random.drawSkewedItem(TERMS))
        .setCell("supplier_city", random.drawName(300).replace("or", "ör"));
  }

  private List<Entity> createOffers(Entity supplier) {
    return Stream.generate(() -> random.drawItem(parts))
        .limit(1L + random.drawCount(4))
        .distinct()
        .map(part ->
            new Entity()
                .setCell("price", random.drawAmount(1, 200))
                .setCell("lead_days", drawCount())
                .setReference("supplier", supplier)
                .setReference("part", part))
        .toList();
  }

  /** A buyer's name is unique, so a surname can occur only once for each initial. */
  private String drawBuyerSurname() {
    String surname = random.drawName(3_000);
    while (buyerSurnames.count(surname) == INITIAL_COUNT) {
      surname = random.drawName(3_000);
    }
    buyerSurnames.add(surname);
    return surname;
  }

  private Entity createBuyer() {
    return new Entity()
        .setCell("buyer", random.drawUniqueCode("?. " + drawBuyerSurname()))
        .setCell("buyer_phone", random.drawCode("+49 711 555 ####"))
        .setCell("cost_center", drawCostCenter());
  }

  private Entity createDock() {
    return new Entity()
        .setCell("dock", random.drawUniqueCode("D##"))
        .setCell("site", random.drawName(9));
  }

  private String drawCount() {
    return Integer.toString(random.drawCount(12));
  }

  private String drawCostCenter() {
    return random.drawCode("4#.#0");
  }

  private String drawTariffCode() {
    return random.drawCode("8###.##.00");
  }

  private String drawSupplierName() {
    String suffix = random.drawItem(List.of(" GmbH", " & Söhne KG", " Industrial Supply", " S.A."));
    return random.drawName(9_000) + suffix;
  }

  private String drawVatNumber(Entity supplier) {
    return random.drawUniqueCode(supplier.getCell("country") + "#########");
  }

  private String drawIban(Entity supplier) {
    return random.drawUniqueCode(supplier.getCell("country") + "## #### #### #### ####");
  }
}
