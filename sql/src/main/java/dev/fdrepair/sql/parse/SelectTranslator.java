package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.statement.Output;
import dev.fdrepair.sql.statement.SelectStatement;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Operand;
import java.util.Optional;
import java.util.stream.Collectors;
import net.sf.jsqlparser.expression.AllValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import net.sf.jsqlparser.statement.select.Limit;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;

/** Translates JSqlParser's tree of a SELECT. */
record SelectTranslator(Template template, ValueTranslator values) {
  static SelectStatement translateSelect(Template template, PlainSelect select) {
    Table table = select.getFromItem() instanceof Table source ? source : null;
    var rebuilt =
        new PlainSelect()
            .withSelectItems(select.getSelectItems())
            .withFromItem(table)
            .withWhere(table == null ? null : select.getWhere());
    Expression limit = select.getLimit() == null ? null : select.getLimit().getRowCount();
    if (limit != null) {
      rebuilt.setLimit(new Limit().withRowCount(limit));
    }
    template.checkEquivalent(select, rebuilt);
    var values = new ValueTranslator(template, table);
    return new SelectStatement(
        select.getSelectItems().stream()
            .map(new SelectTranslator(template, values)::translateItem)
            .toList(),
        table == null ? null : values.getSourceName(),
        new ConditionTranslator(template, values).translateWhere(select.getWhere()),
        limit == null || limit instanceof AllValue
            ? Operand.ofConstant(Datum.NULL)
            : values.translateOperand(limit));
  }

  private Output translateItem(SelectItem<?> item) {
    Optional<String> alias = values.translateAlias(item.getAlias());
    return switch (ValueTranslator.removeParentheses(item.getExpression())) {
      case AllTableColumns wildcard -> {
        template.checkEquivalent(item, new AllTableColumns(wildcard.getTable()));
        values.checkQualifier(wildcard.getTable());
        yield new Output.Wildcard();
      }
      case AllColumns _ -> {
        template.checkEquivalent(item, new AllColumns());
        yield new Output.Wildcard();
      }
      case Column keyword when SessionFunctions.isKeyword(keyword.toString()) ->
          SessionFunctions.createOutput(keyword.toString(), alias);
      case Column column -> new Output.Cell(values.translateColumn(column), alias.orElse(null));
      case Function function -> translateFunction(function, alias);
      default -> {
        Operand operand = values.translateOperand(item.getExpression());
        yield new Output.Constant(
            alias.orElse("?column?"), (_, arguments) -> operand.evaluate(arguments));
      }
    };
  }

  private Output translateFunction(Function function, Optional<String> alias) {
    String name =
        function.getMultipartName().stream()
            .map(part ->
                SessionFunctions.isKeyword(String.valueOf(part))
                    ? part
                    : template.resolveName(String.valueOf(part)))
            .dropWhile("pg_catalog"::equals)
            .collect(Collectors.joining("."));
    if (name.equals("count")) {
      template.checkEquivalent(function, new Function(function.getName(), new AllColumns()));
      return new Output.RowCount(alias.orElse(name));
    }
    Output output = SessionFunctions.createOutput(name, alias);
    template.checkEquivalent(function, new Function().withName(function.getName()));
    return output;
  }
}
