package dev.fdrepair.sql.statement;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.session.Settings;
import dev.fdrepair.sql.type.DateTimeText;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.Operand;
import dev.fdrepair.sql.type.SqlType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A condition without NOT, which the parser moves into the comparisons. Immutable. */
public sealed interface WhereClause {
  /** Returns the filter that matches where the condition is true, and not where it is unknown. */
  Filter toFilter(Columns columns, List<Datum> arguments, Settings settings);

  default Selection toSelection(Columns columns, List<Datum> arguments, Settings settings) {
    return new Selection(toFilter(columns, arguments, settings), isKeyOnly(columns));
  }

  static WhereClause ofConstant(boolean isTrue) {
    return new Junction(isTrue, List.of());
  }

  private static String normalizeTime(String text, Settings settings) {
    return DateTimeText.formatInstant(
        DateTimeText.parseInstant(text, settings.getTimeZone()), ZoneOffset.UTC);
  }

  private boolean isKeyOnly(Columns columns) {
    List<WhereClause> terms =
        this instanceof Junction junction && junction.isConjunction()
            ? junction.operands()
            : List.of(this);
    Set<Integer> remainingColumns = new HashSet<>(columns.getSchema().keyColumns());
    for (WhereClause term : terms) {
      if (!(term instanceof Membership membership)
          || membership.isNegated()
          || !remainingColumns.remove(columns.resolveColumn(membership.column()))) {
        return false;
      }
    }
    return remainingColumns.isEmpty();
  }

  /** AND or OR. */
  record Junction(boolean isConjunction, List<WhereClause> operands) implements WhereClause {
    @Override
    public Filter toFilter(Columns columns, List<Datum> arguments, Settings settings) {
      List<Filter> filters =
          Lists.transform(operands, operand -> operand.toFilter(columns, arguments, settings));
      return isConjunction ? Filter.allOf(filters) : Filter.anyOf(filters);
    }
  }

  /** IS NULL or IS NOT NULL. */
  record NullTest(String column, boolean isNegated) implements WhereClause {
    @Override
    public Filter toFilter(Columns columns, List<Datum> arguments, Settings settings) {
      String name = columns.resolveField(column).name();
      return isNegated ? Filter.isNotNull(name) : Filter.isNull(name);
    }
  }

  /** An order comparison, which is numeric if the bound or the column is a number. */
  record Comparison(
      String column, BiFunction<String, String, Filter> operator, Operand bound, boolean isNegated)
      implements WhereClause {
    @Override
    public Filter toFilter(Columns columns, List<Datum> arguments, Settings settings) {
      Field field = columns.resolveField(column);
      Datum datum = bound.evaluate(arguments);
      if (datum.text() == null) {
        return Filter.NONE;
      }
      boolean isTime = field.type() == SqlType.TIMESTAMPTZ;
      Filter filter =
          operator.apply(
              field.name(), isTime ? normalizeTime(datum.text(), settings) : datum.text());
      if (!isTime && (datum.isNumber() || field.type() != SqlType.TEXT)) {
        filter = filter.asNumeric();
      }
      return isNegated ? filter.negate() : filter;
    }
  }

  /**
   * Equality with any of {@code values}. A number equals every cell with that numeric value, except
   * in a key column, where it names the key that INSERT would store for it.
   */
  record Membership(String column, Function<List<Datum>, List<Datum>> values, boolean isNegated)
      implements WhereClause {
    @Override
    public Filter toFilter(Columns columns, List<Datum> arguments, Settings settings) {
      int index = columns.resolveColumn(column);
      Field field = columns.getFields().get(index);
      List<String> texts = new ArrayList<>();
      List<String> numbers = new ArrayList<>();
      for (Datum datum : values.apply(arguments)) {
        String text = datum.text();
        if (text != null) {
          switch (field.type()) {
            case TEXT ->
                (datum.isNumber() && !columns.getSchema().isKeyColumn(index) ? numbers : texts)
                    .add(text);
            case BIGINT -> texts.add(Long.toString(SqlType.parseBigint(text)));
            case DOUBLE -> numbers.add(text);
            case TIMESTAMPTZ -> texts.add(normalizeTime(text, settings));
            case BOOLEAN -> texts.add(SqlType.formatBoolean(SqlType.parseBoolean(text)));
          }
        } else if (isNegated) {
          return Filter.NONE;
        }
      }
      Filter filter = matchAny(field, texts).or(matchAny(field, numbers).asNumeric());
      return isNegated ? filter.negate() : filter;
    }

    private static Filter matchAny(Field field, List<String> values) {
      return values.isEmpty() ? Filter.NONE : Filter.in(field.name(), values);
    }
  }
}
