package dev.fdrepair.sql.plan;

import com.google.common.base.Ascii;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.ArrayText;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one scope. */
final class ExpressionBinder {
  private final Planner planner;
  private final Scope scope;
  private final Casts casts;
  private final Comparisons comparisons;

  /** The subjects of the enclosing simple CASEs, which the parser has put into each comparison. */
  private final IdentityHashMap<Expression, Term> sharedTerms = new IdentityHashMap<>(0);

  ExpressionBinder(Planner planner, Scope scope) {
    this.planner = planner;
    this.scope = scope;
    this.casts = planner.getCasts();
    this.comparisons = new Comparisons(casts);
  }

  Term bind(Expression expression) {
    planner.countStep();
    long earlierWeight = planner.getExpansion().getWeight();
    Term term = sharedTerms.get(expression);
    if (term == null) {
      term = bindForm(expression);
    }
    planner.getExpansion().addTerm(term, earlierWeight, expression instanceof Expression.Literal);
    return term;
  }

  private Term bindForm(Expression expression) {
    return switch (expression) {
      case Expression.Literal(Datum datum) -> planner.createConstant(datum, -1);
      case Expression.Parameter(int index) -> planner.bindParameter(index);
      case Expression.Name name -> scope.resolveColumn(name).useTerm();
      case Expression.Cast cast -> bindCast(cast);
      case Expression.Call call -> bindCall(call);
      case Expression.Quantified quantified -> bindQuantified(quantified, comparisons);
      case Expression.Subquery subquery ->
          new SubqueryBinder(planner, scope, subquery.query()).bindValue(subquery.kind());
      case Expression.Wildcard _ -> throw SqlException.ofUnsupported("* inside an expression");
      case Expression.Row _ ->
          throw SqlException.ofUnsupported("a row outside a comparison with other rows");
    };
  }

  List<Term> bindAll(List<Expression> expressions) {
    List<Term> terms = new ArrayList<>(expressions.size());
    expressions.forEach(expression -> terms.add(bind(expression)));
    return terms;
  }

  Term bindCondition(Expression expression, String clause) {
    return toCondition(bind(expression), clause);
  }

  /** Binds WHERE or ON, whose equalities outside any negation may look up keys. */
  Term bindFilter(Expression expression, String clause) {
    return RandomDraws.separateCalls(bindLookups(expression, clause), planner);
  }

  private Term bindLookups(Expression expression, String clause) {
    var lookups = new Comparisons(casts, true);
    if (expression instanceof Expression.Quantified quantified
        && !quantified.isAll()
        && isClientValue(quantified.right())) {
      return bindQuantified(quantified, lookups);
    }
    if (!(expression instanceof Expression.Call call)
        || !call.modifiers().equals(Expression.Modifiers.NONE)
        || call.arguments().size() < 2) {
      return bindCondition(expression, clause);
    }
    String name = call.name();
    List<Expression> arguments = call.arguments();
    if (name.equals("and") || name.equals("or")) {
      planner.countStep();
      return bindCall(
          name,
          arguments.stream().map(term -> bindLookups(term, Ascii.toUpperCase(name))).toList());
    }
    if (name.equals("=")
        && arguments.size() == 2
        && arguments.stream().anyMatch(ExpressionBinder::isClientValue)) {
      return lookups.bindComparison(name, bind(arguments.getFirst()), bind(arguments.getLast()));
    }
    List<Expression> members = arguments.subList(1, arguments.size());
    return name.equals("in") && members.stream().allMatch(ExpressionBinder::isClientValue)
        ? bindOnce(
            bind(arguments.getFirst()),
            subject -> lookups.bindMembership(subject, bindAll(members)))
        : bindCondition(expression, clause);
  }

  /** Whether {@code expression} is a literal or a parameter, rather than a computed value. */
  private static boolean isClientValue(Expression expression) {
    return switch (expression) {
      case Expression.Literal _, Expression.Parameter _ -> true;
      case Expression.Cast cast -> isClientValue(cast.operand());
      case Expression.Call call ->
          (call.name().equals("array") || (call.name().equals("-") && call.arguments().size() == 1))
              && call.arguments().stream().allMatch(ExpressionBinder::isClientValue);
      default -> false;
    };
  }

  private Term toCondition(Term term, String clause) {
    return casts.coerce(term, SqlType.BOOLEAN, "the argument of " + clause);
  }

