package dev.fdrepair.sql.syntax;

import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value expression. Operators and keyword forms, such as LIKE and EXTRACT, are calls. */
public sealed interface Expression {
  Expression NULL = new Literal(Datum.NULL);
  Expression TRUE = new Literal(Datum.ofBoolean(true));

  /** The function that marks an entry which the expanded comparison of two rows evaluates twice. */
  String REPEATED_ROW_ENTRY = "repeated row entry";

  static Call call(String name, Expression... arguments) {
    return new Call(name, List.of(arguments));
  }

  static Literal ofString(String text) {
    return new Literal(new Datum(text, SqlType.UNKNOWN));
  }

  /** A constant. */
  record Literal(Datum datum) implements Expression {}

  /** {@code $1} has the index 0. */
  record Parameter(int index) implements Expression {}

  /** A column, after the names of its schema and table if they are given. */
  record Name(List<String> qualifier, String name) implements Expression {}

  /** {@code *} in a select list. */
  record Wildcard(List<String> qualifier) implements Expression {}

  /** A function or an operator. {@code count(*)} has no argument. */
  record Call(String name, List<Expression> arguments, Modifiers modifiers) implements Expression {
    public Call(String name, List<Expression> arguments) {
      this(name, arguments, Modifiers.NONE);
    }
  }

  /** The clauses that only an aggregate or a window function can have. */
  record Modifiers(
      boolean isDistinct,
      List<SortKey> order,
      @Nullable Expression filter,
      @Nullable Window window) {
    public static final Modifiers NONE = new Modifiers(false, List.of(), null, null);
  }

  /** {@code frame} is empty, or consists of keywords and integers. */
  record Window(List<Expression> partition, List<SortKey> order, String frame) {}

  /** An item of ORDER BY. */
  record SortKey(Expression expression, boolean isDescending, boolean isNullFirst) {}

  /** {@code modifiers} are a length, or a precision and a scale. */
  record Cast(Expression operand, SqlType type, List<Integer> modifiers) implements Expression {}

  /** {@code (a, b)}, which the parser has already expanded where it is supported. */
  record Row(List<Expression> elements) implements Expression {}

  /** {@code left operator ANY (right)} or {@code ALL}, for an array or a {@link Subquery}. */
  record Quantified(String operator, boolean isAll, Expression left, Expression right)
      implements Expression {}

  /** A query in an expression. */
  record Subquery(Kind kind, QueryTree query) implements Expression {
    /** What becomes of the query's rows. */
    public enum Kind {
      SCALAR,
      EXISTS,
      ARRAY
    }
  }
}
