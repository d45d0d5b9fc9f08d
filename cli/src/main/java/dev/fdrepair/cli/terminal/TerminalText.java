package dev.fdrepair.cli.terminal;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats cells and numbers for a terminal. */
public final class TerminalText {
  /** Control characters, line separators and the bidirectional overrides that reorder a line. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

  /**
   * Characters that print as nothing or as an ordinary space, and accents that are not composed.
   */
  private static final Pattern INVISIBLE_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}\\x{0300}-\\x{036F}\\x{FE00}-\\x{FE0F}&&[^ ]]");

  private TerminalText() {}

  /** Replaces each character that a terminal would interpret with a visible escape sequence. */
  public static String escapeControls(String text) {
    return escapeMatches(CONTROL_CHARACTER, text);
  }

  /**
   * Like {@link #escapeControls}, but also shows the differences between values that look alike.
   */
  public static String escapeInvisible(String text) {
    return escapeMatches(INVISIBLE_CHARACTER, text);
  }

  /** Escapes each line's control characters, and ends each line with a line feed. */
  public static String joinLines(List<String> lines) {
    return lines.stream().map(line -> escapeControls(line) + "\n").collect(joining());
  }

  /** Like {@link #escapeControls}, but keeps line breaks and tabs. */
  public static String escapeDocument(String text) {
    return text.lines()
        .map(line ->
            Splitter.on('\t')
                .splitToStream(line)
                .map(TerminalText::escapeControls)
                .collect(joining("\t")))
        .collect(joining("\n"));
  }

  /** Formats a cell as an SQL literal, so that NULL, 'NULL' and '' are distinct. */
  public static String quoteCell(@Nullable String cell) {
    return cell == null ? "NULL" : "'" + escapeInvisible(cell.replace("'", "''")) + "'";
  }

  /** Formats a number with thousands separators. */
  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** Formats a number and a noun with a regular plural, such as "1 row" or "2,000 rows". */
  public static String formatCount(long count, String noun) {
    return formatCount(count) + " " + noun + (count == 1 ? "" : "s");
  }

  public static String formatSeconds(double seconds) {
    return String.format(Locale.ROOT, "%.2f s", seconds);
  }

  /** Formats a time as ISO 8601 in UTC, to the second. */
  public static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Formats a share from 0 to 1 as a percentage. */
  public static String formatShare(double share) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * share);
  }

  /** Formats a probability, rounded down, so that only certainty prints as 1. */
  public static String formatConfidence(double confidence) {
    return BigDecimal.valueOf(confidence).setScale(3, RoundingMode.DOWN).toPlainString();
  }

  private static String escapeMatches(Pattern pattern, String text) {
    return pattern
        .matcher(text)
        .replaceAll(match ->
            Matcher.quoteReplacement(
                match
                    .group()
                    .chars()
                    .mapToObj(unit -> escapeCharacter((char) unit))
                    .collect(joining())));
  }

  private static String escapeCharacter(char character) {
    return switch (character) {
      case '\n' -> "\\n";
      case '\r' -> "\\r";
      case '\t' -> "\\t";
      default -> "\\u" + HexFormat.of().toHexDigits(character);
    };
  }
}
