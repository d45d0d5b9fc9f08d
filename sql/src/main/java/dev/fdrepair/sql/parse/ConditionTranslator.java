package dev.fdrepair.sql.parse;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.sql.statement.WhereClause;
import dev.fdrepair.sql.type.ArrayText;
import dev.fdrepair.sql.type.Operand;
import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.EqualsTo;
import net.sf.jsqlparser.expression.operators.relational.GreaterThan;
import net.sf.jsqlparser.expression.operators.relational.GreaterThanEquals;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.MinorThan;
import net.sf.jsqlparser.expression.operators.relational.MinorThanEquals;
import net.sf.jsqlparser.expression.operators.relational.NotEqualsTo;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** Translates a WHERE clause, and moves each NOT into the comparisons below it. */
record ConditionTranslator(Template template, ValueTranslator values) {
  WhereClause translateWhere(@Nullable Expression expression) {
    return expression == null
        ? WhereClause.ofConstant(true)
        : translateCondition(expression, false);
  }

  private WhereClause translateCondition(Expression expression, boolean isNegated) {
    return switch (ValueTranslator.removeParentheses(expression)) {
      case NotExpression not -> translateCondition(not.getExpression(), !isNegated);
      case AndExpression and -> translateJunction(and, !isNegated, isNegated);
      case OrExpression or -> translateJunction(or, isNegated, isNegated);
      case BooleanValue constant -> WhereClause.ofConstant(constant.getValue() != isNegated);
      case IsNullExpression test ->
          new WhereClause.NullTest(
              values.translateColumn(test.getLeftExpression()), test.isNot() != isNegated);
      case InExpression in ->
          createMembership(
              in.getLeftExpression(),
              values.translateOperands(in.getRightExpression()),
              in.isNot() != isNegated);
      case EqualsTo equality -> translateEquality(equality, isNegated);
      case NotEqualsTo inequality when findArray(inequality).isEmpty() ->
          translateEquality(inequality, !isNegated);
      case MinorThan less ->
          translateLess(less.getLeftExpression(), less.getRightExpression(), isNegated);
      case GreaterThanEquals notLess ->
          translateLess(notLess.getLeftExpression(), notLess.getRightExpression(), !isNegated);
      case GreaterThan greater ->
          translateLess(greater.getRightExpression(), greater.getLeftExpression(), isNegated);
      case MinorThanEquals notGreater ->
          translateLess(
              notGreater.getRightExpression(), notGreater.getLeftExpression(), !isNegated);
      case Between between -> translateBetween(between, between.isNot() == isNegated);
      default -> throw template.createUnsupportedError(expression, "compare a column with a value");
    };
  }

  private WhereClause translateJunction(
      BinaryExpression junction, boolean isConjunction, boolean isNegated) {
    return new WhereClause.Junction(
        isConjunction,
        List.of(
            translateCondition(junction.getLeftExpression(), isNegated),
            translateCondition(junction.getRightExpression(), isNegated)));
  }

  private WhereClause translateBetween(Between between, boolean isInside) {
    Expression value = between.getLeftExpression();
    return new WhereClause.Junction(
        isInside,
        List.of(
            translateLess(value, between.getBetweenExpressionStart(), isInside),
            translateLess(between.getBetweenExpressionEnd(), value, isInside)));
  }

  private WhereClause translateLess(Expression lesser, Expression greater, boolean isNegated) {
    return isColumn(greater)
        ? new WhereClause.Comparison(
            values.translateColumn(greater),
            Filter::greaterThan,
            values.translateOperand(lesser),
            isNegated)
        : new WhereClause.Comparison(
            values.translateColumn(lesser),
            Filter::lessThan,
            values.translateOperand(greater),
            isNegated);
  }

  private WhereClause translateEquality(BinaryExpression equality, boolean isNegated) {
    Expression left = equality.getLeftExpression();
    Expression right = equality.getRightExpression();
    Optional<Operand> array = findArray(equality);
    if (array.isPresent()) {
      Operand operand = array.get();
      return new WhereClause.Membership(
          values.translateColumn(left),
          arguments -> ArrayText.parseElements(operand.evaluate(arguments)),
          isNegated);
    }
    return isColumn(right)
        ? createMembership(right, List.of(values.translateOperand(left)), isNegated)
        : createMembership(left, List.of(values.translateOperand(right)), isNegated);
  }

  /** Returns the array if the right side of {@code comparison} is {@code ANY(array)}. */
  private Optional<Operand> findArray(BinaryExpression comparison) {
    if (comparison.getRightExpression() instanceof Function function
        && function.getName().equals("any")
        && function.getParameters() != null) {
      Expression array = function.getParameters().getFirst();
      template.checkEquivalent(function, new Function("any", array));
      return Optional.of(values.translateOperand(array));
    }
    return Optional.empty();
  }

  private WhereClause createMembership(
      Expression column, List<Operand> operands, boolean isNegated) {
    return new WhereClause.Membership(
        values.translateColumn(column),
        arguments -> Lists.transform(operands, operand -> operand.evaluate(arguments)),
        isNegated);
  }

  private static boolean isColumn(Expression expression) {
    return ValueTranslator.removeParentheses(expression) instanceof Column;
  }
}