  /** The cast of ARRAY[...] applies to its elements, which need no common type of their own. */
  private Term bindCast(Expression.Cast cast) {
    if (cast.type().isArray()
        && cast.operand() instanceof Expression.Call call
        && call.name().equals("array")) {
      SqlType elementType = cast.type().getElementType();
      return bindArray(
          bindAll(call.arguments()).stream()
              .map(element -> casts.cast(element, elementType))
              .toList(),
          cast.type());
    }
    return casts.cast(bind(cast.operand()), cast.type(), cast.modifiers());
  }

  private Term bindCall(Expression.Call call) {
    if (AggregateBinder.accepts(call)) {
      Term term = new AggregateBinder(this, planner, call).bindCall();
      if (term.contains(Term::isWindow)
          || call.name().endsWith("_agg")
          || term.type() == SqlType.DOUBLE) {
        scope.getRepeatability().recordOrderDependentPart();
      }
      return RandomDraws.separateCalls(term, planner);
    }
    Term term = bindWithSharedSubject(call);
    if (call.arguments().isEmpty() && term.hasKind(Operator.Kind.VOLATILE)) {
      scope.getRepeatability().recordVolatilePart();
    }
    return term;
  }

  /** Gives all comparisons of a simple CASE one value of its subject. */
  private Term bindWithSharedSubject(Expression.Call call) {
    Expression subject = findCaseSubject(call);
    if (subject == null) {
      return bindCall(call.name(), bindAll(call.arguments()));
    }
    return bindOnce(
        bind(subject),
        value -> {
          sharedTerms.put(subject, value);
          Term term = bindCall(call.name(), bindAll(call.arguments()));
          sharedTerms.remove(subject);
          return term;
        });
  }

  @SuppressWarnings("ReferenceEquality") // Only the parser's copies are the same object.
  private static @Nullable Expression findCaseSubject(Expression.Call call) {
    return call.name().equals("case")
            && call.arguments().size() > 3
            && call.arguments().getFirst() instanceof Expression.Call first
            && call.arguments().get(2) instanceof Expression.Call second
            && first.arguments().size() == 2
            && second.arguments().size() == 2
            && first.arguments().getFirst() == second.arguments().getFirst()
        ? first.arguments().getFirst()
        : null;
  }

  /** Lets {@code body} use {@code value} several times, although that may contain random(). */
  private Term bindOnce(Term value, UnaryOperator<Term> body) {
    if (!value.isVolatile()) {
      return body.apply(value);
    }
    String name = planner.createSource().getAlias();
    Term result =
        body.apply(
            Operator.of(name, Operator.Kind.VOLATILE).apply(value.type()).withScale(value.scale()));
    return Operator.of("list_transform([$0], lambda " + name + ": $1)[1]", Operator.Kind.VOLATILE)
        .withScaleRule(new ScaleRule(ScaleRule.Kind.SELECTION, 1, 2))
        .apply(result.type(), value, result);
  }

  /** A quoted name can be that of any form, so each form checks its number of arguments. */
  private Term bindCall(String name, List<Term> arguments) {
    if (name.equals("array")) {
      return bindArray(casts.unifyTypes(arguments), Casts.findCommonType(arguments).getArrayType());
    }
    Term term = arguments.isEmpty() ? null : bindVariadic(name, arguments);
    if (term == null && arguments.size() == 1) {
      term = bindUnary(name, arguments.getFirst());
    } else if (term == null && arguments.size() == 2) {
      term = bindBinary(name, arguments.getFirst(), arguments.getLast());
    }
    return term != null ? term : Functions.bindCall(name, arguments, planner);
  }

  private @Nullable Term bindVariadic(String name, List<Term> arguments) {
    return switch (name) {
      case "and", "or" ->
          Comparisons.combine(
              name.equals("and") ? Operator.AND : Operator.OR,
              arguments.stream().map(term -> toCondition(term, Ascii.toUpperCase(name))).toList());
      case "in" ->
          bindOnce(
              arguments.getFirst(),
              subject ->
                  comparisons.bindMembership(subject, arguments.subList(1, arguments.size())));
      case "case" -> arguments.size() % 2 == 1 ? bindCase(arguments) : null;
      case "coalesce", "greatest", "least" ->
          Operator.of(name + "($*)")
              .withScaleRule(
                  ScaleRule.ofAllOperands(
                      name.equals("coalesce") ? ScaleRule.Kind.COALESCE : ScaleRule.Kind.EXTREMUM))
              .apply(Casts.findCommonType(arguments), casts.unifyTypes(arguments));
      case "concat", "concat_ws" ->
          Operator.of(name + "($*)")
              .apply(SqlType.TEXT, arguments.stream().map(this::toOutputText).toList());
      case "json_build_object" ->
          Operator.of("CAST(json_object($*) AS VARCHAR)").apply(SqlType.JSON, arguments);
      default -> null;
    };
  }

