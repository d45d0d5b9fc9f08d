package dev.fdrepair.sql.parse;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Operand;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import org.jspecify.annotations.Nullable;

/** Translates the leaves of JSqlParser's tree: names, literals, parameters and casts. */
final class ValueTranslator {
  private static final List<String> EXCLUDED_QUALIFIER = List.of("excluded");
  private static final Set<String> TEXT_TYPES = Template.splitWords("text varchar");
  private static final Set<String> INTEGER_TYPES =
      Template.splitWords("smallint int integer bigint int2 int4 int8");

  private final Template template;
  private final @Nullable Table source;

  /** {@code source} is the statement's only table, if it has one. */
  ValueTranslator(Template template, @Nullable Table source) {
    this.template = template;
    this.source = source;
  }

  RelationName getSourceName() {
    Table table = requireNonNull(source);
    template.checkEquivalent(
        table, new Table(table.getSchemaName(), table.getName()).withAlias(table.getAlias()));
    var _ = translateAlias(table.getAlias());
    String name = template.resolveName(table.getName());
    return table.getSchemaName() == null
        ? RelationName.ofTable(name)
        : new RelationName(template.resolveName(table.getSchemaName()), name);
  }

  Optional<String> translateAlias(@Nullable Alias alias) {
    if (alias == null) {
      return Optional.empty();
    }
    template.checkEquivalent(alias, new Alias(alias.getName(), alias.isUseAs()));
    return Optional.of(template.resolveName(alias.getName()));
  }

  /** Returns the name of a column of the statement's table. */
  String translateColumn(Expression expression) {
    if (!(removeParentheses(expression) instanceof Column column)) {
      throw template.createUnsupportedError(expression, "use a column");
    }
    checkQualifier(column.getTable());
    return getColumnName(column);
  }

  /** Returns the column's name if {@code expression} is {@code EXCLUDED.column}. */
  Optional<String> findExcludedColumn(Expression expression) {
    return removeParentheses(expression) instanceof Column column
            && resolveQualifier(column.getTable()).equals(EXCLUDED_QUALIFIER)
        ? Optional.of(getColumnName(column))
        : Optional.empty();
  }

  void checkQualifier(@Nullable Table qualifier) {
    List<String> parts = resolveQualifier(qualifier);
    if (!parts.isEmpty() && !refersToSource(parts)) {
      if (parts.equals(EXCLUDED_QUALIFIER)) {
        throw SqlException.ofUnsupported(
            "EXCLUDED outside a value of ON CONFLICT DO UPDATE SET",
            "repeat the inserted literal or parameter");
      }
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "missing FROM-clause entry for table \"%s\"",
          String.join(".", parts));
    }
  }

  Operand translateOperand(Expression expression) {
    return switch (removeParentheses(expression)) {
      case LongValue placeholder -> Operand.ofArgument((int) placeholder.getValue());
      case NullValue _ -> Operand.ofConstant(Datum.NULL);
      case BooleanValue flag -> Operand.ofConstant(Datum.ofText(Boolean.toString(flag.getValue())));
      case SignedExpression signed ->
          mapOperand(signed.getExpression(), ValueTranslator::negateNumber);
      case CastExpression cast -> mapOperand(cast.getLeftExpression(), translateCast(cast));
      default -> throw template.createUnsupportedError(expression, "use a literal or a parameter");
    };
  }

  List<Operand> translateOperands(Expression expression) {
    if (!(expression instanceof ParenthesedExpressionList<?> list) || list.isEmpty()) {
      throw template.createUnsupportedError(expression, "use a list of values");
    }
    return list.stream().map(this::translateOperand).toList();
  }

  static Expression removeParentheses(Expression expression) {
    return expression instanceof ParenthesedExpressionList<?> list && list.size() == 1
        ? removeParentheses(list.getFirst())
        : expression;
  }

  private String getColumnName(Column column) {
    template.checkEquivalent(column, new Column(column.getTable(), column.getColumnName()));
    return template.resolveName(column.getColumnName());
  }

  private List<String> resolveQualifier(@Nullable Table qualifier) {
    return qualifier == null
        ? List.of()
        : Splitter.on('.')
            .splitToStream(qualifier.getFullyQualifiedName())
            .map(template::resolveName)
            .toList();
  }

  private boolean refersToSource(List<String> qualifier) {
    if (source == null) {
      return false;
    }
    RelationName name = getSourceName();
    return qualifier.equals(List.of(translateAlias(source.getAlias()).orElse(name.name())))
        || qualifier.equals(List.of(name.schema(), name.name()));
  }

  private Operand mapOperand(Expression expression, UnaryOperator<Datum> function) {
    Operand operand = translateOperand(expression);
    return arguments -> function.apply(operand.evaluate(arguments));
  }

  private UnaryOperator<Datum> translateCast(CastExpression cast) {
    String placeholder = String.valueOf(cast.getColDataType());
    String type = Template.isName(placeholder) ? template.resolveName(placeholder) : "";
    if (TEXT_TYPES.contains(type)) {
      return datum -> Datum.ofText(datum.text());
    }
    if (INTEGER_TYPES.contains(type)) {
      return datum ->
          Datum.ofNumber(
              datum.text() == null ? null : Long.toString(SqlType.parseBigint(datum.text())));
    }
    throw template.createUnsupportedError(cast, "cast to text or bigint");
  }

  private static Datum negateNumber(Datum datum) {
    String text = datum.text();
    if (text == null) {
      return datum;
    }
    if (!datum.isNumber()) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, "the operand of - is not a number");
    }
    return Datum.ofNumber(text.startsWith("-") ? text.substring(1) : "-" + text);
  }
}
