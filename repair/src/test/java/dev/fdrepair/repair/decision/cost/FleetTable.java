package dev.fdrepair.repair.decision.cost;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import dev.fdrepair.repair.VersionedTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/**
 * A table for tests of cost terms. Vehicle n has three rows, the key Vn, three identifiers, one of
 * four colors, and driver Dn, who has two identifiers.
 */
final class FleetTable {
  static final int VEHICLE_COUNT = 200;

  /** The index of the first row that a test adds. */
  static final int ADDED_ROW = 3 * VEHICLE_COUNT;

  private static final String HEADER = "vehicle plate chassis policy color driver name license";

  /** Matches "#n", which stands for the column's value in vehicle n. */
  private static final Pattern REFERENCE = Pattern.compile("#\\d+");

  private FleetTable() {}

  /**
   * Returns the table with the rows of {@code addedRows}, which are separated by semicolons. Such a
   * row is "N column=value ...": vehicle N, which need not be in the table, with changed cells.
   */
  static VersionedTable createTable(String addedRows, String... furtherRules) {
    String[] rules = {
      "vehicle -> plate, chassis, policy, color, driver", "driver -> name, license"
    };
    var table =
        new VersionedTable(HEADER, ObjectArrays.concat(rules, furtherRules, String.class))
            .addRows(ADDED_ROW, row -> String.join(" ", createCells(row / 3).values()));
    for (String text : Splitter.on(';').trimResults().omitEmptyStrings().split(addedRows)) {
      var words = Splitter.on(' ').splitToList(text);
      Map<String, String> cells = createCells(Integer.parseInt(words.getFirst()));
      for (String assignment : words.subList(1, words.size())) {
        var parts = Splitter.on('=').splitToList(assignment);
        String value = parts.getLast();
        cells.put(
            parts.getFirst(),
            REFERENCE.matcher(value).matches()
                ? getCell(Integer.parseInt(value.substring(1)), parts.getFirst())
                : value);
      }
      table.addRows(String.join(" ", cells.values()));
    }
    return table;
  }

  static String getCell(int vehicle, String column) {
    return createCells(vehicle).get(column);
  }

  private static Map<String, String> createCells(int vehicle) {
    var random = new SplittableRandom(vehicle);
    Map<String, String> cells = new LinkedHashMap<>();
    for (String column : Splitter.on(' ').split(HEADER)) {
      cells.put(column, Long.toString(random.nextLong(100_000_000_000L, 1_000_000_000_000L)));
    }
    cells.put("vehicle", "V" + vehicle);
    cells.put("color", new String[] {"red", "blue", "white", "gray"}[vehicle % 4]);
    cells.put("driver", "D" + vehicle);
    return cells;
  }
}
