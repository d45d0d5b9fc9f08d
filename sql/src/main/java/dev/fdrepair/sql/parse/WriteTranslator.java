package dev.fdrepair.sql.parse;

import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.statement.Assignments;
import dev.fdrepair.sql.statement.ChangeByKeyStatement;
import dev.fdrepair.sql.statement.InsertStatement;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.delete.Delete;
import net.sf.jsqlparser.statement.insert.ConflictActionType;
import net.sf.jsqlparser.statement.insert.Insert;
import net.sf.jsqlparser.statement.insert.InsertConflictAction;
import net.sf.jsqlparser.statement.insert.InsertConflictTarget;
import net.sf.jsqlparser.statement.select.Values;
import net.sf.jsqlparser.statement.update.Update;
import net.sf.jsqlparser.statement.update.UpdateSet;
import org.jspecify.annotations.Nullable;

/** Translates JSqlParser's tree of an INSERT, an UPDATE or a DELETE. */
final class WriteTranslator {
  private final Template template;
  private final ValueTranslator values;
  private final ConditionTranslator conditions;

  WriteTranslator(Template template, @Nullable Table target) {
    if (target == null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "the statement names no table");
    }
    this.template = template;
    this.values = new ValueTranslator(template, target);
    this.conditions = new ConditionTranslator(template, values);
  }

  Statement translateInsert(Insert insert) {
    if (!(insert.getSelect() instanceof Values valuesClause)) {
      throw SqlException.ofUnsupported("INSERT without VALUES");
    }
    ExpressionList<Expression> rows = valuesClause.getExpressions();
    template.checkEquivalent(
        insert,
        new Insert()
            .withTable(insert.getTable())
            .withColumns(insert.getColumns())
            .withSelect(new Values(rows))
            .withConflictTarget(insert.getConflictTarget())
            .withConflictAction(insert.getConflictAction()));
    return new InsertStatement(
        values.getSourceName(),
        insert.getColumns() == null ? List.of() : translateColumns(insert.getColumns()),
        rows instanceof ParenthesedExpressionList<?>
            ? List.of(values.translateOperands(rows))
            : rows.stream().map(values::translateOperands).toList(),
        insert.getConflictAction() == null
            ? null
            : translateOnConflict(insert.getConflictTarget(), insert.getConflictAction()));
  }

  Statement translateUpdate(Update update) {
    template.checkEquivalent(
        update,
        new Update()
            .withTable(update.getTable())
            .withUpdateSets(update.getUpdateSets())
            .withWhere(update.getWhere()));
    return new ChangeByKeyStatement(
        values.getSourceName(),
        translateAssignments(update.getUpdateSets(), false),
        conditions.translateWhere(update.getWhere()));
  }

  Statement translateDelete(Delete delete) {
    template.checkEquivalent(
        delete, new Delete().withTable(delete.getTable()).withWhere(delete.getWhere()));
    return new ChangeByKeyStatement(
        values.getSourceName(), null, conditions.translateWhere(delete.getWhere()));
  }

  private InsertStatement.OnConflict translateOnConflict(
      @Nullable InsertConflictTarget target, InsertConflictAction action) {
    List<String> keyNames = List.of();
    if (target != null) {
      template.checkEquivalent(
          target, new InsertConflictTarget(target.getIndexColumnNames(), null, null, null));
      keyNames = target.getIndexColumnNames().stream().map(template::resolveName).toList();
    }
    if (action.getConflictActionType() != ConflictActionType.DO_UPDATE) {
      return new InsertStatement.OnConflict(keyNames, null, null);
    }
    Expression where = action.getWhereExpression();
    return new InsertStatement.OnConflict(
        keyNames,
        translateAssignments(action.getUpdateSets(), true),
        where == null ? null : conditions.translateWhere(where));
  }

  /** A list that JSqlParser declares to hold columns can hold any expression. */
  private List<String> translateColumns(List<? extends Expression> columns) {
    return columns.stream().map(values::translateColumn).toList();
  }

  private Assignments translateAssignments(List<UpdateSet> sets, boolean allowsExcluded) {
    List<String> columnNames = new ArrayList<>();
    List<Assignments.Source> sources = new ArrayList<>();
    for (UpdateSet set : sets) {
      columnNames.addAll(translateColumns(set.getColumns()));
      for (Expression value : set.getValues()) {
        sources.add(
            values
                .findExcludedColumn(value)
                .filter(_ -> allowsExcluded)
                .<Assignments.Source>map(Assignments.Excluded::new)
                .orElseGet(() -> new Assignments.Argument(values.translateOperand(value))));
      }
      if (columnNames.size() != sources.size()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
      }
    }
    return new Assignments(columnNames, sources);
  }
}
