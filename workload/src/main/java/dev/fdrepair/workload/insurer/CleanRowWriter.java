package dev.fdrepair.workload.insurer;

import static dev.fdrepair.workload.SyllableNames.appendLowerCaseName;
import static dev.fdrepair.workload.SyllableNames.appendName;
import static dev.fdrepair.workload.insurer.CellFormats.encodeAll;
import static dev.fdrepair.workload.insurer.CellFormats.writeCents;
import static dev.fdrepair.workload.insurer.CellFormats.writeDate;
import static dev.fdrepair.workload.insurer.CellFormats.writeIdentifier;
import static dev.fdrepair.workload.insurer.CellFormats.writeNumber;

import dev.fdrepair.workload.KeyedRandom;
import dev.fdrepair.workload.RowBuffer;
import java.time.LocalDate;
import java.time.Month;
import java.util.Arrays;

/**
 * Writes the insurer's clean rows, cell by cell in column order. Immutable.
 *
 * <p>The first argument of each draw is its salt. Changing a salt or a bound changes the table that
 * a seed produces.
 */
final class CleanRowWriter {
  private static final int HOT_ZIP = 7;
  private static final int STATE_COUNT = 50;
  private static final int REGION_COUNT = 10;
  private static final int PRODUCT_LINE_COUNT = 8;
  private static final int PLAN_COUNT = 120;
  private static final int FEED_COUNT = 30;
  private static final int INVOICE_DAY_COUNT = 1_800;
  private static final int START_DAY_COUNT = 5_000;
  private static final int[] INSTALLMENT_COUNTS = {12, 4, 2, 1};
  private static final byte[][] SOURCE_SYSTEMS =
      encodeAll("mainframe", "crm", "portal", "broker-gateway");
  private static final byte[][] MONTHS =
      encodeAll(Arrays.stream(Month.values()).map(Month::name).toArray(String[]::new));
  private static final byte[][] GENDERS = encodeAll("F", "M");
  private static final byte[][] LANGUAGES = encodeAll("en", "es", "zh", "fr");
  private static final byte[][] DWELLING_TYPES =
      encodeAll("house", "apartment", "condo", "townhouse");
  private static final byte[][] TIMEZONES = encodeAll("Eastern", "Central", "Mountain", "Pacific");
  private static final byte[][] TIERS = encodeAll("basic", "bronze", "silver", "gold", "platinum");
  private static final byte[][] PRODUCT_LINES =
      encodeAll("auto", "home", "life", "health", "travel", "pet", "renters", "marine");
  private static final byte[][] SERVICE_LEVELS = encodeAll("standard", "priority", "concierge");
  private static final byte[][] CHANNELS = encodeAll("captive", "independent", "direct", "bank");
  private static final byte[][] PAYMENT_METHODS = encodeAll("ach", "card", "check", "wire");
  private static final byte[][] BILLING_CYCLES =
      encodeAll("monthly", "quarterly", "semiannual", "annual");

  /** The drawn values that several column ranges depend on. */
  private record Attributes(int zip, int plan, int tier, LocalDate birthDate) {
    int getState() {
      return zip % STATE_COUNT;
    }

    int getProductLine() {
      return plan % PRODUCT_LINE_COUNT;
    }

    int getPlanTier() {
      return plan * TIERS.length + tier;
    }
  }

  private final KeyedRandom random;
  private final long rowCount;
  private final InsurerParameters parameters;
  private final int zipCount;
  private final int agentsPerRegion;
  private final CellCache feeds = new CellCache(FEED_COUNT, CleanRowWriter::writeFeed);
  private final CellCache invoiceDates =
      new CellCache(INVOICE_DAY_COUNT, CleanRowWriter::writeInvoiceDates);
  private final CellCache startDates =
      new CellCache(START_DAY_COUNT, CleanRowWriter::writeStartDate);
  private final CellCache planTiers;

  CleanRowWriter(KeyedRandom random, long rowCount, InsurerParameters parameters) {
    this.random = random;
    this.rowCount = rowCount;
    this.parameters = parameters;
    this.zipCount = Math.clamp(rowCount / 200, 50, 41_000);
    this.agentsPerRegion = Math.clamp(rowCount / 2_000, 2, 50_000);
    this.planTiers = new CellCache(PLAN_COUNT * TIERS.length, this::writePlanTier);
  }

  void writeRow(long id, RowBuffer row) {
    RowEntities entities = RowEntities.findEntities(random, id, rowCount);
    Attributes attributes = drawAttributes(entities);
    row.clear();
    writeInvoice(row, id);
    writePolicy(row, entities.policy());
    writeCustomer(row, entities.customer(), attributes.birthDate());
    writeHousehold(row, entities.household(), attributes);
    writeGeography(row, attributes.zip());
    writeProduct(row, attributes);
    writeAgent(row, entities.policy(), attributes);
    writeAccount(row, entities.account(), attributes);
  }

