package dev.fdrepair.sql.plan;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.type.Spellings;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Turns a condition into a shard's {@link Filter}, which can use keys and indexes. */
final class FilterConverter {
  private static final int MAX_DEPTH = RowLimits.MAX_FILTER_DEPTH - 2;

  private final ScanSource source;
  private int termCount;

  FilterConverter(ScanSource source) {
    this.source = source;
  }

  int getTermCount() {
    return termCount;
  }

  /** Returns the filter that matches where the condition, or its negation, is true. */
  @Nullable Filter convert(Term condition, boolean isNegated) {
    termCount++;
    if (condition instanceof Term.Constant constant) {
      return SqlType.formatBoolean(!isNegated).equals(constant.text()) ? Filter.ALL : Filter.NONE;
    }
    if (!(condition instanceof Term.Call call) || call.depth() > MAX_DEPTH) {
      return null;
    }
    Operator operator = call.operator();
    List<Term> operands = call.operands();
    if (operator.equals(Operator.NOT)) {
      return convert(operands.getFirst(), !isNegated);
    }
    if (operator.equals(Operator.AND) || operator.equals(Operator.OR)) {
      return convertJunction(operands, operator.equals(Operator.AND) != isNegated, isNegated);
    }
    if (operator.equals(Operator.IS_NULL)
        && operands.getFirst() instanceof Term.Column column
        && isOwn(column)) {
      return isNegated ? Filter.isNotNull(getName(column)) : Filter.isNull(getName(column));
    }
    if (operator.equals(Operator.IN)) {
      return convertComparison(
          operands.getFirst(), operands.subList(1, operands.size()), Filter::in, isNegated, true);
    }
    if (operator.equals(Operator.LESS)) {
      return operands.getFirst() instanceof Term.Constant
          ? convertComparison(
              operands.getLast(),
              operands.subList(0, 1),
              (name, bound) -> Filter.greaterThan(name, bound.getFirst()),
              isNegated,
              false)
          : convertComparison(
              operands.getFirst(),
              operands.subList(1, 2),
              (name, bound) -> Filter.lessThan(name, bound.getFirst()),
              isNegated,
              false);
    }
    return null;
  }

  private @Nullable Filter convertJunction(
      List<Term> operands, boolean isConjunction, boolean isNegated) {
    List<Filter> filters = new ArrayList<>();
    for (Term operand : operands) {
      Filter filter = convert(operand, isNegated);
      if (filter == null) {
        return null;
      }
      filters.add(filter);
    }
    return isConjunction ? Filter.allOf(filters) : Filter.anyOf(filters);
  }

  private @Nullable Filter convertComparison(
      Term subject,
      List<Term> values,
      BiFunction<String, List<String>, Filter> factory,
      boolean isNegated,
      boolean isEquality) {
    if (subject instanceof Term.Call call
        && call.operator().equals(TextConversions.COMPARE_NUMBER)) {
      return convertComparison(
          TextConversions.tryParseNumeric(call.operands().getFirst(), "="),
          call.operands().subList(1, 2),
          factory,
          isNegated,
          isEquality);
    }
    if (subject instanceof Term.Call call
        && (call.operator().equals(TextConversions.TRY_BOOLEAN)
            || call.operator().equals(TextConversions.TRY_UUID))) {
      return isEquality ? convertSpellings(call, values, isNegated) : null;
    }
    boolean isNumeric =
        subject instanceof Term.Call call && TextConversions.TRY_NUMERICS.contains(call.operator());
    if (!((isNumeric ? subject.operands().getFirst() : subject) instanceof Term.Column column)
        || !isOwn(column)
        || !(column.type().isString() || (isEquality && hasUniqueText(column.type())))) {
      return null;
    }
    List<String> texts = new ArrayList<>(values.size());
    for (Term value : values) {
      if (!(value instanceof Term.Constant constant)) {
        return null;
      }
      String text = constant.text();
      if (text != null) {
        // A literal such as 007 is as the client wrote it.
        texts.add(column.type().isString() ? text : Long.toString(Long.parseLong(text)));
      }
    }
    if (texts.isEmpty() || (isNegated && texts.size() < values.size())) {
      return Filter.NONE;
    }
    Filter filter = factory.apply(getName(column), texts);
    filter = isNumeric ? filter.asNumeric() : filter;
    return isNegated ? filter.negate() : filter;
  }

  /** No filter tells the other UUIDs from the cells that are none. */
  private @Nullable Filter convertSpellings(Term subject, List<Term> values, boolean isNegated) {
    if (!(subject.operands().getFirst() instanceof Term.Column column)
        || !isOwn(column)
        || (isNegated && (subject.type() != SqlType.BOOLEAN || values.size() != 1))) {
      return null;
    }
    List<String> spellings = new ArrayList<>();
    for (Term value : values) {
      if (!(value instanceof Term.Constant constant)) {
        return null;
      }
      String text = constant.text();
      if (text != null) {
        spellings.addAll(
            Spellings.listSpellings(
                isNegated ? SqlType.formatBoolean(!SqlType.parseBoolean(text)) : text,
                subject.type()));
      }
    }
    return spellings.isEmpty() ? Filter.NONE : Filter.in(getName(column), spellings);
  }

  private static boolean hasUniqueText(SqlType type) {
    return type == SqlType.BIGINT || type == SqlType.OID;
  }

  private boolean isOwn(Term.Column column) {
    return column.source().equals(source);
  }

  private String getName(Term.Column column) {
    return source.getSchema().getColumnName(column.index());
  }
}
