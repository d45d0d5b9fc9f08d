package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.Rule;
import java.util.ArrayList;
import java.util.List;

/** Selects the rows of one group of a rule. */
public final class GroupFilter {
  private GroupFilter() {}

  /** {@code key} has the determinant's values, in schema order. */
  public static Filter createFilter(Schema schema, Rule rule, List<Value> key) {
    List<Filter> filters = new ArrayList<>();
    filters.add(Filter.matchCells(Lists.transform(rule.determinant(), schema::getColumnName), key));
    for (ColumnPredicate condition : rule.conditions()) {
      String column = schema.getColumnName(condition.column());
      List<String> values = Lists.transform(condition.values(), Value::toString);
      filters.add(
          switch (condition.operator()) {
            case IN -> Filter.in(column, values);
            case NOT_IN ->
                values.isEmpty()
                    ? Filter.isNotNull(column)
                    : Filter.isNotNull(column).and(Filter.in(column, values).negate());
            case IS_NULL -> Filter.isNull(column);
          });
    }
    return Filter.allOf(filters);
  }
}
