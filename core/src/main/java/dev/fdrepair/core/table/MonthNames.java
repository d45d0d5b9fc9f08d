package dev.fdrepair.core.table;

import java.time.Month;
import java.time.format.TextStyle;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The full and the abbreviated month names of common languages. */
final class MonthNames {
  static final String LANGUAGES = "en cs da de el es fi fr hu id it nb nl pl pt ro ru sv tr uk";
  static final String ENGLISH_ABBREVIATION = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";

  /** A longer prefix of a code is unlikely to be a month name by chance. */
  static final int MAX_CODE_PREFIX_LENGTH = 4;

  /** Only their long names are indexed. Croatian is absent: its October is the Polish November. */
  private static final String LONG_NAME_LANGUAGES = "bg ca et is lt lv sk sl sr";

  private static final Map<String, Integer> MONTHS_BY_NAME = indexNames();

  private MonthNames() {}

  /** Returns 1 to 12, or 0 if {@code name} is unknown. */
  static int parseMonth(String name) {
    return MONTHS_BY_NAME.getOrDefault(normalizeName(name), 0);
  }

  private static Map<String, Integer> indexNames() {
    // The German abbreviation of Windows is not in the JDK's locale data.
    Map<String, Integer> months = new HashMap<>(Map.of("MRZ", Month.MARCH.getValue()));
    addNames(months, LANGUAGES, 1);
    addNames(months, LONG_NAME_LANGUAGES, MAX_CODE_PREFIX_LENGTH + 1);
    return months;
  }

  private static void addNames(Map<String, Integer> months, String languages, int minLength) {
    for (String language : languages.split(" ", -1)) {
      for (Month month : Month.values()) {
        for (TextStyle style : TextStyle.values()) {
          String name = normalizeName(month.getDisplayName(style, Locale.of(language)));
          if (name.length() >= minLength) {
            months.putIfAbsent(name, month.getValue());
          }
        }
      }
    }
  }

  static String normalizeName(String name) {
    return name.replace(".", "").toUpperCase(Locale.ROOT);
  }
}