  int getFeed(long id) {
    return random.drawInt(42, id, FEED_COUNT);
  }

  private Attributes drawAttributes(RowEntities entities) {
    double zipRank = random.drawDouble(2, entities.household());
    boolean isHotZip = random.drawDouble(1, entities.household()) < parameters.hotZipShare();
    double planRank = random.drawDouble(5, entities.policy());
    return new Attributes(
        isHotZip ? HOT_ZIP : (int) (zipRank * zipRank * zipCount),
        (int) (planRank * planRank * PLAN_COUNT),
        random.drawInt(6, entities.policy(), TIERS.length),
        LocalDate.ofEpochDay(-12_000L + random.drawInt(15, entities.customer(), 24_000)));
  }

  private void writeInvoice(RowBuffer row, long id) {
    writeNumber(row, id);
    writeCents(row, random.drawInt(21, id, 90_000));
    writeNumber(row, 1_790_000_000L + random.drawInt(22, id, 8_000_000));
    feeds.copyCells(row, getFeed(id));
    invoiceDates.copyCells(row, random.drawInt(13, id, INVOICE_DAY_COUNT));
  }

  private static void writeFeed(RowBuffer row, int feed) {
    row.append('F').appendDecimal(feed, 2).endCell();
    row.append(SOURCE_SYSTEMS[feed % SOURCE_SYSTEMS.length]).endCell();
  }

  private static void writeInvoiceDates(RowBuffer row, int day) {
    LocalDate invoiceDate = LocalDate.ofEpochDay(19_000L + day);
    writeDate(row, invoiceDate);
    writeDate(row, invoiceDate.plusDays(30));
    row.appendDecimal(invoiceDate.getYear(), 4).append('Q');
    writeNumber(row, (invoiceDate.getMonthValue() + 2) / 3);
  }

  private void writePolicy(RowBuffer row, long policy) {
    writeIdentifier(row.append('P'), 1, policy);
    startDates.copyCells(row, random.drawInt(14, policy, START_DAY_COUNT));
  }

  private static void writeStartDate(RowBuffer row, int day) {
    LocalDate startDate = LocalDate.ofEpochDay(14_000L + day);
    writeDate(row, startDate);
    row.append(MONTHS[startDate.getMonthValue() - 1]).endCell();
  }

  private void writeCustomer(RowBuffer row, long customer, LocalDate birthDate) {
    int firstName = random.drawInt(16, customer, 5_000);
    int lastName = 1_024 + random.drawInt(17, customer, 150_000);
    writeIdentifier(row.append('C'), 2, customer);
    appendName(row, firstName).endCell();
    appendName(row, lastName).endCell();
    writeDate(row, birthDate);
    row.appendDecimal(birthDate.getYear() / 10 * 10L, 4).append('s').endCell();
    row.append(GENDERS[random.drawInt(23, customer, 2)]).endCell();
    row.append(LANGUAGES[Math.max(0, random.drawInt(24, customer, 12) - 8)]).endCell();
    writeIdentifier(row, 3, customer);
    appendLowerCaseName(row, firstName).append('.');
    appendLowerCaseName(row, lastName).append('.').appendInRadix(customer, 36).append('@');
    writeEmailDomain(row, customer);
    writeEmailDomain(row, customer);
  }

  private void writeEmailDomain(RowBuffer row, long customer) {
    row.appendAscii("mail").appendDecimal(random.drawInt(18, customer, 40), 1);
    row.appendAscii(".example").endCell();
  }

  private void writeHousehold(RowBuffer row, long household, Attributes attributes) {
    int areaCode = 201 + attributes.getState() * 8 + random.drawInt(3, household, 8);
    long street = Math.floorMod(random.drawLong(20, household), 9_999L * 30_000);
    if (random.drawDouble(19, household) >= parameters.placeholderShare()) {
      writeIdentifier(row.appendDecimal(areaCode, 3).append('-'), 4, household);
    } else {
      row.endCell();
    }
    writeNumber(row, areaCode);
    appendName(row, 40L + random.drawInt(25, household, 12)).appendAscii(" Mobile").endCell();
    writeIdentifier(row.append('A'), 5, household);
    row.append(DWELLING_TYPES[random.drawInt(26, household, 4)]).endCell();
    row.appendDecimal(street % 9_999 + 1, 1).append(' ');
    appendName(row, street / 9_999).appendAscii(" St").endCell();
    row.appendDecimal(501 + attributes.zip() * 2L, 5).endCell();
    row.appendInRadix(random.drawLong(27, street * 41_000 + attributes.zip()) >>> 24, 32).endCell();
  }

