package dev.fdrepair.core.rules;

import com.google.common.collect.Streams;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a reference table that have the names of a rule's columns.
 *
 * @param conditions the rule's conditions on those columns that the reference table also has
 */
public record ReferenceColumns(
    List<Integer> determinant, int dependent, List<ColumnPredicate> conditions) {
  /**
   * Resolves {@code rule}, a rule of {@code schema}, against its reference table.
   *
   * @param referenceSchema null if that table does not exist
   * @throws FdRepairException INVALID_RULES if the table or one of its columns is missing
   */
  public static ReferenceColumns resolveColumns(
      Rule rule, Schema schema, @Nullable Schema referenceSchema) {
    if (referenceSchema == null) {
      throw createError(rule, "does not exist; load it first");
    }
    var matcher = new ColumnMatcher(referenceSchema.columnNames());
    List<ColumnPredicate> conditions = new ArrayList<>();
    for (ColumnPredicate condition : rule.conditions()) {
      List<Integer> matches = matcher.findMatches(schema.getColumnName(condition.column()));
      if (matches.size() == 1) {
        conditions.add(
            new ColumnPredicate(matches.getFirst(), condition.operator(), condition.values()));
      }
    }
    return new ReferenceColumns(
        rule.determinant().stream()
            .map(column -> resolveColumn(rule, schema.getColumnName(column), matcher))
            .toList(),
        resolveColumn(rule, schema.getColumnName(rule.dependent()), matcher),
        conditions);
  }

  /** Returns an INVALID_RULES error whose {@code problem} is said of the reference table. */
  public static FdRepairException createError(Rule rule, String problem) {
    return new FdRepairException(
        ErrorCode.INVALID_RULES,
        "%s: reference table \"%s\" %s"
            .formatted(rule.toMessageSubject(), rule.referenceTable(), problem));
  }

  public Stream<Integer> streamColumns() {
    return Streams.concat(
        determinant.stream(),
        Stream.of(dependent),
        conditions.stream().map(ColumnPredicate::column));
  }

  private static int resolveColumn(Rule rule, String name, ColumnMatcher matcher) {
    List<Integer> matches = matcher.findMatches(name);
    if (matches.size() != 1) {
      throw createError(
          rule,
          "has no column \"%s\"; the nearest name is %s"
              .formatted(name, RulesFormatter.formatName(matcher.findNearestName(name))));
    }
    return matches.getFirst();
  }
}
