package dev.fdrepair.sql.catalog;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.session.Query;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes psql's catalog queries by their text. They join system tables that do not exist here,
 * but psql reads their results by position, so each has a fixed translation.
 */
public final class PsqlCatalog {
  private static final int MAX_QUERY_LENGTH = 2_000;
  private static final List<Shape> SHAPES =
      List.of(
          new Shape(
              "n.nspname as \"Schema\", c.relname as \"Name\", CASE c.relkind",
              "as \"Owner\"",
              List.of("Schema", "Name", "Type", "Owner"),
              CatalogEntry::formatListing),
          new Shape(
              "c.oid, n.nspname,",
              "c.relname",
              List.of("oid", "nspname", "relname"),
              CatalogEntry::formatIdentity),
          new Shape(
              "c.relchecks, c.relkind, c.relhasindex,",
              "am.amname",
              createUnnamedColumns(15),
              CatalogEntry::formatProperties),
          new Shape(
              "a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod), (SELECT",
              "a.attgenerated",
              createUnnamedColumns(7),
              CatalogEntry::formatColumns),
          new Shape(
              "c2.relname, i.indisprimary, i.indisunique, i.indisclustered,",
              "",
              createUnnamedColumns(13),
              CatalogEntry::formatPrimaryKey));

  /** Policies, extended statistics, publications and inheritance, of which no table has any. */
  private static final Pattern EMPTY_CATALOG_QUERY =
      Pattern.compile(
          "SELECT (?:pol\\.polname, pol\\.polpermissive|oid, stxrelid::|pubname , NULL , NULL FROM|c\\.oid::pg_catalog\\.regclass[^;]*pg_catalog\\.pg_inherits i WHERE)[^;]*;?");

  private PsqlCatalog() {}

  public static Optional<Statement> findQuery(String sql) {
    if (sql.length() > MAX_QUERY_LENGTH || !sql.contains("FROM pg_catalog.pg_")) {
      return Optional.empty();
    }
    String query = CharMatcher.whitespace().trimAndCollapseFrom(sql, ' ');
    if (EMPTY_CATALOG_QUERY.matcher(query).matches()) {
      return Optional.of(new CatalogQuery(createUnnamedColumns(1), _ -> List.of()));
    }
    return SHAPES.stream().flatMap(shape -> shape.matchQuery(query).stream()).findFirst();
  }

  private static List<String> createUnnamedColumns(int count) {
    return Collections.nCopies(count, "?column?");
  }

  /** Returns the rows that a query has for one table or view. */
  private interface EntryFormatter {
    List<List<@Nullable Value>> formatEntry(CatalogEntry entry);
  }

  private record Shape(Pattern pattern, List<String> columnNames, EntryFormatter formatter) {
    Shape(
        String selectListStart,
        String selectListEnd,
        List<String> columnNames,
        EntryFormatter formatter) {
      this(
          Pattern.compile(
              "SELECT %s[^;]*%s FROM pg_catalog\\.pg_(?:class c|attribute a)[^;]* WHERE ([^;]*?)(?: ORDER BY [\\w., ]+)?;"
                  .formatted(Pattern.quote(selectListStart), Pattern.quote(selectListEnd))),
          columnNames,
          formatter);
    }

    Optional<Statement> matchQuery(String query) {
      Matcher matcher = pattern.matcher(query);
      if (!matcher.matches()) {
        return Optional.empty();
      }
      Predicate<CatalogEntry> filter = CatalogFilter.parseWhere(matcher.group(1));
      return Optional.of(
          new CatalogQuery(
              columnNames, entry -> filter.test(entry) ? formatter.formatEntry(entry) : List.of()));
    }
  }

  private record CatalogQuery(List<String> columnNames, EntryFormatter formatter) implements Query {
    @Override
    public List<Field> describeResult(Session session, List<Datum> arguments) {
      return Lists.transform(columnNames, Field::ofText);
    }

    @Override
    public Result.Rows execute(Session session, List<Datum> arguments) {
      List<List<@Nullable Value>> rows = new ArrayList<>();
      CatalogEntry.listEntries(session.getClient())
          .forEach(entry -> rows.addAll(formatter.formatEntry(entry)));
      return new Result.Rows("SELECT", describeResult(session, arguments), RowStream.of(rows));
    }
  }
}