  private void writeGeography(RowBuffer row, int zip) {
    int state = zip % STATE_COUNT;
    int city = zip / 100 * STATE_COUNT + state;
    int county = zip / 600 * STATE_COUNT + state;
    appendName(row, 1_024L + city).appendAscii("ville").endCell();
    appendName(row, 64L + county).appendAscii(" County").endCell();
    row.append((char) ('A' + state / 5)).append((char) ('K' + state % 5)).endCell();
    row.append('T').appendDecimal(getTerritory(zip), 4).endCell();
    row.append(TIMEZONES[state % TIMEZONES.length]).endCell();
    writeNumber(row.append('R'), state % REGION_COUNT);
    writeNumber(row.append('B'), getRiskBand(zip));
  }

  private void writePlanTier(RowBuffer row, int planTier) {
    int plan = planTier / TIERS.length;
    int tier = planTier % TIERS.length;
    int productLine = plan % PRODUCT_LINE_COUNT;
    row.appendAscii("PL").appendDecimal(plan, 3).endCell();
    row.append(TIERS[tier]).endCell();
    writeCents(row, getPremiumCents(planTier));
    writeNumber(row, 250L * (1 + random.drawInt(28, planTier, 20)));
    writeNumber(row, 50_000L * (1 + random.drawInt(29, planTier, 40)));
    row.append(PRODUCT_LINES[productLine]).endCell();
    appendName(row, 200L + plan).appendAscii(" Cover").endCell();
    appendName(row, 500L + productLine % 5).appendAscii(" Mutual").endCell();
    row.append(SERVICE_LEVELS[tier / 2]).endCell();
  }

  private void writeProduct(RowBuffer row, Attributes attributes) {
    int productLine = attributes.getProductLine();
    int birthDecade = attributes.birthDate().getYear() / 10;
    int riskBand = getRiskBand(attributes.zip());
    planTiers.copyCells(row, attributes.getPlanTier());
    row.appendAscii("FL")
        .appendDecimal(attributes.plan() * 50L + attributes.getState(), 5)
        .endCell();
    writeCents(row, 100 + random.drawInt(30, productLine * 50L + attributes.getState(), 400));
    writeCents(row, random.drawInt(31, riskBand * 8L + productLine, 3_000));
    writeCents(row, random.drawInt(32, birthDecade * 8L + productLine, 2_000));
  }

  private void writeAgent(RowBuffer row, long policy, Attributes attributes) {
    int region = attributes.getState() % REGION_COUNT;
    int agent = random.drawInt(8, policy, agentsPerRegion) * REGION_COUNT + region;
    int agency = agent / 120 * REGION_COUNT + region;
    int channel = random.drawInt(9, agency, 4);
    row.appendAscii("AG").appendDecimal(agent, 6).endCell();
    appendName(row, random.drawInt(33, agent, 5_000)).append(' ');
    appendName(row, random.drawInt(34, agent, 150_000)).endCell();
    writeIdentifier(row.append('L'), 6, agent);
    row.appendAscii("AY").appendDecimal(agency, 5).endCell();
    appendName(row, 2_000L + agency).appendAscii(" Agency").endCell();
    row.append(CHANNELS[channel]).endCell();
    writeCents(row, 500 + random.drawInt(35, channel * 8L + attributes.getProductLine(), 1_500));
  }

  private void writeAccount(RowBuffer row, long account, Attributes attributes) {
    int bank = (int) (Math.pow(random.drawDouble(10, account), 3) * zipCount / 4);
    int paymentMethod = random.drawInt(11, account, 4);
    int cycle = random.drawInt(12, account, 4);
    writeIdentifier(row.append('N'), 7, account);
    writeBank(row, bank);
    row.append(PAYMENT_METHODS[paymentMethod]).endCell();
    writeCents(row, paymentMethod * 125);
    writeNumber(row, 1L + random.drawInt(36, account, 28));
    row.append(BILLING_CYCLES[cycle]).endCell();
    writeNumber(row, INSTALLMENT_COUNTS[cycle]);
    writeCents(row, getPremiumCents(attributes.getPlanTier()) / INSTALLMENT_COUNTS[cycle]);
  }

  private static void writeBank(RowBuffer row, int bank) {
    writeIdentifier(row, 8, bank);
    appendName(row, 100L + bank / 3).appendAscii(" Bank").endCell();
  }

  private static int getTerritory(int zip) {
    return zip / 2_000 * STATE_COUNT + zip % STATE_COUNT;
  }

  private int getRiskBand(int zip) {
    return random.drawInt(4, getTerritory(zip), 9);
  }

  private int getPremiumCents(int planTier) {
    return 24_000 + 1_200 * random.drawInt(7, planTier, 400);
  }
}
