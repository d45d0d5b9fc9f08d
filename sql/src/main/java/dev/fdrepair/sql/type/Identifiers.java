package dev.fdrepair.sql.type;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import java.util.regex.Pattern;

/** Names as SQL writes them. */
public final class Identifiers {
  /** The words that are a column, a table or an alias only in double quotes. */
  public static final ImmutableSet<String> RESERVED_WORDS =
      ImmutableSet.copyOf(
          Splitter.on(' ')
              .split(
                  """
                  all and any array as asc between case cast collate cross default desc distinct do \
                  else end except false fetch for from full group having ilike in inner intersect \
                  into is isnull join lateral left like limit natural not notnull null offset on \
                  only or order returning right select similar some table tablesample then true \
                  union using when where window with\
                  """));

  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  private Identifiers() {}

  /** Whether {@code name} consists of lower-case letters, digits and underscores. */
  public static boolean isWord(String name) {
    return PLAIN_NAME.matcher(name).matches();
  }

  /** Adds double quotes where they are required. */
  public static String quoteName(String name) {
    return isWord(name) && !RESERVED_WORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Inverts {@link #quoteName}. */
  public static String unquoteName(String text) {
    return text.length() > 1 && text.startsWith("\"") && text.endsWith("\"")
        ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
        : Ascii.toLowerCase(text);
  }
}
