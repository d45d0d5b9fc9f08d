package dev.fdrepair.core.table;

import java.time.Month;
import java.time.format.TextStyle;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The full and the abbreviated month names of common languages. */
final class MonthNames {
  private static final String LANGUAGES =
      "en cs da de el es fi fr hu id it nb nl pl pt ro ru sv tr uk";
  private static final Map<String, Integer> MONTHS_BY_NAME = indexNames();

  private MonthNames() {}

  /** Returns 1 to 12, or 0 if {@code name} is unknown. */
  static int parseMonth(String name) {
    return MONTHS_BY_NAME.getOrDefault(normalizeName(name), 0);
  }

  private static Map<String, Integer> indexNames() {
    // The German abbreviation of Windows is not in the JDK's locale data.
    Map<String, Integer> months = new HashMap<>(Map.of("MRZ", Month.MARCH.getValue()));
    for (String language : LANGUAGES.split(" ", -1)) {
      for (Month month : Month.values()) {
        for (TextStyle style : TextStyle.values()) {
          String name = month.getDisplayName(style, Locale.of(language));
          months.putIfAbsent(normalizeName(name), month.getValue());
        }
      }
    }
    return months;
  }

  private static String normalizeName(String name) {
    return name.replace(".", "").toUpperCase(Locale.ROOT);
  }
}
