package dev.fdrepair.sql.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.ArrayText;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A typed expression with resolved names. Equal terms have equal values. */
sealed interface Term {

  SqlType type();

  Scale scale();

  default Term withScale(Scale newScale) {
    return scale().equals(newScale)
        ? this
        : Operator.of("$0").apply(type(), this).withScale(newScale);
  }

  default boolean isNumeric() {
    return type() == SqlType.NUMERIC || type() == SqlType.NUMERIC_ARRAY;
  }

  /** Whether a second evaluation can have another value. */
  default boolean isVolatile() {
    return contains(part -> part.hasKind(Operator.Kind.VOLATILE));
  }

  default List<Term> operands() {
    return List.of();
  }

  /** Returns the size of the tree, in which a shared operand counts each time it is used. */
  default long weight() {
    return 1;
  }

  default int depth() {
    return 0;
  }

  String toSql();

  /** Returns this term and all terms below it. */
  default Iterable<Term> listTerms() {
    return Traverser.<Term>forTree(Term::operands).depthFirstPreOrder(this);
  }

  default boolean contains(Predicate<Term> predicate) {
    return Iterables.any(listTerms(), predicate::test);
  }

  default boolean hasKind(Operator.Kind kind) {
    return this instanceof Call call && call.operator().kind() == kind;
  }

  default boolean isWindow() {
    return this instanceof Call call
        && hasKind(Operator.Kind.MULTI_ROW)
        && call.operator().template().contains(" OVER (");
  }

  default boolean isAggregate() {
    return this instanceof Call call && call.operator().kind().isAggregate();
  }

  /** {@code parameterIndex} is that of a parameter whose type is still unknown, or -1. */
  record Constant(Datum datum, int parameterIndex) implements Term {
    static final Constant TRUE = new Constant(Datum.ofBoolean(true));
    static final Constant FALSE = new Constant(Datum.ofBoolean(false));

    private static final long CHARACTERS_PER_WEIGHT = 32;

    Constant(Datum datum) {
      this(datum, -1);
    }

    Constant(@Nullable String text, SqlType type) {
      this(new Datum(text, type));
    }

    @Nullable String text() {
      return datum.text();
    }

    @Override
    public SqlType type() {
      return datum.type();
    }

    @Override
    public Scale scale() {
      String text = text();
      if (text == null || !isNumeric()) {
        return Scale.ZERO;
      }
      return type().isArray()
          ? Scale.ofAlternatives(
              ArrayText.parseElements(text).stream()
                  .map(element -> new Constant(element, SqlType.NUMERIC))
                  .toList())
          : Scale.ofFixed(new BigDecimal(text).scale());
    }

    @Override
    public long weight() {
      return 1 + datum.getLength() / CHARACTERS_PER_WEIGHT;
    }

    @Override
    public String toSql() {
      String text = text();
      return EngineSql.formatCast(
          text != null && type().isArray()
              ? ArrayText.parseElements(text).stream()
                  .map(element -> formatLiteral(element, type().getElementType()))
                  .collect(Collectors.joining(", ", "[", "]"))
              : formatLiteral(text, type()),
          type());
    }

    private static String formatLiteral(@Nullable String text, SqlType type) {
      return text == null ? "NULL" : EngineSql.quoteText(EngineSql.toEngineFormat(text, type));
    }
  }

  /** A column of an item of FROM. */
  record Column(Source source, int index, SqlType type, Scale scale) implements Term {
    @Override
    public String toSql() {
      return source.getAlias() + ".c" + index;
    }
  }

  /** A translated subquery, without parentheses. */
  record Subquery(String sql, SqlType type, Scale scale, boolean isCorrelated) implements Term {
    @Override
    public long weight() {
      return 1 + sql.length() / Constant.CHARACTERS_PER_WEIGHT;
    }

    @Override
    public String toSql() {
      return sql;
    }
  }

  /** Created by {@link Operator#apply}. */
  record Call(
      Operator operator, List<Term> operands, SqlType type, Scale scale, long weight, int depth)
      implements Term {
    private static final int MAX_LISTED_CONSTANT_COUNT = 500;

    @Override
    public Call withScale(Scale newScale) {
      return new Call(operator, operands, type, newScale, weight, depth);
    }

    Call withScaleRule(ScaleRule.Kind kind) {
      return operator.withScaleRule(ScaleRule.ofAllOperands(kind)).apply(type, operands);
    }

    Call mapOperands(UnaryOperator<Term> function) {
      return operator.apply(type, operands.stream().map(function).toList()).withScale(scale);
    }

    @Override
    public String toSql() {
      return formatLongList().orElseGet(this::formatOperands);
    }

    private String formatOperands() {
      List<String> texts = List.copyOf(Lists.transform(operands, Term::toSql));
      return RandomDraws.formatSharedOperands(this, texts)
          .orElseGet(() -> operator.formatCall(texts));
    }

    /** The engine takes 12 KB for each constant of IN. */
    private Optional<String> formatLongList() {
      if (operands.size() <= MAX_LISTED_CONSTANT_COUNT || !operator.equals(Operator.IN)) {
        return Optional.empty();
      }
      SqlType memberType = operands.getLast().type();
      List<String> texts = new ArrayList<>();
      for (Term member : operands.subList(1, operands.size())) {
        String text = member instanceof Constant constant ? constant.text() : null;
        if (text == null || member.type() != memberType || memberType.isArray()) {
          return Optional.empty();
        }
        texts.add(EngineSql.toEngineFormat(text, memberType));
      }
      return EngineSql.formatValueList(texts, memberType)
          .map(list -> operator.formatCall(List.of(operands.getFirst().toSql(), list)));
    }
  }
}