  private @Nullable Term bindUnary(String name, Term operand) {
    return switch (name) {
      case "not" -> Comparisons.negate(toCondition(operand, "NOT"));
      case "is null" -> Operator.IS_NULL.apply(SqlType.BOOLEAN, operand);
      case "is true" ->
          Operator.of("coalesce($0, false)")
              .apply(SqlType.BOOLEAN, toCondition(operand, "IS TRUE"));
      case "fdrepair.in_split" ->
          Operator.IN_SPLIT.apply(SqlType.BOOLEAN, casts.coerce(operand, SqlType.TEXT, "a split"));
      case Expression.REPEATED_ROW_ENTRY -> {
        if (operand.isVolatile()) {
          throw SqlException.ofUnsupported(
              "random() before the last entry of rows that are compared by <, <=, > or >=");
        }
        yield operand;
      }
      case "pg_typeof" ->
          new Term.Constant(Integer.toString(operand.type().getOid()), SqlType.REGTYPE);
      case "-" ->
          operand instanceof Term.Constant constant && operand.type().isNumber()
              ? negateConstant(constant)
              : null;
      default -> null;
    };
  }

  private @Nullable Term bindBinary(String name, Term left, Term right) {
    return switch (name) {
      case "=", "<>", "<", "<=", ">", ">=" -> comparisons.bindComparison(name, left, right);
      case "is distinct from" ->
          Operator.of("($0 IS DISTINCT FROM $1)")
              .apply(SqlType.BOOLEAN, comparisons.unifyOperands("=", left, right));
      case "nullif" -> {
        Term value =
            left.type() == SqlType.UNKNOWN
                ? casts.unifyTypes(List.of(left, right)).getFirst()
                : left;
        yield bindOnce(
            value,
            subject ->
                Operator.of("CASE WHEN $1 THEN NULL ELSE $0 END")
                    .withScaleRule(ScaleRule.ofAllOperands(ScaleRule.Kind.CASE))
                    .apply(value.type(), subject, comparisons.bindComparison("=", subject, right)));
      }
      case "~~", "~~*" -> bindLike(left, right, name.endsWith("*"));
      case "!~~", "!~~*" -> Comparisons.negate(bindLike(left, right, name.endsWith("*")));
      // No column has a type modifier, and the second argument is often NULL.
      case "format_type" -> Functions.bindCall(name, List.of(left), planner);
      case "||" -> bindConcatenation(left, right);
      case "[]" ->
          Operator.of(
                  "list_extract($0, greatest(0, $1" + (left.type().isVector() ? " + 1))" : "))"))
              .withScaleRule(ScaleRule.SELECTION)
              .apply(
                  left.type().getElementType(),
                  left,
                  casts.coerce(right, SqlType.BIGINT, "a subscript"));
      default -> null;
    };
  }

  /** Keeps the digits as they were written, because a cell stores them so. */
  private static Term negateConstant(Term.Constant constant) {
    String text = constant.text();
    return text == null || text.equals("NaN")
        ? constant
        : new Term.Constant(text.startsWith("-") ? text.substring(1) : "-" + text, constant.type());
  }

  private Term toOutputText(Term term) {
    Term text = casts.cast(term, SqlType.TEXT);
    return term.type() == SqlType.BOOLEAN
        ? Operator.of("left($0, 1)").apply(SqlType.TEXT, text)
        : text;
  }

  private Term bindConcatenation(Term left, Term right) {
    if (left.type().isArray() && right.type().isArray()) {
      List<Term> arrays = casts.unifyTypes(List.of(left, right));
      return Operator.of("CASE WHEN coalesce($0, $1) IS NOT NULL THEN list_concat($0, $1) END")
          .withScaleRule(ScaleRule.SELECTION)
          .apply(arrays.getFirst().type(), arrays);
    }
    if ((!left.type().isString() && !right.type().isString())
        || left.type().isArray()
        || right.type().isArray()) {
      throw Functions.createUndefinedError("||", List.of(left, right));
    }
    return Operator.of("($0 || $1)")
        .apply(SqlType.TEXT, casts.cast(left, SqlType.TEXT), casts.cast(right, SqlType.TEXT));
  }

