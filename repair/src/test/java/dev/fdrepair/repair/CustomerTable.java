package dev.fdrepair.repair;

import com.google.common.base.Splitter;
import dev.fdrepair.core.table.CellOrigin;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A random table of policies, whose customers live in households with one phone and address. A
 * record maps column names to cells, in which "-" is NULL.
 */
final class CustomerTable {
  static final String NULL = "-";
  static final String NEWEST_DAY = "2027-01-02";
  static final List<String> PERSON_COLUMNS =
      List.of("first", "last", "birth", "email", "street", "zip");

  private static final String HEADER =
      "customer first last birth email phone street zip city feed day";
  private static final List<String> COLUMNS = Splitter.on(' ').splitToList(HEADER);
  private static final List<String> FIRST_NAMES =
      Splitter.on(' ')
          .splitToList(
              "James Mary Robert Patricia John Jennifer Michael Linda David Susan Joseph Sarah Karen Luis Priya Omar");
  private static final List<String> SYLLABLES =
      Splitter.on(' ')
          .splitToList(
              "ber wick son ham ford ley ton man berg dal mor kel lan tor bra gil har win ash cor fen gar hol");
  private static final List<String> FEEDS = List.of("north", "south", "east", "HQ");
  private static final int TOWN_COUNT = 30;

  final VersionedTable table;
  final SplittableRandom random;

  private final List<String> cities = new ArrayList<>();
  private int customerCount;

  /** Two zips that differ in their last digit share each city. */
  CustomerTable(long seed, String... ruleLines) {
    table = new VersionedTable(HEADER, ruleLines);
    random = new SplittableRandom(seed);
    IntStream.range(0, TOWN_COUNT).forEach(_ -> cities.add(drawWord()));
  }

  /** Gives the table's last rule, which must be zip -> city with a reference table, its values. */
  void setReferenceCities() {
    for (int town = 0; town < TOWN_COUNT; town++) {
      for (int offset = 0; offset < 2; offset++) {
        table.setReferenceValue(
            table.getRuleCount() - 1, formatZip(town, offset), cities.get(town));
      }
    }
  }

  private static String formatZip(int town, int offset) {
    return Integer.toString(10_000 + 2730 * town + offset);
  }

  /** Adds households, and gives {@code errorRate} of their rows a typo or a NULL. */
  void addHouseholds(int count, double errorRate) {
    for (int index = 0; index < count; index++) {
      Map<String, String> household = drawHousehold();
      for (int member = random.nextInt(1, 4); member > 0; member--) {
        Map<String, String> customer = drawCustomer(household);
        for (int policy = random.nextInt(1, 5); policy > 0; policy--) {
          String column = choose(List.of("first", "last", "birth", "email", "street", "city"));
          String error = random.nextInt(4) == 0 ? NULL : mistype(getCell(customer, column));
          addRows(1, random.nextDouble() < errorRate ? with(customer, column, error) : customer);
        }
      }
    }
  }

  Map<String, String> drawHousehold() {
    int town = random.nextInt(TOWN_COUNT);
    return Map.of(
        "last", drawWord(),
        "phone",
            "%d-%d-%d"
                .formatted(
                    random.nextInt(201, 990),
                    random.nextInt(200, 999),
                    random.nextInt(1000, 10_000)),
        "street", drawStreet(),
        "zip", formatZip(town, random.nextInt(2)),
        "city", cities.get(town));
  }

  Map<String, String> drawCustomer() {
    return drawCustomer(drawHousehold());
  }

  Map<String, String> drawCustomer(Map<String, String> household) {
    String first = choose(FIRST_NAMES);
    String email =
        "%s.%s%d@example.com".formatted(first, getCell(household, "last"), random.nextInt(100));
    return with(
        household,
        "customer",
        "C" + (100_000 + customerCount++),
        "first",
        first,
        "birth",
        LocalDate.of(1935, 1, 1).plusDays(random.nextInt(25_000)).toString(),
        "email",
        email.toLowerCase(Locale.ROOT));
  }

  String drawStreet() {
    return "%d %s %s"
        .formatted(random.nextInt(1, 3000), drawWord(), choose(List.of("St", "Ave", "Rd")));
  }

  /**
   * Adds rows with {@code record}, and a random feed and day unless it has them. Returns their
   * indexes.
   */
  List<Integer> addRows(int count, Map<String, String> record) {
    List<Integer> rows = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Map<String, String> cells = new HashMap<>(record);
      cells.putIfAbsent("feed", choose(FEEDS));
      cells.putIfAbsent("day", LocalDate.of(2026, 1, 1).plusDays(random.nextInt(360)).toString());
      rows.add(table.getRowCount());
      table.addRow(COLUMNS.stream().map(column -> getCell(cells, column)).toList());
    }
    return rows;
  }

  /** Writes the pairs of a column and a cell in {@code assignments} to one row. */
  void writeCells(CellOrigin origin, int row, String... assignments) {
    table.writeCells(origin, row, with(Map.of(), assignments));
  }

  List<String> getCells(int row, List<String> columns) {
    return columns.stream().map(column -> table.getCell(row, column)).toList();
  }

  <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String mistype(String text) {
    int index = random.nextInt(1, text.length());
    return text.substring(0, index)
        + (text.charAt(index) == 'x' ? 'z' : 'x')
        + text.substring(index + 1);
  }

  static String getCell(Map<String, String> record, String column) {
    return record.getOrDefault(column, NULL);
  }

  /** Returns {@code record} with the pairs of a column and a cell in {@code assignments}. */
  static Map<String, String> with(Map<String, String> record, String... assignments) {
    Map<String, String> result = new HashMap<>(record);
    for (int index = 0; index < assignments.length; index += 2) {
      result.put(assignments[index], assignments[index + 1]);
    }
    return result;
  }

  private String drawWord() {
    String word =
        choose(SYLLABLES) + choose(SYLLABLES) + (random.nextBoolean() ? choose(SYLLABLES) : "");
    return Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }
}
