package dev.fdrepair.core.table;

import com.google.common.collect.ImmutableSetMultimap;
import java.time.DayOfWeek;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of a possible date without its weekday, ordinal suffixes and unit names.
 *
 * @param weekdays the days that the removed weekday name can denote, or empty if there was none
 */
record DateText(String text, Set<DayOfWeek> weekdays) {
  private static final Pattern LEADING_WORD = Pattern.compile("([\\p{L}-]{2,13}+)\\.?,? ");

  /** The first rule that matches a prefix of the text applies. */
  private static final List<RewriteRule> RULES =
      List.of(
          // 2026年1月31日
          new RewriteRule("(\\d{4}) ?[年년] ?(\\d\\d?) ?[月월] ?(\\d\\d?) ?[日일]", "$1/$2/$3"),
          // 2026年1月, 2026M01
          new RewriteRule("(\\d{4})(?: ?[年년] ?|-?M)(\\d\\d?) ?[月월]?$", "$1/$2"),
          // 31st of January 2026, 31 de enero de 2026
          new RewriteRule("(\\d\\d?)(?:st|nd|rd|th|er| de) (?:of )?(\\p{L}++)(?: de)?", "$1 $2"),
          // January 31st, 2026
          new RewriteRule("(\\p{L}++\\.? \\d\\d?)(?:st|nd|rd|th)(?=,? \\d)", "$1"),
          // enero de 2026; January, 2026; Jan '26
          new RewriteRule("(\\p{L}++)(?:(?: de|,) (?=\\d{4})| ?')(\\d++)$", "$1 $2"),
          // 2026-JAN, and 26-Jan, which a spreadsheet writes for Jan-26. 26-MAR can be a code.
          new RewriteRule(
              "(\\d{4}|\\d\\d(?=.[A-Z][a-z]))[- ](" + MonthNames.ENGLISH_ABBREVIATION + ")$",
              "$2-$1"),
          // Jan 31 10:00:00 UTC 2026
          new RewriteRule(
              "(\\p{L}{3}) ++(\\d\\d?) ([\\d:]{8})(?: UTC| GMT)? (\\d{4})$", "$1 $2 $4 $3"),
          // 31 Jan 2026 10:00:00 GMT
          new RewriteRule("(\\d[^:]*+:[\\d:.]++) (?:UTC|GMT)$", "$1"),
          // 2026. 01. 31., 31.1.2026., 31 января 2026 г.
          new RewriteRule(
              "(\\d{4}(?:\\. ?\\d\\d?){2}|\\d\\d?[. ].{2,12}\\d{4})(?:\\h?[гр])?\\.$", "$1"));

  private record RewriteRule(Pattern pattern, String replacement) {
    RewriteRule(String regex, String replacement) {
      this(Pattern.compile(regex), replacement);
    }
  }

  /** The result has {@code original} as its text if there is nothing to remove. */
  static DateText normalizeText(String original) {
    Matcher match = LEADING_WORD.matcher(original);
    Set<DayOfWeek> weekdays =
        match.lookingAt()
            ? WeekdayNames.DAYS_BY_NAME.get(MonthNames.normalizeName(match.group(1)))
            : Set.of();
    String text = weekdays.isEmpty() ? original : original.substring(match.end());
    for (RewriteRule rule : RULES) {
      match = rule.pattern.matcher(text);
      if (match.lookingAt()) {
        return new DateText(match.replaceFirst(rule.replacement), weekdays);
      }
    }
    return new DateText(text, weekdays);
  }

  /** Loads the locale data on first use. */
  private static final class WeekdayNames {
    static final ImmutableSetMultimap<String, DayOfWeek> DAYS_BY_NAME = indexNames();

    private static ImmutableSetMultimap<String, DayOfWeek> indexNames() {
      ImmutableSetMultimap.Builder<String, DayOfWeek> days = ImmutableSetMultimap.builder();
      for (String language : MonthNames.LANGUAGES.split(" ", -1)) {
        for (DayOfWeek day : DayOfWeek.values()) {
          for (TextStyle style : TextStyle.values()) {
            days.put(MonthNames.normalizeName(day.getDisplayName(style, Locale.of(language))), day);
          }
        }
      }
      return days.build();
    }
  }
}