  /** The engine optimizes only a pattern without an escape character. */
  private Term bindLike(Term text, Term pattern, boolean ignoresCase) {
    boolean mayEscape =
        !(pattern instanceof Term.Constant constant)
            || String.valueOf(constant.text()).contains("\\");
    return Operator.of(
            (ignoresCase ? "(lower($0) LIKE lower($1)" : "($0 LIKE $1")
                + (mayEscape ? " ESCAPE '\\')" : ")"))
        .apply(
            SqlType.BOOLEAN,
            casts.coerce(text, SqlType.TEXT, "the operand of LIKE"),
            casts.coerce(pattern, SqlType.TEXT, "the pattern of LIKE"));
  }

  private Term bindCase(List<Term> arguments) {
    int lastIndex = arguments.size() - 1;
    SqlType type =
        Casts.findCommonType(
            IntStream.rangeClosed(0, lastIndex)
                .filter(index -> index % 2 == 1 || index == lastIndex)
                .mapToObj(arguments::get)
                .toList());
    List<Term> operands = new ArrayList<>();
    for (int index = 0; index < lastIndex; index += 2) {
      operands.add(toCondition(arguments.get(index), "WHEN"));
      operands.add(casts.cast(arguments.get(index + 1), type));
    }
    operands.add(casts.cast(arguments.getLast(), type));
    return Operator.ofCase(lastIndex / 2).apply(type, operands);
  }

  private static Term bindArray(List<Term> elements, SqlType type) {
    if (elements.stream().allMatch(Term.Constant.class::isInstance)) {
      return new Term.Constant(
          ArrayText.formatElements(
              elements.stream()
                  .<@Nullable String>map(element -> ((Term.Constant) element).text())
                  .toList()),
          type);
    }
    return Operator.of("[$*]").withScaleRule(ScaleRule.SELECTION).apply(type, elements);
  }

  private Term bindQuantified(Expression.Quantified quantified, Comparisons equalities) {
    String operator = quantified.operator();
    Term left = bind(quantified.left());
    if (quantified.right() instanceof Expression.Subquery subquery
        && subquery.kind() == Expression.Subquery.Kind.SCALAR) {
      checkComparison(operator);
      return new SubqueryBinder(planner, scope, subquery.query())
          .bindQuantified(operator, quantified.isAll(), left);
    }
    Term array = bind(quantified.right());
    if (array.type().isString()) {
      boolean isText = left.type().isString() && left.type() != SqlType.UUID;
      array = casts.cast(array, isText ? SqlType.TEXT_ARRAY : left.type().getArrayType());
    }
    SqlType elementType = array.type().getElementType();
    if (array instanceof Term.Constant constant) {
      String text = constant.text();
      List<@Nullable String> texts =
          text == null ? Collections.singletonList(null) : ArrayText.parseElements(text);
      List<Term> elements =
          texts.stream().<Term>map(element -> new Term.Constant(element, elementType)).toList();
      if (operator.equals(quantified.isAll() ? "<>" : "=")) {
        Term membership = bindOnce(left, subject -> equalities.bindMembership(subject, elements));
        return quantified.isAll() ? Comparisons.negate(membership) : membership;
      }
      return bindOnce(
          left,
          subject ->
              bindCall(
                  quantified.isAll() ? "and" : "or",
                  Stream.concat(
                          Stream.of(quantified.isAll() ? Term.Constant.TRUE : Term.Constant.FALSE),
                          elements.stream()
                              .map(element -> bindCall(operator, List.of(subject, element))))
                      .toList()));
    }
    checkComparison(operator);
    SqlType common = Casts.findCommonType(List.of(left, new Term.Constant(null, elementType)));
    Term subject =
        elementType == SqlType.UUID
            ? new Comparisons(casts, false)
                .unifyOperands(operator, left, new Term.Constant(null, elementType))
                .getFirst()
            : casts.cast(left, common);
    if (left.type() == SqlType.UUID && elementType != SqlType.UUID) {
      throw SqlException.ofUnsupported("comparing a uuid with a computed array of text");
    }
    // The engine takes a NULL array for an empty one.
    return Operator.of(
            "($0 %s %s (coalesce($1, [NULL])))"
                .formatted(operator, quantified.isAll() ? "ALL" : "ANY"),
            Operator.Kind.SESSION)
        .apply(SqlType.BOOLEAN, subject, array);
  }

  private static void checkComparison(String operator) {
    if (!Comparisons.OPERATORS.contains(operator)) {
      throw SqlException.ofUnsupported(
          operator + " with ANY or ALL of anything but a constant array");
    }
  }
}
