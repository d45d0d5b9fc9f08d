package dev.fdrepair.sql.plan;

import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The names that an expression can see: those of one FROM or WITH, and then its parent's. */
final class Scope {
  private final @Nullable Scope parent;
  private final List<Entry> entries;
  private final Map<String, CommonTable> commonTables = new HashMap<>(0);
  private final Repeatability repeatability;
  private boolean isCorrelated;

  /**
   * A column.
   *
   * @param table null for a column that USING has merged
   * @param needsQualifier whether only {@code table.name} and {@code table.*} refer to it
   */
  record Entry(@Nullable String table, String name, Term term, boolean needsQualifier) {
    /** Returns the term, and records that the statement reads it. */
    Term useTerm() {
      if (term instanceof Term.Column column && column.source() instanceof ScanSource scan) {
        scan.markReferenced(column.index());
      }
      return term;
    }
  }

  /** An item of WITH. */
  interface CommonTable {
    FromClause bindReference(QueryTree.Alias alias, Scope referringScope, boolean isOnlyItem);
  }

  Scope(@Nullable Scope parent, List<Entry> entries) {
    this.parent = parent;
    this.entries = entries;
    this.repeatability = parent == null ? new Repeatability() : parent.repeatability;
  }

  static Scope createRoot() {
    return new Scope(null, List.of());
  }

  Scope createChild() {
    return new Scope(this, List.of());
  }

  /** Whether a name has been resolved in an ancestor through this scope. */
  boolean isCorrelated() {
    return isCorrelated;
  }

  Repeatability getRepeatability() {
    return repeatability;
  }

  void markCorrelated() {
    markCorrelatedBelow(null);
  }

  /** Notes that this scope uses something that exists only inside the query of {@code ancestor}. */
  void markCorrelatedBelow(@Nullable Scope ancestor) {
    for (Scope scope = this; scope != null && !scope.equals(ancestor); scope = scope.parent) {
      scope.isCorrelated = true;
    }
  }

  /** Whether this scope's FROM has a table. */
  boolean readsTable() {
    return entries.stream()
        .anyMatch(entry ->
            entry
                .term()
                .contains(term ->
                    term instanceof Term.Column column
                        && column.source() instanceof ScanSource scan
                        && scan.getRelation().isTable()));
  }

  void addCommonTable(String name, CommonTable table) {
    commonTables.put(name, table);
  }

  @Nullable CommonTable findCommonTable(String name) {
    CommonTable table = commonTables.get(name);
    return table != null || parent == null ? table : parent.findCommonTable(name);
  }

  /** A qualifier's last part is the table or its alias. */
  List<Entry> expandWildcard(List<String> qualifier) {
    List<Entry> matches = entries.stream().filter(entry -> isVisible(entry, qualifier)).toList();
    if (matches.isEmpty()) {
      throw qualifier.isEmpty()
          ? new SqlException(SqlState.SYNTAX_ERROR, "SELECT * needs a FROM")
          : createMissingTableError(qualifier);
    }
    return matches;
  }

  /**
   * Returns the column of this scope with exactly this name, or else one in another letter case.
   */
  @Nullable Entry findOwnColumn(Expression.Name name) {
    Entry entry = findExactColumn(name);
    return entry != null ? entry : findUnique(name, name.name()::equalsIgnoreCase);
  }

  @Nullable Entry findExactColumn(Expression.Name name) {
    return findUnique(name, name.name()::equals);
  }

  Entry resolveColumn(Expression.Name name) {
    List<String> visibleNames = new ArrayList<>();
    for (Scope scope = this; scope != null; scope = scope.parent) {
      Entry entry = scope.findOwnColumn(name);
      if (entry != null) {
        scope.checkNoOuterMatch(name, entry);
        return entry;
      }
      scope.entries.stream()
          .filter(other -> isVisible(other, name.qualifier()))
          .map(Entry::name)
          .forEach(visibleNames::add);
      if (!name.qualifier().isEmpty() && !visibleNames.isEmpty()) {
        break;
      }
      scope.isCorrelated = true;
    }
    if (visibleNames.isEmpty() && !name.qualifier().isEmpty()) {
      throw createMissingTableError(name.qualifier());
    }
    throw new SqlException(
        SqlState.UNDEFINED_COLUMN,
        "column \"%s\" does not exist%s",
        name.name(),
        visibleNames.isEmpty()
            ? ""
            : "; the nearest name is \""
                + new ColumnMatcher(visibleNames).findNearestName(name.name())
                + "\"");
  }

  /**
   * PostgreSQL would take an outer column with exactly this name, while the author may mean {@code
   * entry}. Either guess can make a condition true for every row.
   */
  private void checkNoOuterMatch(Expression.Name name, Entry entry) {
    if (entry.name().equals(name.name()) || !name.qualifier().isEmpty()) {
      return;
    }
    for (Scope scope = parent; scope != null; scope = scope.parent) {
      if (scope.findExactColumn(name) != null) {
        throw new SqlException(
            SqlState.AMBIGUOUS_COLUMN,
            "column \"%s\" is ambiguous, because the outer query has that name and the subquery has \"%s\"; add its table",
            name.name(),
            entry.name());
      }
    }
  }

  private @Nullable Entry findUnique(Expression.Name name, Predicate<String> isMatch) {
    Entry match = null;
    for (Entry entry : entries) {
      if (isMatch.test(entry.name()) && isVisible(entry, name.qualifier())) {
        if (match != null) {
          throw new SqlException(
              SqlState.AMBIGUOUS_COLUMN,
              "column \"%s\" is ambiguous; add its table, or quote its exact name",
              name.name());
        }
        match = entry;
      }
    }
    return match;
  }

  private static boolean isVisible(Entry entry, List<String> qualifier) {
    return qualifier.isEmpty()
        ? !entry.needsQualifier()
        : qualifier.getLast().equals(entry.table());
  }

  private static SqlException createMissingTableError(List<String> qualifier) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE,
        "missing FROM-clause entry for table \"%s\"",
        String.join(".", qualifier));
  }
}
