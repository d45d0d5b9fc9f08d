package dev.fdrepair.sql.catalog;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.type.SqlException;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates the conditions that psql puts into the WHERE clause of a catalog query. */
final class CatalogFilter {
  /** Bounds the backtracking of a name pattern. */
  private static final int MAX_WILDCARDS = 3;

  private static final Pattern OID = Pattern.compile("(?:c\\.oid|a\\.attrelid) = '(\\d+)'");
  private static final Pattern KINDS = Pattern.compile("c\\.relkind IN \\(([\\w',]+)\\)");
  private static final Pattern NAME =
      Pattern.compile(
          "(c\\.relname|n\\.nspname) OPERATOR\\(pg_catalog\\.~\\) E?'\\^\\(([^']*)\\)\\$' COLLATE pg_catalog\\.default");
  private static final Pattern NAME_PATTERN_ELEMENT =
      Pattern.compile(
          "(?<wildcard>\\.\\*?|\\|)|(?<operator>[\\[\\](){}+?*])|(?:\\\\\\\\)?(?<literal>.)");
  private static final Pattern ALWAYS_TRUE =
      Pattern.compile(
          "n\\.nspname (?:<> '(?:pg_catalog|information_schema)'|!~ '\\^pg_toast')|a\\.attnum > 0|NOT a\\.attisdropped|c\\.oid = i\\.indrelid|i\\.indexrelid = c2\\.oid");

  private CatalogFilter() {}

  /** Throws unless every condition of {@code where} is one that psql generates. */
  static Predicate<CatalogEntry> parseWhere(String where) {
    List<Predicate<CatalogEntry>> conditions =
        Splitter.on(" AND ").splitToStream(where).map(CatalogFilter::parseCondition).toList();
    return entry -> conditions.stream().allMatch(condition -> condition.test(entry));
  }

  private static Predicate<CatalogEntry> parseCondition(String condition) {
    Matcher matcher = ALWAYS_TRUE.matcher(condition);
    if (matcher.matches()) {
      return _ -> true;
    }
    if (condition.equals("pg_catalog.pg_table_is_visible(c.oid)")) {
      return CatalogEntry::isTable;
    }
    if (matcher.usePattern(OID).matches()) {
      return entry -> Long.toString(entry.oid()).equals(matcher.group(1));
    }
    if (matcher.usePattern(KINDS).matches()) {
      return entry -> matcher.group(1).contains("'" + entry.getKind() + "'");
    }
    if (matcher.usePattern(NAME).matches()) {
      Predicate<String> pattern = compileNamePattern(matcher.group(2));
      boolean isSchema = matcher.group(1).equals("n.nspname");
      return entry -> pattern.test(isSchema ? entry.name().schema() : entry.name().name());
    }
    throw SqlException.ofUnsupported("the catalog condition " + condition);
  }

  /** psql has translated {@code *} and {@code ?} into a regular expression. */
  private static Predicate<String> compileNamePattern(String pattern) {
    RowLimits.checkLimit(
        "the number of * in the name pattern", CharMatcher.is('*').countIn(pattern), MAX_WILDCARDS);
    return Pattern.compile(
            NAME_PATTERN_ELEMENT
                .matcher(pattern)
                .replaceAll(element -> {
                  if (element.group("operator") != null) {
                    throw SqlException.ofUnsupported(
                        "the operator " + element.group() + " in a name pattern");
                  }
                  return Matcher.quoteReplacement(
                      element.group("wildcard") != null
                          ? element.group()
                          : Pattern.quote(element.group("literal")));
                }))
        .asMatchPredicate();
  }
}
